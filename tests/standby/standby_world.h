// A simulated cluster in which three controllers share one topic, with writers and readers on it.
#pragma once

#include "standby/takeover_request.h"
#include "tests/adoption/changing_world.h"
#include "tests/standby/version_audit.h"

namespace toruscast::lab {

inline const std::string kShared = "shared";

class StandbyWorld : public ChangingWorld {
 public:
  // The first controller only carries the changes. The others are `first`, `second` and `third`.
  explicit StandbyWorld(WorldOptions options);
  static WorldOptions on(std::string_view shape, uint64_t seed = 1);

  // Gives the topic to `first`.
  [[nodiscard]] bool add_topic();
  [[nodiscard]] bool add_standby(Source source);
  [[nodiscard]] bool set_up() { return add_topic() && add_standby(second) && add_standby(third); }

  // Each controller then writes whenever it will take a write, and some nodes read.
  void start_clients();
  bool is_writing = true;
  // Whether the controller has admitted one write. Its answer is collected later.
  bool write(Source source);
  // Outside the audit. It returns once the value is acknowledged.
  [[nodiscard]] bool put(Source source, const std::string& key, const std::string& data);

  // Otherwise send() makes an approved change at once, as at level 3.
  bool announces_changes = true;
  // Outside the audit, and it does not wait for the answer.
  std::optional<Refusal> send(Source source, const MessageView& message,
                              std::function<void()> on_acknowledged);

  struct Request {
    Source source;
    standby::TakeoverRequest request;
    std::optional<Result<standby::LoggedRecord>> outcome;
  };
  const Request& ask(Source source, bool accepts_risk = false);
  // The reason if it has failed, and otherwise empty.
  std::string take_over(Source source, bool accepts_risk = false);

  // As a `get` of all keys that is asked now.
  Result<Keys> read(NodeId node);
  // Waits for a few more acknowledgements and reads.
  [[nodiscard]] bool is_in_service();
  [[nodiscard]] bool becomes_ready();

  // The clients of a process die with it.
  void kill(NodeId node);
  void set_cut_off(NodeId node, bool is_cut);
  // That controller hears the sentinels, and every stream but this one.
  void hide_stream(Source hidden, Source from);
  // As repair(), and the neighbours send again what was hidden.
  void mend();
  static NodeId host(Source source) { return NodeId(source.value); }

  const Source first, second, third;
  VersionAudit audit;
  size_t unknown_answers = 0;

 private:
  struct Admitted {
    std::optional<VersionAudit::Version> version;
    publish::Pending pending;
    std::function<void()> on_acknowledged{};
  };
  struct Reading {
    standby::LoggedRecord owner;
    Index index;
    Time as_of;
    Keys keys;
  };

  // Null while it can serve no client.
  Replica* serving(NodeId node);
  void serve_clients();
  void collect_answers(Source source);
  Result<Reading> begin_read(NodeId node);
  // Nothing while it has to wait.
  Result<std::optional<Reading>> poll_read(NodeId node);

  Random random_;
  bool has_clients_ = false;
  std::map<Source, std::deque<Admitted>> admitted_;
  std::map<NodeId, Reading> readings_;
  std::set<NodeId> deprived_;
  std::list<Request> requests_;
};

}  // namespace toruscast::lab
