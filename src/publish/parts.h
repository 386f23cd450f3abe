// What a controller's publishes depend on.
#pragma once

#include "blobs/outbox.h"
#include "log/log.h"
#include "node/node.h"
#include "publish/unsettled_trims.h"
#include "quorum/quorum_service.h"
#include "state/state_digester.h"

namespace toruscast::publish {

struct Parts {
  const Settings& settings;
  Source own;
  Node& node;
  Log& log;
  const quorum::QuorumService& quorum;
  UnsettledTrims& trims;  // Its owner saves it.
  state::Keeper& keeper;
  state::StateDigester& digester;
  // These two are null on a node that carries no large values.
  blobs::BlobStore* blobs;
  blobs::Outbox* outbox;
};

}  // namespace toruscast::publish
