// The parts of a node's config that an inventory writes the same way.
#pragma once

#include "config/config.h"
#include "config/section.h"

namespace toruscast {

// Its name, epoch, shape, hosts and fault budget.
void read_cluster(Section& top, Config& config);
// What may differ from node to node without their disagreeing on anything.
void read_tuning(Section& top, Config& config);
// A controller's source, topics and resume_after. Its node must be set.
void read_stream(Section& section, ControllerConfig& controller);
std::vector<ControllerConfig::Key> read_signing_keys(Section& section, std::string_view name);
// The controllers must have been read.
void read_grants(Section& top, Config& config);

}  // namespace toruscast
