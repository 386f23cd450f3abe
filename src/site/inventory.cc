#include "site/inventory.h"

#include <arpa/inet.h>

#include <algorithm>
#include <map>
#include <set>

#include "config/files.h"
#include "config/parts.h"
#include "log/retention.h"
#include "net/address.h"
#include "site/inventory_policy.h"

namespace toruscast {
namespace {

constexpr uint64_t kDefaultPort = 7400;

std::vector<std::string> read_hostlist(Section& top, std::string_view key, const Shape& shape) {
  const auto names = (key == "addresses" ? expand_addresses : expand_hostlist)(top.text(key));
  if (!names) {
    top.reject(key, "is wrong: " + names.error());
  } else if (names->size() != shape.nodes()) {
    top.reject(key, fmt::format("must have {} items, and has {}", shape.nodes(), names->size()));
  }
  return names.value_or(std::vector<std::string>());
}

// Gives an IPv6 address its one shortest spelling, and the brackets that set it off from a port.
Result<> normalize_ipv6(std::string& address) {
  in6_addr bytes{};
  if (::inet_pton(AF_INET6, address.c_str(), &bytes) != 1)
    return fail("\"{}\" has the character ':', but is no IPv6 address; give a port as `port`",
                address);
  std::array<char, INET6_ADDRSTRLEN> text{};
  address = fmt::format("[{}]", ::inet_ntop(AF_INET6, &bytes, text.data(), text.size()));
  return {};
}

// Each node needs an address of its own, at which its neighbours can reach it.
Result<> normalize_addresses(std::vector<std::string>& addresses) {
  for (std::string& address : addresses) {
    if (address.find(':') != address.npos) TRY(normalize_ipv6(address));
  }
  std::set<std::string> seen;
  for (std::string address : addresses) {
    TRY(check_host(address));
    if (address == "0.0.0.0" || address == "[::]")
      return fail("no neighbour can connect to {}", address);
    for (char& c : address) c = char(std::tolower(uint8_t(c)));
    if (!seen.insert(address).second) return fail("it has {} twice", address);
  }
  return {};
}

void read_addresses(Section& top, Inventory& inventory) {
  const std::string_view key = top.has("addresses") ? "addresses" : "hosts";
  inventory.addresses = read_hostlist(top, key, inventory.common.shape);
  if (const Result<> checked = normalize_addresses(inventory.addresses); !checked) {
    top.reject(key, "is wrong: " + checked.error());
  }
  // Beside hosts in Slurm's order, addresses in that order are what slurm.conf has. Beside other
  // hosts, the ascending order is likelier to be meant.
  if (const auto orders = both_orders(top.text(key)); orders && !inventory.orders_of_hosts) {
    top.reject(key, fmt::format("has three or more brackets, whose order is open to doubt. For the "
                                "ascending order, as in earlier releases, write \"{}\". For "
                                "Slurm's, write \"{}\"",
                                orders->ascending, orders->slurm));
  }
  const uint64_t port = top.has("port") ? top.number("port", 1, UINT16_MAX) : kDefaultPort;
  for (std::string& address : inventory.addresses) address += fmt::format(":{}", port);
}

void read_hosts(Section& top, Inventory& inventory) {
  const Shape& shape = inventory.common.shape;
  if (!top.has("hosts") && top.has("addresses")) {
    for (uint32_t id = 0; id < shape.nodes(); ++id) inventory.hosts.push_back(std::to_string(id));
    return;
  }
  std::string& hostlist = inventory.site.hosts = top.text("hosts");
  if (const Result<Hosts> hosts = Hosts::parse(hostlist, shape.nodes()); !hosts) {
    top.reject("hosts", "is wrong: " + hosts.error());
  }
  inventory.hosts = read_hostlist(top, "hosts", shape);
  for (const std::string& host : inventory.hosts) {
    if (host.starts_with('.') || host.find('/') != host.npos) {
      top.reject("hosts", fmt::format("has {}, which is no host name", host));
    }
  }
  inventory.orders_of_hosts = both_orders(hostlist);
  if (inventory.orders_of_hosts || hostlist.find_first_of(" \t\r\n") != hostlist.npos) {
    hostlist = fold_hostlist(inventory.hosts);
  }
}

void read_paths(Section& top, Config& config) {
  config.data_dir = top.has("data_dir") ? top.path("data_dir") : "/var/lib/toruscast";
  config.socket = top.has("socket") ? top.path("socket") : "/run/toruscast/client.sock";
  if (top.has("pid_file")) config.pid_file = top.path("pid_file");
}

// A daemon takes these values, so that it still starts on a config that an earlier release wrote.
void reject_slips(Section& top, const Config& config) {
  constexpr uint64_t kLeastRetainBytes = 64 * KiB;
  const std::string digits = std::to_string(config.socket_mode);
  if (top.has("socket_mode") && !top.is_octal("socket_mode") && digits.size() > 1 &&
      digits.find_first_not_of("0467") == digits.npos) {
    top.reject("socket_mode", fmt::format("is decimal, and means 0o{:o}; write that, or 0o{}",
                                          config.socket_mode, digits));
  }
  if (config.log.retain_bytes > 0 && config.log.retain_bytes < kLeastRetainBytes) {
    top.reject("log", fmt::format("has a `retain_bytes` of {}, which one message can exceed. It "
                                  "counts bytes; give at least {}, or 0 for no limit",
                                  config.log.retain_bytes, kLeastRetainBytes));
  }
}

// Blocks of one shape fill the torus, from node 0 on.
void read_rack_shape(Section& top, Inventory& inventory) {
  const Shape& shape = inventory.common.shape;
  const Result<Shape> block = Shape::parse(top.text("rack_shape"));
  bool fits = block && block->axes() == shape.axes();
  for (size_t axis = 0; fits && axis < shape.axes(); ++axis) {
    fits = block->side(axis) <= shape.side(axis);
  }
  if (!fits) {
    top.reject("rack_shape", fmt::format("must be a block with {} sides that fits into {}",
                                         shape.axes(), shape.to_string()));
    return;
  }
  std::map<NodeId, std::vector<NodeId>> by_corner;
  for (NodeId node; node.value < std::min<size_t>(shape.nodes(), inventory.hosts.size()); ++node) {
    Coordinates corner = shape.coordinates(node);
    for (size_t axis = 0; axis < shape.axes(); ++axis) {
      corner[axis] -= corner[axis] % block->side(axis);
    }
    by_corner[shape.node_at(corner)].push_back(node);
  }
  for (auto& [corner, nodes] : by_corner) {
    inventory.racks.push_back(
        {fmt::format("the rack that starts at {}", inventory.hosts[corner.value]),
         std::move(nodes)});
  }
}

void read_racks(Section& top, Inventory& inventory) {
  if (top.has("rack_shape")) read_rack_shape(top, inventory);
  if (!top.has("rack")) return;
  for (Section& section : top.tables("rack")) {
    Rack rack{.name = "rack " + section.text("name")};
    const auto hosts = expand_hostlist(section.text("hosts"));
    if (!hosts) section.reject("hosts", "is wrong: " + hosts.error());
    for (const std::string& host : hosts.value_or(std::vector<std::string>())) {
      const Result<NodeId> node = inventory.find(host);
      if (!node) {
        section.reject("hosts", "is wrong: " + node.error());
        break;
      }
      rack.nodes.push_back(*node);
    }
    std::ranges::sort(rack.nodes);
    inventory.racks.push_back(std::move(rack));
  }
}

}  // namespace

Result<NodeId> Inventory::find(std::string_view host) const {
  const auto found = std::ranges::find(hosts, host);
  if (found == hosts.end())
    return fail("{} is not one of the hosts, {}", host, fold_hostlist(hosts));
  return NodeId(found - hosts.begin());
}

std::chrono::milliseconds Inventory::least_retention() const {
  SourceRate total{.bytes_per_s = 0, .entries_per_s = 0};
  for (const ListedController& controller : controllers) {
    total.bytes_per_s += controller.policy.rate.bytes_per_s;
    total.entries_per_s += controller.policy.rate.full_entries_per_s();
  }
  return Retention(common.log).least_time(total);
}

Result<Inventory> parse_inventory(std::string_view toml) {
  Result<Section> top = Section::parse(toml);
  TRY(top);
  Inventory inventory;
  read_cluster(*top, inventory.common);
  read_hosts(*top, inventory);
  read_addresses(*top, inventory);
  read_paths(*top, inventory.common);
  read_tuning(*top, inventory.common);
  reject_slips(*top, inventory.common);
  read_policy(*top, inventory);
  read_racks(*top, inventory);
  if (top->has("signing_algorithm")) {
    const Result<Algorithm> algorithm = parse_algorithm(top->text("signing_algorithm"));
    if (!algorithm) top->reject("signing_algorithm", "is wrong: " + algorithm.error());
    inventory.signing_algorithm = algorithm.value_or(kDefaultAlgorithm);
  }
  TRY(top->verdict());
  return inventory;
}

Result<Inventory> load_inventory(const std::filesystem::path& file) {
  const Result<std::string> text = read_small_file(file);
  TRY(text);
  return about_file(file, parse_inventory(*text));
}

std::vector<std::string> inventory_warnings(const Inventory& inventory) {
  std::vector<std::string> warnings;
  if (const std::optional<BothOrders>& orders = inventory.orders_of_hosts) {
    warnings.push_back(fmt::format(
        "warning: `hosts` has three or more brackets, so the hosts are numbered in Slurm's order, "
        "as in \"{}\". If the cables follow the ascending order, start again in a new folder with "
        "\"{}\"",
        orders->slurm, orders->ascending));
  }
  if (!inventory.obsolete_keys.empty()) {
    warnings.push_back(fmt::format(
        "the manifest records the past, so these no longer have an effect, and may be removed "
        "from the inventory: {}",
        fmt::join(inventory.obsolete_keys, ", ")));
  }
  for (const ListedController& controller : inventory.controllers) {
    for (const std::string& topic : controller.policy.topics) {
      if (topic.find(',') == topic.npos && !topic.starts_with(' ') && !topic.ends_with(' '))
        continue;
      warnings.push_back(fmt::format(
          "warning: \"{}\" is one topic, with its commas and spaces. A list of several is "
          "written [\"a\", \"b\"]",
          topic));
    }
  }
  return warnings;
}

Result<Algorithm> parse_algorithm(std::string_view name) {
  if (name == "rsa") return Algorithm::kRsa;
  if (name == "ed25519") return Algorithm::kEd25519;
  return fail("there is no algorithm {}; choose rsa or ed25519", name);
}

}  // namespace toruscast
