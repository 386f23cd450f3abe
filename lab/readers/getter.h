// Asks one node for keys that have been published, each as often as it changes.
#pragma once

#include "lab/readers/readings.h"
#include "lab/readers/run_parts.h"

namespace toruscast::lab {

// It asks one question at a time, from construction until the load ends.
class Getter {
 public:
  Getter(NodeId node, const RunParts& run);

  // Waits for the last answer.
  const Readings& finish();

 private:
  void ask_all(std::stop_token stop);
  void ask(size_t about);

  const NodeId node_;
  const RunParts run_;
  Readings readings_;
  std::jthread thread_;
};

}  // namespace toruscast::lab
