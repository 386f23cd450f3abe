// The series that a controller's exporter has for the whole torus. They come from a roll call.
#pragma once

#include "cli/scrape.h"
#include "command/node_status.h"

namespace toruscast::cli {

// Throws if the node does not answer, or is no controller.
void add_torus_metrics(Scrape& scrape, const std::string& socket, const NodeStatus& node);

}  // namespace toruscast::cli
