#include <set>

#include "lab/cli/commands.h"
#include "lab/cluster/cluster.h"

namespace toruscast::lab {
namespace {

struct UpArguments {
  std::string shape;
  std::set<uint32_t> controllers;
  std::string dir;
  std::optional<uint64_t> retain_mib;
  uint64_t segment_mib = LogLimits().segment_bytes / MiB;
  bool json = false;
};

Result<Layout> wanted_layout(const UpArguments& options, const std::optional<Layout>& present) {
  Layout layout = present.value_or(Layout{});
  if (!present && (options.shape.empty() || options.controllers.empty())) {
    return fail("{} holds no cluster yet; give --shape and --controllers", options.dir);
  }
  if (!options.shape.empty()) {
    const Result<Shape> shape = Shape::parse(options.shape);
    TRY(shape);
    layout.shape = *shape;
  }
  if (!options.controllers.empty()) layout.controllers.clear();
  for (uint32_t id : options.controllers) {
    if (id >= layout.shape.nodes()) {
      return fail("controller {} is outside {}, whose nodes are 0 to {}", id,
                  layout.shape.to_string(), layout.shape.nodes() - 1);
    }
    layout.controllers.emplace_back(id);
  }
  if (present && (present->shape != layout.shape ||
                  !std::ranges::is_permutation(present->controllers, layout.controllers))) {
    return fail("{} holds a {} cluster with the controllers {}; remove it or choose another --dir",
                options.dir, present->shape.to_string(), fmt::join(present->controllers, ","));
  }
  return layout;
}

// A test may well use a new key for each message, so the limit on keys is as high as it goes.
Adjustments keeping_state(const LogLimits& log) {
  return {.site = {.max_state_keys = kMostStateKeys},
          .controller =
              [](ControllerPolicy& policy) {
                policy.state_topics.assign(kTableTopics.begin(), kTableTopics.end());
              },
          .config = [log](Config& config) { config.log = log; }};
}

// Each daemon takes all the free room for its own. So unless each can have the default, the logs
// get equal shares of four fifths of it.
uint64_t share_of_disk(const Folder& folder, uint32_t nodes) {
  const uint64_t share_mib = free_disk_bytes(folder.root()) / 5 * 4 / nodes / MiB;
  return std::clamp<uint64_t>(share_mib * MiB, MiB, LogLimits().retain_bytes);
}

Result<> up(const UpArguments& options) {
  take_children_along_when_interrupted();
  const Folder folder(options.dir);
  const Result<Fd> lock = folder.lock();
  TRY(lock);
  const std::optional<Layout> present = folder.layout();
  const Result<Layout> layout = wanted_layout(options, present);
  TRY(layout);

  const uint32_t nodes = layout->shape.nodes();
  if (!present) {
    const LogLimits log{.segment_bytes = options.segment_mib * MiB,
                        .retain_bytes = options.retain_mib ? *options.retain_mib * MiB
                                                           : share_of_disk(folder, nodes)};
    TRY(check_resources(needs_of_nodes(nodes), folder.root()));
    TRY(folder.clear());
    TRY(folder.provision(*layout, Addresses(layout->shape), keeping_state(log)));
  }
  Cluster cluster(folder, all_nodes(layout->shape), Lifetime::kDetached);
  TRY(cluster.bring_up());
  cluster.release();

  if (options.json) {
    fmt::print("{{\"ok\":true,\"nodes\":{}}}\n", nodes);
  } else {
    fmt::print("{} nodes are ready. Try: toruscast status --socket {}\n", nodes,
               folder.socket(layout->controllers.front()).string());
  }
  return {};
}

}  // namespace

Action define_up(CLI::App& command) {
  auto options = std::make_shared<UpArguments>();
  command.add_option("--shape", options->shape, "The torus, such as 4x4x4");
  command.add_option("--controllers", options->controllers, "Their node ids, such as 0,21,42")
      ->delimiter(',');
  command.add_option("--dir", options->dir, "A cluster that is already there starts again")
      ->required();
  command
      .add_option("--retain-mib", options->retain_mib,
                  "What a new cluster's logs keep; 0 for all (the daemon's default, or each node's "
                  "share of the disk if that is less)")
      ->check(CLI::Range(0, 10'000'000));
  command.add_option("--segment-mib", options->segment_mib, "The size of their segments")
      ->check(CLI::Range(1, 1024))
      ->capture_default_str();
  command.add_flag("--json", options->json, "Print one JSON object");
  return [options] { return up(*options); };
}

}  // namespace toruscast::lab
