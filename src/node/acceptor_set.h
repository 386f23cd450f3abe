// The acceptors of one node: one for each source whose controller is, or was, its neighbour.
#pragma once

#include "consensus/acceptor.h"

namespace toruscast {

class AcceptorSet {
 public:
  void add(Context& context, Stream& stream) {
    const Port port = *stream.source_port();
    members_.insert(std::ranges::upper_bound(members_, port, {}, &Member::port),
                    {&stream, port, std::make_unique<Acceptor>(context, stream, port)});
  }
  void remove(const Stream& stream) {
    std::erase_if(members_, [&](const Member& member) { return member.stream == &stream; });
  }
  void adopt() {
    for (Member& member : members_) {
      member.acceptor = Acceptor::adopt(std::move(member.acceptor));
      member.idle_until = Time::min();
    }
  }

  // These two give null unless the stream's controller is a neighbour.
  const Acceptor* find(const Stream& stream) const {
    const auto found = std::ranges::find(members_, &stream, &Member::stream);
    return found == members_.end() ? nullptr : found->acceptor.get();
  }
  Acceptor* wake(const Stream& stream) {
    const auto found = std::ranges::find(members_, &stream, &Member::stream);
    if (found == members_.end()) return nullptr;
    found->idle_until = Time::min();
    return found->acceptor.get();
  }

  // Returns when to call it again.
  Time step(Time now) {
    Time wake = Time::max();
    for (Member& member : members_) {
      if (now < member.idle_until) continue;
      wake = std::min(wake, member.acceptor->step());
      member.idle_until = member.acceptor->idle_until();
    }
    return wake;
  }

  void add_to(WorkingSet& set) const {
    set.add(members_);
    for (const Member& member : members_) set.add(member.acceptor);
  }

 private:
  struct Member {
    const Stream* stream;
    Port port;
    std::unique_ptr<Acceptor> acceptor;
    Time idle_until{};  // so that the idle are not even touched
  };
  std::vector<Member> members_;  // in the order of their ports
};

}  // namespace toruscast
