#pragma once

#include <nlohmann/json.hpp>

#include "daemon/core.h"

namespace toruscast {

// The part of the status that is under "manifest". See docs/reference/client-protocol.md.
inline nlohmann::ordered_json describe_manifest(const Core& core) {
  const reconfig::ManifestService& service = core.replica().manifests();
  const ManifestVersion certified = service.newest_version();
  std::string problem = core.keys().problem();
  if (problem.empty()) problem = service.fences().obstacle();
  if (const auto left = service.queued().left_by_lost_drafts(); problem.empty() && !left.empty()) {
    problem = fmt::format(
        "the revocation of source {} has lost to another draft. That controller stays stopped, but "
        "has no fence until you sign and push its revocation again",
        left.front());
  }
  if (!service.write_error().empty())
    problem = "the manifest's files cannot be written: " + service.write_error();
  std::vector<std::string> approved_topics;
  for (const auto& policy : core.manifest().site.approvals) approved_topics.push_back(policy.topic);
  return {{"version", core.manifest().version.value},
          {"digest", to_hex(core.manifest().digest)},
          {"level", core.manifest().site.level.value},
          {"first_epoch", core.replica().manifests().store().history().first()->topology.epoch},
          {"installed", service.store().installed_version().value},
          {"certified", certified.value},
          {"refused_certificates", service.sync().refused_certificates()},
          {"approved_topics", approved_topics},
          {"problem", problem}};
}

}  // namespace toruscast
