#include "cli/arrival.h"
#include "cli/commands.h"
#include "command/node_status.h"
#include "command/output.h"
#include "wire/end_of_epoch.h"

namespace toruscast::cli {

Result<> end_epoch(const EndEpochOptions& options) {
  const NodeStatus node(options.socket);
  // It is not taken from the node, or a late retry would end the next epoch too.
  const uint64_t epoch = options.epoch;
  if (const uint64_t present = node.json.at("epoch"); present != epoch) {
    return fail(
        "nothing was done: this controller is in epoch {0}, and not in epoch {1}. Only to renumber "
        "once more, give --epoch {0}",
        present, epoch);
  }
  const Result<Arrival> arrival = Arrival::plan(
      {.socket = options.socket, .wait = options.wait, .timeout_s = options.timeout_s});
  TRY(arrival);
  if (2 * arrival->needed() <= node.shape.nodes()) {
    return fail("nothing was done: --wait must cover more than half of the {} nodes",
                node.shape.nodes());
  }

  // It must work without a quorum, and waits for over half of the nodes instead.
  client::Publisher publisher(options.socket, std::nullopt, client::Wait::kEarly);
  const client::Answer answer =
      publish_by(arrival->deadline(), publisher,
                 {.topic = std::string(kEndOfEpochTopic), .key = std::to_string(epoch)});
  if (answer.outcome != client::Answer::kAcknowledged) {
    return fail("there is no receipt, and it is safe to try again: {}", printable(answer.error));
  }
  if (const Result<> arrived = arrival->await(answer); !arrived) {
    return fail(
        "there is no receipt yet: {}. Try again, and if those nodes are down, leave them out with "
        "--wait",
        arrived.error());
  }
  const ClusterId cluster = cluster_id(node.json.at("cluster").get<std::string>());
  print_line(fmt::format(R"(receipt = "{}")",
                         make_receipt(cluster, Source(answer.source), epoch, Seq(answer.seq))));
  return {};
}

}  // namespace toruscast::cli
