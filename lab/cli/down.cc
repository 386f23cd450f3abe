#include "lab/cli/commands.h"
#include "lab/cluster/cluster.h"

namespace toruscast::lab {
namespace {

struct DownArguments {
  std::string dir;
  bool json = false;
};

Result<> down(const DownArguments& options) {
  const Folder folder(options.dir);
  const std::optional<Layout> layout = folder.layout();
  if (!layout) return fail("{} holds no cluster of the lab's", options.dir);
  std::vector<pid_t> pids;
  for (NodeId node : all_nodes(layout->shape)) {
    if (const std::optional<pid_t> pid = folder.running(node)) pids.push_back(*pid);
  }
  TRY(stop_processes(pids));

  if (options.json) {
    fmt::print("{{\"ok\":true,\"stopped\":{}}}\n", pids.size());
  } else {
    fmt::print("Stopped {} nodes. Their data stays in {}.\n", pids.size(), options.dir);
  }
  return {};
}

}  // namespace

Action define_down(CLI::App& command) {
  auto options = std::make_shared<DownArguments>();
  command.add_option("--dir", options->dir, "The cluster's folder")->required();
  command.add_flag("--json", options->json, "Print one JSON object");
  return [options] { return down(*options); };
}

}  // namespace toruscast::lab
