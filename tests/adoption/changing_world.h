// A simulated cluster whose operator changes the manifest through controller 0.
#pragma once

#include <gmock/gmock.h>

#include "lab/sim/world.h"

namespace toruscast::lab {

class ChangingWorld : public World {
 public:
  using World::World;
  static constexpr Source kCarrier{0};
  static constexpr Duration kPatience = 30s;

  // Returns once the change is in force.
  [[nodiscard]] bool change(const std::function<void(Manifest&)>& edit) {
    Manifest wanted = *history_.newest();
    edit(wanted);
    const ManifestChange signed_change = SimSite::sign(diff(*history_.newest(), wanted));
    const Result<> appended = history_.append(signed_change);
    EXPECT_TRUE(appended) << appended.error();
    ledger().manifest_audit().note_signed(signed_change);
    std::string obstacle;
    const auto is_in_force = [&] {
      const auto progress =
          controller(kCarrier).manifests().pusher().push(signed_change, clock().now());
      obstacle = progress ? progress->obstacle : progress.error();
      return progress && progress->stage == reconfig::ChangeProgress::Stage::kInForce;
    };
    if (appended && run_until(is_in_force, kPatience)) return true;
    ADD_FAILURE() << "version " << version().value << ": " << obstacle << "; " << violation();
    return false;
  }

  // It adds the controller if the manifest has never had it, or has removed it.
  [[nodiscard]] bool change(Source source, const std::function<void(ControllerPolicy&)>& edit) {
    return change([&](Manifest& manifest) {
      const NodeId node(source.value);
      const ControllerRecord* old = manifest.controller(source);
      ControllerPolicy policy = old ? old->policy : ControllerPolicy{source, node, {"routes"}};
      if (!old) policy.signing_key = site().make_signing_key(node);
      edit(policy);
      manifest.put({policy});
    });
  }
  [[nodiscard]] bool add(Source source) {
    return change(source, [](ControllerPolicy&) {});
  }
  [[nodiscard]] bool remove(Source source) {
    return change([source](Manifest& manifest) {
      std::erase_if(manifest.controllers,
                    [source](const auto& each) { return each->policy.source == source; });
    });
  }

  // Until end_traffic(). It leaves out the times when that node has never been a controller.
  void publish_every(Duration interval, Source source, size_t bytes = 200) {
    if (has_ended_) return;
    if (controller(source).publisher())
      published[source].emplace_back(publish(source, bytes), clock().now());
    clock().at(clock().now() + interval, [=, this] { publish_every(interval, source, bytes); });
  }
  void end_traffic() { has_ended_ = true; }

  // Empty if every node is ready in time, with all that was published on these sources.
  std::string finish(const std::vector<Source>& all) {
    end_traffic();
    const auto has_it = [this](NodeId node) {
      return machine(node).manifest_version() == version();
    };
    if (!run_until([&] { return std::ranges::all_of(nodes(), has_it); }, kPatience))
      return "a node lacks the newest version; " + violation();
    run_until([&] { return unfinished(nodes(), all).empty(); }, kPatience);
    for (const NodeId node : nodes()) {
      machine(node).audit();
      for (const SourceStatus& source : machine(node).status().sources) {
        if (!source.alarm.empty())
          return fmt::format("n{} raises the alarm: {}", node, source.alarm);
      }
    }
    return violation() + unfinished(nodes(), all);
  }

  ManifestVersion version() const { return history_.version(); }

  std::map<Source, std::vector<std::pair<MessageId, Time>>> published;

 private:
  ManifestHistory history_ = site().installed();
  bool has_ended_ = false;
};

}  // namespace toruscast::lab
