// The requests that an operator makes, each on a connection of its own.
#include "client/connection.h"
#include "toruscast/client.h"

namespace toruscast::client {

std::string status(const std::string& socket, std::chrono::milliseconds timeout) {
  Connection connection(socket);
  const Reply reply = connection.ask(request::Status{}, timeout);
  return std::string(expect<reply::Status>(connection, reply).json);
}

void skip_gaps(const std::string& socket, std::chrono::milliseconds timeout) {
  Connection connection(socket);
  expect<reply::Done>(connection, connection.ask(request::SkipGaps{}, timeout));
}

void forget_ids(const std::string& socket, std::chrono::milliseconds timeout) {
  Connection connection(socket);
  expect<reply::Done>(connection, connection.ask(request::ForgetIds{}, timeout));
}

void force_quorum(const std::string& socket, std::chrono::milliseconds timeout) {
  Connection connection(socket);
  expect<reply::Done>(connection, connection.ask(request::ForceQuorum{}, timeout));
}

void force_recovery(const std::string& socket, std::chrono::milliseconds timeout) {
  Connection connection(socket);
  expect<reply::Done>(connection, connection.ask(request::ForceRecovery{}, timeout));
}

void force_recovery_of(const std::string& socket, uint32_t source,
                       std::chrono::milliseconds timeout) {
  Connection connection(socket);
  expect<reply::Done>(connection,
                      connection.ask(request::ForceRecoveryOf{Source(source)}, timeout));
}

}  // namespace toruscast::client
