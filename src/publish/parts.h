// What the answers to a controller's publishes depend on.
#pragma once

#include "log/log.h"
#include "node/node.h"
#include "publish/unsettled_trims.h"
#include "quorum/quorum_service.h"

namespace toruscast::publish {

struct Parts {
  const Settings& settings;
  Source own;
  Node& node;
  Log& log;
  const quorum::QuorumService& quorum;
  UnsettledTrims& trims;  // Its owner saves it.
};

}  // namespace toruscast::publish
