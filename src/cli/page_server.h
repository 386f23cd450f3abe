// Serves one page over HTTP. A connection that sends or reads nothing costs no thread, and makes
// way for a newer one, so no crowd of them keeps a scrape out.
#pragma once

#include <functional>
#include <list>
#include <optional>
#include <string>

#include "base/fd.h"
#include "net/event_loop.h"

namespace toruscast::cli {

class PageServer {
 public:
  // `listener` must not block. The page is plain text, and is made anew for each request.
  PageServer(Fd listener, std::string path, std::function<std::string()> make_page);

  // Until this descriptor is readable.
  void run(int stop);

 private:
  struct Caller {
    Fd socket;
    std::string request;
    std::string unsent;
  };
  using Callers = std::list<Caller>;  // oldest first

  void accept_callers();
  bool serve(Caller& caller);
  std::string respond(std::string_view request);
  void drop(Callers::iterator caller);

  EventLoop loop_;
  Fd listener_;
  std::string path_;
  std::function<std::string()> make_page_;
  std::optional<std::string> page_;  // for all the requests that had come when it was made
  Callers callers_;
};

}  // namespace toruscast::cli
