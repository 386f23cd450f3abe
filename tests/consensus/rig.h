// What one class of consensus needs around it: a log and a stream, on 3x3x3 with node 0 as the
// controller. There is no Node and no network. A test plays the peers, the clock and the disk.
#pragma once

#include <gtest/gtest.h>

#include "broadcast/stream.h"
#include "lab/disk/sim_disk.h"
#include "lab/sim/keys.h"
#include "log/log.h"
#include "tests/sim/fake_quorum.h"

namespace toruscast::lab {

class ConsensusRig : public testing::Test, private Links {
 protected:
  static constexpr Source kSource{0};
  static constexpr NodeId kController{0};

  static Settings settings_of(NodeId self) {
    Settings settings{.shape = *Shape::parse("3x3x3"),
                      .self = self,
                      .cluster = cluster_id("rig"),
                      .fault_budget = 2};
    settings.controllers = {
        {kSource, kController, {"routes"}, {{make_key({}, kController, {}).verifier}}}};
    add_authenticators(settings);
    return settings;
  }

  explicit ConsensusRig(NodeId self)
      : log(found_log(self)), context(settings_of(self), *log, *this, Time(1h)) {
    context.quorum = &quorum;
    for (const Port port : context.ports) context.links.link_up(port);
  }

  // Each call gives another entry, so two with the same arguments are rivals.
  EntryPtr seal(const EntryPtr& previous, uint64_t incarnation = 1) {
    Header header = header_after(kSource, previous.get(), Incarnation(incarnation));
    header.count = 1;
    Bytes body;
    append_message(body, {.topic = "routes", .key = std::to_string(++sealed_)});
    return Entry::seal(header, body, context.settings.cluster, *signer_);
  }
  // Later entries have the controller's signature, and another node's countersignature.
  void seal_as_a_thief() { signer_ = signer_with_node_key(NodeId(13)); }

  void sync() {
    while (auto commit = log->begin_commit({})) {
      INVARIANT(commit->run());
      log->finish_commit(std::move(commit));
    }
  }

  // All frames of this kind that have been sent on the port.
  template <class Kind>
  std::vector<Kind> sent(Port port) const {
    std::vector<Kind> found;
    for (const Bytes& bytes : sent_[port.value]) {
      if (is_frame<Kind>(bytes)) found.push_back(std::get<Kind>(*decode_frame(bytes)));
    }
    return found;
  }

  SimDisk disk{1};
  const std::unique_ptr<Log> log;
  Context context;
  FakeQuorum quorum{*log, context.now};
  Agenda agenda{context.now};
  Stream stream{context, context.settings.controllers[0], agenda.item(0)};

 private:
  static std::shared_ptr<const Signer> signer_with_node_key(NodeId owner) {
    return controller_signer(make_key({}, kController, {}).signer, owner, {});
  }
  std::unique_ptr<Log> found_log(NodeId self) {
    INVARIANT(Log::found(disk, cluster_id("rig"), self, {}));
    return std::move(*Log::open(disk, {cluster_id("rig"), self, {}, {kSource}}, {}));
  }
  void send(Port port, const Frame& frame) override {
    encode_frame(frame, sent_[port.value].emplace_back());
  }
  bool has_room(Port) const override { return true; }

  std::shared_ptr<const Signer> signer_ = signer_with_node_key(kController);
  uint64_t sealed_ = 0;
  std::array<std::deque<Bytes>, kMaxLinks> sent_;
};

}  // namespace toruscast::lab
