#include "lab/cluster/folder.h"

#include <fcntl.h>
#include <sys/file.h>

#include <cstring>
#include <nlohmann/json.hpp>
#include <random>

#include "lab/cluster/site_folder.h"
#include "lab/host/process.h"
#include "lab/scenario/traffic.h"

namespace toruscast::lab {

std::vector<NodeId> all_nodes(const Shape& shape) {
  std::vector<NodeId> nodes;
  for (NodeId node; node.value < shape.nodes(); ++node) nodes.push_back(node);
  return nodes;
}

Addresses::Addresses(const Shape& shape) {
  std::random_device random;
  const uint32_t first = 0x01'0000 + random() % 0xe0'0000;
  const uint16_t port = 10'000 + random() % 20'000;
  for (uint32_t host = first; host < first + shape.nodes(); ++host) {
    by_node_.push_back(
        fmt::format("127.{}.{}.{}:{}", host >> 16, host >> 8 & 255, host & 255, port));
  }
}

ClusterPlan plan_cluster(std::string name, const Layout& layout, const Addresses& addresses,
                         Adjustments adjust) {
  return {.name = std::move(name),
          .shape = layout.shape,
          .controllers = layout.controllers,
          .site = adjust.site,
          .set_policy =
              [adjust = adjust.controller](ControllerPolicy& policy) {
                policy.topics.assign(kTopics.begin(), kTopics.end());
                if (adjust) adjust(policy);
              },
          .address = [&addresses](NodeId node) { return addresses.of(node); },
          .adjust =
              [adjust = adjust.config](Config& config) {
                config.allow_volatile_log = true;  // a lab cluster runs wherever its folder is
                if (adjust) adjust(config);
              }};
}

Result<Fd> Folder::lock() const {
  std::error_code error;
  std::filesystem::create_directories(root_, error);
  if (error) return fail("cannot create {}: {}", root_.string(), error.message());
  Fd folder(::open(root_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!folder) return fail("cannot open {}: {}", root_.string(), std::strerror(errno));
  if (::flock(folder.get(), LOCK_EX | LOCK_NB) != 0) {
    return fail("another toruscast-lab is at work in {}; choose another --dir", root_.string());
  }
  return folder;
}

std::optional<Layout> Folder::layout() const {
  try {
    const auto json = nlohmann::json::parse(read_file(marker()).value_or(""));
    Layout layout{Shape::parse(json.at("shape").get<std::string>()).value()};
    for (uint32_t id : json.at("controllers")) layout.controllers.emplace_back(id);
    return layout;
  } catch (const std::exception&) {
    return std::nullopt;
  }
}

Result<> Folder::clear() const {
  if (const std::optional<Layout> old = layout()) {
    for (NodeId node : all_nodes(old->shape)) {
      if (!running(node)) continue;
      return fail("a cluster is running in {0}; stop it with `toruscast-lab down --dir {0}`",
                  root_.string());
    }
  }
  const bool ours = read_file(marker()).value_or("").find("toruscast-lab") != std::string::npos;
  for (const Path& path : {nodes(), site(), marker()}) {
    if (ours || !std::filesystem::exists(path)) continue;
    return fail("the lab did not make {}, and will not touch it; choose another --dir",
                path.string());
  }
  // From here on the marker claims nodes/ and site/, but describes no cluster until one is
  // complete.
  TRY(replace_file(marker(), "{\"made_by\":\"toruscast-lab\"}\n"));
  TRY(remove_tree(site()));
  return remove_tree(nodes());
}

Result<> Folder::provision(const Layout& layout, const Addresses& addresses,
                           Adjustments adjust) const {
  const std::string name = fmt::format("lab-{:08x}", std::random_device()());
  const ClusterKeys keys = generate_keys(layout.shape, layout.controllers);
  TRY(toruscast::provision(plan_cluster(name, layout, addresses, std::move(adjust)), keys,
                           nodes()));
  TRY(write_site_folder(*this, addresses, keys));
  return describe(layout);
}

Result<> Folder::describe(const Layout& layout) const {
  nlohmann::json json = {{"made_by", "toruscast-lab"}, {"shape", layout.shape.to_string()}};
  for (NodeId controller : layout.controllers) json["controllers"].push_back(controller.value);
  return replace_file(marker(), json.dump() + "\n");
}

std::optional<pid_t> Folder::running(NodeId node) const {
  const pid_t pid = std::atoi(read_file(home(node) / "pid").value_or("").c_str());
  if (pid <= 0) return std::nullopt;
  // The file may be stale, and the number somebody else's by now.
  const Path its_folder = fmt::format("/proc/{}/cwd", pid);
  std::string previous;
  for (const std::string& argument : arguments_of(pid)) {
    const std::string option = previous == "--config" ? "--config=" + argument : argument;
    std::error_code ignored;
    if (option.starts_with("--config=") &&
        std::filesystem::equivalent(its_folder / option.substr(9), config(node), ignored)) {
      return pid;
    }
    previous = argument;
  }
  return std::nullopt;
}

}  // namespace toruscast::lab
