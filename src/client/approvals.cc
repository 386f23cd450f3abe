#include "toruscast/approvals.h"

#include <nlohmann/json.hpp>

#include "base/limits.h"
#include "client/publish_connection.h"

namespace toruscast::client {

std::vector<std::string> read_approvals(const std::vector<std::string>& paths) {
  std::vector<std::string> texts;
  for (const std::string& path : paths) {
    const auto file = ValueFile::open(path);
    if (file->size() > kMaxRequestBytes) throw Error(path + " is too long for an approval");
    texts.push_back(file->read());
  }
  return texts;
}

bool needs_approvals(const std::string& socket, const std::string& topic) {
  const auto topics = nlohmann::json::parse(status(socket))
                          .at("manifest")
                          .at("approved_topics")
                          .get<std::vector<std::string>>();
  return std::ranges::count(topics, topic) > 0;
}

void check_approvals(const std::string& socket, const Message& message) {
  if (message.approvals.empty() && !needs_approvals(socket, message.topic)) return;
  if (message.operations) throw Error("the approvals of a transaction are checked as it is sent");
  Message value{message.topic, message.key};
  value.expires_unix_ms = message.expires_unix_ms;
  value.file = message.file ? message.file : ValueFile::from_bytes(message.data);
  value.approvals = message.approvals;
  PublishConnection connection(socket, Wait::kUsual);
  connection.only_check_approvals();
  connection.append(value);
  connection.write();
  if (const Answer answer = connection.next_answer().answer;
      answer.outcome != Answer::kAcknowledged)
    throw Error(answer.error);
}

}  // namespace toruscast::client
