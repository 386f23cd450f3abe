#pragma once

#include <nlohmann/json.hpp>

#include "quorum/quorum_service.h"

namespace toruscast {

// The part of the status that is under "quorum". See docs/guide/monitoring.md.
inline nlohmann::ordered_json describe_quorum(const quorum::QuorumStatus& status) {
  using Json = nlohmann::ordered_json;
  Json sentinels = Json::array();
  for (const quorum::SentinelStatus& each : status.sentinels) {
    const char* state = !each.is_heard()     ? "unheard"
                        : each.has_lost_disk ? "lost-disk"
                        : each.is_behind     ? "behind"
                                             : "working";
    sentinels.push_back({{"node", each.node.value},
                         {"state", state},
                         {"age_ms", each.age ? Json(*each.age / 1ms) : Json()},
                         {"manifest", each.manifest.value},
                         {"ballot", each.ballot.in_doubt ? "in-doubt"
                                    : each.ballot.choice ? to_hex(*each.ballot.choice)
                                                         : ""}});
  }
  return {{"needed", status.quorum},
          {"heard", std::ranges::count_if(status.sentinels, &quorum::SentinelStatus::is_heard)},
          {"working", std::ranges::count_if(status.sentinels, &quorum::SentinelStatus::works)},
          {"forced", status.forced_quorum.has_value()},
          {"signature_checks", status.signature_checks},
          {"statements_checked", status.statements_checked},
          {"challenges", status.challenges},
          {"sentinels", sentinels}};
}

}  // namespace toruscast
