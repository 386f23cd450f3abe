#include "cli/page_server.h"

#include <fmt/format.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <array>

namespace toruscast::cli {
namespace {

constexpr size_t kMaxCallers = 256;
// Far fewer, so that a caller has been read before newer ones can push it out.
constexpr size_t kAcceptsPerTurn = 16;
constexpr size_t kMaxHeaderBytes = 16'384;

}  // namespace

PageServer::PageServer(Fd listener, std::string path, std::function<std::string()> make_page)
    : listener_(std::move(listener)), path_(std::move(path)), make_page_(std::move(make_page)) {}

void PageServer::run(int stop) {
  bool stopping = false;
  loop_.watch(stop, EPOLLIN, [&](uint32_t) { stopping = true; });
  loop_.watch(listener_.get(), EPOLLIN, [this](uint32_t) { accept_callers(); });
  while (!stopping) {
    loop_.poll(Time::max());
    page_.reset();
  }
}

void PageServer::accept_callers() {
  for (size_t accepted = 0; accepted < kAcceptsPerTurn; ++accepted) {
    Fd socket(::accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    const bool is_full = socket ? callers_.size() == kMaxCallers : errno == EMFILE;
    if (is_full && !callers_.empty()) drop(callers_.begin());
    if (!socket) return;
    const auto caller = callers_.insert(callers_.end(), {std::move(socket)});
    loop_.watch(caller->socket.get(), EPOLLIN, [this, caller](uint32_t) {
      if (!serve(*caller)) drop(caller);
    });
  }
}

// False once the connection is to be closed.
bool PageServer::serve(Caller& caller) {
  const int socket = caller.socket.get();
  if (caller.unsent.empty()) {
    std::array<char, 4096> bytes;
    const ssize_t got = ::recv(socket, bytes.data(), bytes.size(), 0);
    if (got <= 0) return got < 0 && errno == EAGAIN;
    caller.request.append(bytes.data(), got);
    if (caller.request.find("\r\n\r\n") == std::string::npos) {
      return caller.request.size() < kMaxHeaderBytes;
    }
    caller.unsent = respond(caller.request);
    loop_.change(socket, EPOLLOUT);
  }
  const ssize_t sent = ::send(socket, caller.unsent.data(), caller.unsent.size(), MSG_NOSIGNAL);
  if (sent < 0) return errno == EAGAIN;
  return !caller.unsent.erase(0, sent).empty();
}

std::string PageServer::respond(std::string_view request) {
  const bool is_found =
      request.starts_with("GET " + path_ + " ") || request.starts_with("GET " + path_ + "?");
  if (is_found && !page_) page_ = make_page_();
  const std::string body = is_found ? *page_ : fmt::format("GET {} is all there is\n", path_);
  return fmt::format(
      "HTTP/1.1 {}\r\nContent-Type: text/plain; charset=utf-8\r\nContent-Length: {}\r\n"
      "Connection: close\r\n\r\n{}",
      is_found ? "200 OK" : "404 Not Found", body.size(), body);
}

void PageServer::drop(Callers::iterator caller) {
  loop_.forget(caller->socket.get());
  callers_.erase(caller);
}

}  // namespace toruscast::cli
