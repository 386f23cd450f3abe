#include "lab/stalls/model.h"

namespace toruscast::lab {

Outage outage_of(const Shape& shape, const NodeSet& faulty) {
  Outage outage{std::vector<bool>(shape.nodes()), std::vector<rollcall::Ports>(shape.nodes())};
  for (const NodeId node : faulty) outage.gone[node.value] = true;
  return outage;
}

NodeSet stalled_by(const StallModel& model, const NodeSet& faulty, Rule rule) {
  const Outage outage = outage_of(model.shape(), faulty);
  if (rule == Rule::kNoHealing) return model.first_entry(outage, rule).stalled;
  return model.long_run(outage, rule).stalled;
}

}  // namespace toruscast::lab
