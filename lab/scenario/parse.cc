#include <algorithm>
#include <set>

#include "config/toml.h"
#include "lab/host/files.h"
#include "lab/rogue/flood_forms.h"
#include "lab/scenario/scenario.h"

namespace toruscast::lab {
namespace {

// Leaves the parser by exception, so that reading a value is one expression.
struct Invalid {
  std::string reason;
};

template <class T>
T or_invalid(Result<T> result, std::string_view where) {
  if (!result) throw Invalid{fmt::format("{}: {}", where, result.error())};
  return std::move(*result);
}

// One table of the file. Once it has been read, it refuses any key that nobody asked for, since a
// run without what a misspelt key meant would pass for another.
class Table {
 public:
  Table(const toml::node& node, std::string name) : table_(node.as_table()), name_(name) {
    if (!table_) throw Invalid{name + " must be a table"};
  }
  ~Table() noexcept(false) {
    if (std::uncaught_exceptions() > 0) return;
    for (const auto& [key, value] : *table_) {
      if (asked_.contains(key.str())) continue;
      throw Invalid{fmt::format("line {}: `{}` has no meaning in {}; remove it, or use one of: {}",
                                key.source().begin.line, key.str(), name_,
                                fmt::join(asked_, ", "))};
    }
  }

  const toml::node* find(std::string_view key) {
    asked_.insert(key);
    return table_->get(key);
  }

  [[noreturn]] void reject(std::string_view key, std::string_view rule) const {
    throw Invalid{fmt::format("`{}` in {} {}", key, name_, rule)};
  }

  template <class T>
  T get(std::string_view key, std::optional<T> fallback = {}) {
    const toml::node* node = find(key);
    const std::optional<T> value = node ? node->value<T>() : fallback;
    if (!value) reject(key, node ? "has the wrong type" : "is missing");
    return *value;
  }

  double number(std::string_view key, double low, double high,
                std::optional<double> fallback = {}) {
    if (!find(key) && fallback) return *fallback;
    const double value = get<double>(key);
    if (!(value >= low && value <= high)) reject(key, fmt::format("must be {} to {}", low, high));
    return value;
  }

  RunTime seconds(std::string_view key, std::optional<double> fallback = {}) {
    return from_seconds(number(key, 0, to_seconds(kLongestRun), fallback));
  }

  const toml::array& list(std::string_view key) {
    const toml::node* node = find(key);
    if (!node || !node->is_array() || node->as_array()->empty()) {
      reject(key, "must be a list that is not empty");
    }
    return *node->as_array();
  }

  NodeId node_id(std::string_view key, const toml::node& item, const Shape& shape) const {
    const std::optional<uint32_t> id = item.value<uint32_t>();
    if (!id || *id >= shape.nodes()) {
      reject(key, fmt::format("must hold node ids from 0 to {}", shape.nodes() - 1));
    }
    return NodeId(*id);
  }

  std::vector<NodeId> nodes(std::string_view key, const Shape& shape) {
    std::vector<NodeId> ids;
    for (const toml::node& item : list(key)) ids.push_back(node_id(key, item, shape));
    if (std::set(ids.begin(), ids.end()).size() < ids.size()) reject(key, "names a node twice");
    return ids;
  }

  // One number for each axis, from `least` to that much more than the highest coordinate.
  Coordinates along_axes(std::string_view key, const Shape& shape, uint32_t least) {
    const toml::array& items = list(key);
    if (items.size() != shape.axes()) reject(key, "must have a number for each axis");
    Coordinates values;
    values.fill(least);
    for (size_t axis = 0; axis < shape.axes(); ++axis) {
      const uint32_t most = least + shape.side(axis) - 1;
      values[axis] = items[axis].value_or(UINT32_MAX);
      if (values[axis] >= least && values[axis] <= most) continue;
      reject(key, fmt::format("must be {} to {} on axis {}", least, most, axis + 1));
    }
    return values;
  }

  const std::string& name() const { return name_; }

 private:
  const toml::table* table_;
  std::string name_;
  std::set<std::string_view> asked_;
};

std::vector<Cable> cables_leaving(std::span<const NodeId> sorted_nodes, const Shape& shape) {
  std::vector<Cable> cables;
  for (NodeId node : sorted_nodes) {
    for (Port port; port.value < shape.links(); ++port) {
      const NodeId other = shape.neighbour(node, port);
      if (std::ranges::binary_search(sorted_nodes, other)) continue;
      cables.push_back(cable_between(node, other));
    }
  }
  return cables;
}

std::vector<Cable> cables_touching(std::span<const NodeId> nodes, const Shape& shape) {
  std::set<Cable> cables;
  for (NodeId node : nodes) {
    for (const Cable& cable : cables_leaving({&node, 1}, shape)) cables.insert(cable);
  }
  return {cables.begin(), cables.end()};
}

// A box wraps round the torus.
std::vector<NodeId> read_box(Table table, const Shape& shape) {
  const Coordinates corner = table.along_axes("at", shape, 0);
  const Coordinates size = table.along_axes("size", shape, 1);
  std::vector<NodeId> nodes;
  for (NodeId node; node.value < shape.nodes(); ++node) {
    const Coordinates at = shape.coordinates(node);
    bool inside = true;
    for (size_t axis = 0; axis < shape.axes(); ++axis) {
      inside &= (at[axis] + shape.side(axis) - corner[axis]) % shape.side(axis) < size[axis];
    }
    if (inside) nodes.push_back(node);
  }
  return nodes;
}

std::vector<Cable> read_cables(Table& table, const Shape& shape) {
  std::set<Cable> cables;
  for (const toml::node& item : table.list("links")) {
    const toml::array* ends = item.as_array();
    if (!ends || ends->size() != 2) table.reject("links", "must look like [[0, 1], [4, 8]]");
    const NodeId a = table.node_id("links", (*ends)[0], shape);
    const NodeId b = table.node_id("links", (*ends)[1], shape);
    if (std::ranges::count(cables_leaving({&a, 1}, shape), cable_between(a, b)) == 0) {
      table.reject("links", fmt::format("joins {} and {}, which are not neighbours", a, b));
    }
    cables.insert(cable_between(a, b));
  }
  return {cables.begin(), cables.end()};
}

void require_controllers(const Table& table, std::span<const NodeId> nodes,
                         const Scenario& scenario) {
  for (NodeId node : nodes) {
    if (std::ranges::count(scenario.controllers, node) == 0)
      table.reject("nodes", "must be controllers");
  }
}

void read_cap(Table& table, const Shape& shape, Fault& fault) {
  fault.mbit = table.number("mbit", 0.1, 100'000);
  fault.capped_nodes = std::exchange(fault.nodes, {});
  fault.capped_cables = std::exchange(fault.cables, {});
  if (!table.get<bool>("each_link", false)) return;
  if (fault.capped_nodes.empty()) table.reject("each_link", "cannot stand beside `links`");
  fault.capped_cables = cables_touching(std::exchange(fault.capped_nodes, {}), shape);
}

// A packet passes through one queue, which is either its link's or its receiver's.
void reject_nested_caps(const Scenario& scenario) {
  const std::set<NodeId> capped = scenario.capped_nodes();
  for (const Fault& fault : scenario.faults) {
    for (const auto& [a, b] : fault.capped_cables) {
      if (!capped.contains(a) && !capped.contains(b)) continue;
      throw Invalid{fmt::format("link {}-{} and one of its nodes cannot both have a cap", a, b)};
    }
  }
}

Fault read_fault(Table table, const Scenario& scenario) {
  const Shape& shape = scenario.shape;
  const auto name = std::ranges::find(Fault::kNames, table.get<std::string>("kind"));
  if (name == Fault::kNames.end()) {
    table.reject("kind", fmt::format("must be one of {}", fmt::join(Fault::kNames, ", ")));
  }
  Fault fault{.kind = Fault::Kind(name - Fault::kNames.begin())};
  fault.during.from = table.seconds("at_s", 0);
  if (table.find("for_s")) fault.during.until = fault.during.from + table.seconds("for_s");
  if (fault.is_on_links() || (fault.kind == Fault::kCap && table.find("links"))) {
    fault.cables = read_cables(table, shape);
  } else if (const toml::node* box = table.find("box")) {
    if (table.find("nodes")) table.reject("box", "cannot stand beside `nodes`");
    fault.nodes = read_box(Table(*box, "the box of " + table.name()), shape);
  } else {
    fault.nodes = table.nodes("nodes", shape);
    std::ranges::sort(fault.nodes);
  }

  if (fault.kind == Fault::kCap) read_cap(table, shape, fault);
  if (fault.is_rogue()) fault.stolen_key = table.get<bool>("stolen_key", false);
  if (fault.kind == Fault::kPartition) fault.cables = cables_leaving(fault.nodes, shape);
  if (fault.kind == Fault::kSlow) fault.cables = cables_touching(fault.nodes, shape);
  if (fault.kind == Fault::kSpray) {
    fault.per_s = table.number("per_s", 1, 1e7, 100'000);
    fault.into_spares = table.get<bool>("into_spares", false);
  }
  if (fault.kind == Fault::kAskSpares) {
    fault.per_s = table.number("reopen_per_s", 0, 1000, 0);
    fault.ahead = table.number("ahead", 0, 1e15, 0);
  }
  if (fault.kind == Fault::kForge) fault.per_s = table.number("per_s", 0.1, 1e5, 10);
  if (fault.delays()) fault.delay = from_seconds(table.number("ms", 0, 60'000) / 1e3);
  if (fault.kind == Fault::kClaimSlow) fault.percent = table.number("percent", 0, 100, 50);
  if (fault.kind == Fault::kLateShards || fault.kind == Fault::kSlowDisk)
    fault.delay = from_seconds(table.number("ms", 0.1, 60'000) / 1e3);
  if (fault.kind == Fault::kDrop || fault.kind == Fault::kCorrupt) {
    fault.percent = table.number("percent", 0, 100);
  }
  if (fault.equivocates()) require_controllers(table, fault.nodes, scenario);
  if (fault.floods()) {
    require_controllers(table, fault.nodes, scenario);
    fault.message_bytes = table.number("bytes", 0, kMaxDataBytes, kMaxDataBytes);
  }
  if (fault.kind == Fault::kFrameFlood) {
    fault.form = table.get<std::string>("form");
    if (std::ranges::count(kFloodForms, fault.form) == 0) {
      table.reject("form", fmt::format("must be one of {}", fmt::join(kFloodForms, ", ")));
    }
  }
  if (fault.kind == Fault::kRollback) {
    fault.snapshot_at = table.seconds("snapshot_at_s");
    if (fault.snapshot_at > fault.during.from) table.reject("snapshot_at_s", "is after at_s");
  }
  return fault;
}

Source read_source(Table& table, const Scenario& scenario) {
  const NodeId node(table.get<uint32_t>("source"));
  if (std::ranges::count(scenario.controllers, node) == 0) {
    table.reject("source", "must be a controller");
  }
  return Source(node.value);
}

QuietSource read_quiet_source(Table table, const Scenario& scenario) {
  if (scenario.controllers.size() == 1) table.reject("source", "is the only controller");
  return {read_source(table, scenario), table.number("per_s", 0, 1e6),
          uint32_t(table.number("bytes", 0, 2 * KiB))};
}

Burst read_burst(Table table, const Scenario& scenario, double mean_kb) {
  const Burst burst{read_source(table, scenario), table.number("factor", 1, 100, 3),
                    table.seconds("at_s", 0),     table.seconds("every_s"),
                    table.seconds("for_s"),       table.number("mean_kb", 2, 64, mean_kb)};
  if (burst.every <= burst.length) table.reject("every_s", "must be more than for_s");
  return burst;
}

TableTraffic read_table_traffic(Table table) {
  TableTraffic tables{table.number("percent", 0, 100), uint32_t(table.number("keys", 1, 1e6))};
  tables.hot_keys = table.number("hot_keys", 0, tables.keys - 1, 0);
  if (tables.hot_keys > 0) tables.hot_percent = table.number("hot_percent", 0, 100);
  return tables;
}

std::vector<double> read_steps(Table& table) {
  std::vector<double> steps;
  for (const toml::node& item : table.list("steps")) {
    steps.push_back(item.value_or(-1.0));
    if (!(steps.back() >= 0 && steps.back() <= 100)) table.reject("steps", "must hold 0 to 100");
  }
  return steps;
}

void read_traffic(Table table, const Overrides& overrides, Scenario& scenario) {
  TrafficModel model;
  model.per_s = table.number("per_s", 0, 1e6) * overrides.rate_scale;
  model.duration = table.seconds("duration_s");
  if (overrides.duration_s) model.duration = from_seconds(*overrides.duration_s);
  model.mean_kb = overrides.mean_kb.value_or(table.number("mean_kb", 2, 64, 10));
  model.seed = overrides.seed.value_or(table.get<int64_t>("seed", 1));
  if (const toml::node* burst = table.find("burst")) {
    model.burst = read_burst(Table(*burst, "[traffic.burst]"), scenario, model.mean_kb);
    scenario.bursting = model.burst->source;
    scenario.burst = model.burst;
  }
  if (const toml::node* quiet = table.find("quiet")) {
    model.quiet = read_quiet_source(Table(*quiet, "[traffic.quiet]"), scenario);
  }
  if (const toml::node* state = table.find("state")) {
    scenario.tables = model.tables = read_table_traffic(Table(*state, "[traffic.state]"));
    scenario.has_state = !overrides.as_orders;
  }
  if (table.find("steps")) model.steps = read_steps(table);
  scenario.messages = generate_traffic(model, scenario.controllers);
  scenario.duration = model.duration;
}

void read_trace(const Path& file, const Overrides& overrides, Scenario& scenario) {
  if (overrides.mean_kb || overrides.seed) {
    throw Invalid{"--mean-kb and --seed need a [traffic] table, and this scenario has a trace"};
  }
  std::vector<Planned>& messages = scenario.messages;
  messages = or_invalid(parse_trace(or_invalid(read_file(file), "trace"), scenario.controllers),
                        file.string());
  for (Planned& message : messages) {
    message.due = RunTime(std::llround(message.due.count() / overrides.rate_scale));
  }
  scenario.duration = messages.empty() ? 0s : messages.back().due;
  if (overrides.duration_s) scenario.duration = from_seconds(*overrides.duration_s);
  std::erase_if(messages, [&](const Planned& message) { return message.due > scenario.duration; });
}

void read_payloads(Table& table, Scenario& scenario) {
  const auto payloads = table.get<std::string>("payloads", "random");
  if (payloads == "random") return;
  if (payloads != "real-orders") table.reject("payloads", R"(must be "random" or "real-orders")");
  for (Planned& message : scenario.messages) message.is_real_order = true;
}

ReaderPlan read_readers(Table table, const Scenario& scenario) {
  if (!scenario.tables) throw Invalid{"[readers] needs a [traffic.state] table"};
  return {uint32_t(table.number("get_one_in", 1, 1e6, 0)), table.number("gets_per_s", 0.1, 1e4, 5),
          uint32_t(table.number("apply_one_in", 1, 1e6, 0)),
          table.number("applies_per_s", 1, 1e3, 10)};
}

void read_log(Table table, LogLimits& log) {
  log.segment_bytes = MiB * table.number("segment_mib", 1, 1024, 0);
  log.retain_bytes = MiB * table.number("retain_mib", 0, 1e7, log.retain_bytes / MiB);
  log.retain_age = std::chrono::ceil<std::chrono::seconds>(table.seconds("retain_s", 0));
}

void read_rate(Table table, Scenario& scenario) {
  SourceRate rate;
  rate.bytes_per_s = table.number("max_bytes_per_s", SourceRate::kMinBytesPerS,
                                  SourceRate::kUnlimited, rate.bytes_per_s);
  rate.entries_per_s = table.number("max_entries_per_s", SourceRate::kMinEntriesPerS,
                                    SourceRate::kUnlimited, rate.entries_per_s);
  const std::vector<NodeId> nodes = table.nodes("nodes", scenario.shape);
  require_controllers(table, nodes, scenario);
  for (NodeId node : nodes) scenario.rates[node] = rate;
}

void read_rates(Table& table, Scenario& scenario) {
  // A flood at the daemon's default rate would fill the disk that the lab's logs share.
  constexpr SourceRate kHalfThePeak{.bytes_per_s = 15'000'000, .entries_per_s = 1500};
  for (NodeId node : scenario.controllers) {
    if (scenario.strikes(node, &Fault::floods)) scenario.rates[node] = kHalfThePeak;
  }
  if (!table.find("rate")) return;
  for (const toml::node& rate : table.list("rate")) read_rate(Table(rate, "[[rate]]"), scenario);
}

void read_disk(Table& table, const Overrides& overrides, Scenario& scenario) {
  const double mib = table.number("disk_mib", kLeastDiskMib, kMostDiskMib, 0);
  scenario.disk_bytes = MiB * overrides.disk_mib.value_or(mib);
  for (const Fault& fault : scenario.faults) {
    if (scenario.disk_bytes != 0 && (fault.kind == Fault::kWipe || fault.kind == Fault::kRollback))
      table.reject("disk_mib", fmt::format("cannot stand beside a {} fault", fault.name()));
  }
}

// It errs towards yes: each entry counts with its most padding, and a log with half of its limit.
bool may_trim_logs(const Scenario& scenario) {
  if (scenario.log.retain_age != 0s || scenario.disk_bytes != 0) return true;
  double bytes = scenario.payload_bytes() + scenario.messages.size() * kMostEntryPaddingBytes;
  for (const auto& [node, rate] : scenario.rates) {
    if (!scenario.strikes(node, &Fault::floods)) continue;
    bytes += (rate.bytes_per_s + double(kMostEntryPaddingBytes) * rate.full_entries_per_s()) *
             to_seconds(scenario.last_event());
  }
  return scenario.log.retain_bytes != 0 && 2 * bytes > scenario.log.retain_bytes;
}

Scenario read_scenario(Table table, const Path& folder, const Overrides& overrides) {
  Scenario scenario;
  if (table.find("pace_us")) scenario.pace = RunTime(int64_t(table.number("pace_us", 0, 1e5)));
  scenario.prefer_pull = overrides.prefer_pull;
  if (overrides.pace_us) scenario.pace = std::chrono::microseconds(*overrides.pace_us);
  scenario.shape = or_invalid(Shape::parse(table.get<std::string>("shape")), "shape");
  scenario.controllers = table.nodes("controllers", scenario.shape);

  const std::string expect = table.get<std::string>("expect", "all-delivered");
  scenario.safe_only = expect == "safe-only";
  if (!scenario.safe_only && expect != "all-delivered") {
    table.reject("expect", R"(must be "all-delivered" or "safe-only")");
  }
  scenario.longest_drain = from_seconds(table.number("drain_s", 0, 600, 60));
  scenario.compares_deliveries = table.get<bool>("compare_deliveries", false);
  scenario.watches_readiness = table.get<bool>("watch_readiness", false);
  scenario.allows_skips = table.get<bool>("allow_skips", false);
  scenario.early_answers = table.get<bool>("early_answers", false) || overrides.early_answers;
  scenario.abandons_backlog = table.get<bool>("abandon_backlog", false);
  if (scenario.abandons_backlog) {
    scenario.abandons_after = table.seconds("abandon_after_s", to_seconds(kLongestRun));
  }

  const toml::node* traffic = table.find("traffic");
  if (!traffic == !table.find("trace")) throw Invalid{"give either `trace` or a [traffic] table"};
  if (traffic) {
    read_traffic(Table(*traffic, "[traffic]"), overrides, scenario);
  } else {
    read_trace(folder / table.get<std::string>("trace"), overrides, scenario);
  }
  read_payloads(table, scenario);
  if (const toml::node* readers = table.find("readers"))
    scenario.readers = read_readers(Table(*readers, "[readers]"), scenario);
  if (overrides.without_readers) scenario.readers = {};
  if (const toml::node* log = table.find("log")) read_log(Table(*log, "[log]"), scenario.log);
  if (overrides.retain_mib) scenario.log.retain_bytes = MiB * *overrides.retain_mib;
  if (const toml::node* faults = table.find("fault")) {
    if (!faults->is_array()) table.reject("fault", "must be written [[fault]]");
    for (const toml::node& fault : *faults->as_array()) {
      const std::string name = fmt::format("fault {}", scenario.faults.size() + 1);
      scenario.faults.push_back(read_fault(Table(fault, name), scenario));
    }
  }
  reject_nested_caps(scenario);
  read_rates(table, scenario);
  scenario.site_bytes_per_s = table.number("site_bytes_per_s", SourceRate::kMinBytesPerS,
                                           SourceRate::kUnlimited, scenario.site_bytes_per_s);
  if (overrides.without_faults) scenario.faults.clear();
  read_disk(table, overrides, scenario);
  scenario.may_trim_logs = may_trim_logs(scenario);
  if (scenario.last_event() > kLongestRun) throw Invalid{"a run may last an hour at most"};
  return scenario;
}

}  // namespace

Result<Scenario> parse_scenario(std::string_view text, const Path& folder,
                                const Overrides& overrides) {
  const toml::parse_result file = toml::parse(text);
  if (!file)
    return fail("line {}: {}", file.error().source().begin.line, file.error().description());
  try {
    return read_scenario(Table(file.table(), "the scenario"), folder, overrides);
  } catch (const Invalid& invalid) {
    return tl::unexpected(invalid.reason);
  }
}

Result<Scenario> load_scenario(const Path& file, const Overrides& overrides) {
  const Result<std::string> text = read_file(file);
  TRY(text);
  Result<Scenario> scenario = parse_scenario(*text, file.parent_path(), overrides);
  if (!scenario) return fail("{}: {}", file.string(), scenario.error());
  return scenario;
}

}  // namespace toruscast::lab
