#include "cli/commands.h"
#include "cli/survey.h"
#include "command/output.h"

namespace toruscast::cli {
namespace {

using rollcall::Condition;
using rollcall::Findings;

constexpr size_t kColumns = 100;
constexpr std::string_view kMarks = ".?l!sXL";  // by Condition
constexpr std::string_view kLegend =
    ". well  C this controller  l lagging  ! stuck  s silent  X dead  ? suspect  L lying\n"
    "after a node, its + cable is down along x (-), y (|), z or w (/), or several (*); or is "
    "suspect (~) or corrupts (%)";

// Planes of x by y, side by side. A node takes two columns: itself, and its + cables.
class Drawing {
 public:
  Drawing(const NodeStatus& node, const Findings& findings) : shape_(node.shape) {
    for (const Condition condition : findings.conditions) {
      cells_.push_back({kMarks[static_cast<size_t>(condition)], ' '});
    }
    if (cells_[node.self.value][0] == '.') cells_[node.self.value][0] = 'C';
    for (const auto& [nodes, accuser, accused] : findings.blame.suspicions) {
      if (nodes.size() > 1) cells_[plus_end(accuser, accused).first.value][1] = '~';
    }
    for (const auto& [a, b] : findings.corrupting_cables)
      cells_[plus_end(a, b).first.value][1] = '%';
    for (const auto& [a, b] : findings.cables_down) {
      const auto [end, axis] = plus_end(a, b);
      char& mark = cells_[end.value][1];
      mark = mark == ' ' ? "-|//"[axis] : '*';
    }
  }

  void print() const {
    const uint32_t planes = shape_.side(2) * shape_.side(3);
    const size_t width = std::max<size_t>(2 * shape_.side(0), 10) + 2;
    const uint32_t abreast = std::max<size_t>(1, kColumns / width);
    for (uint32_t first = 0; first < planes; first += abreast) {
      std::vector<std::string> lines(shape_.side(1) + 1);
      for (uint32_t plane = first; plane < std::min(planes, first + abreast); ++plane) {
        for (std::string& line : lines) line.resize((plane - first) * width, ' ');
        draw_plane(plane, lines);
      }
      for (const std::string& line : lines) {
        print_line(line.substr(0, line.find_last_not_of(' ') + 1));
      }
      print_line("");
    }
  }

 private:
  void draw_plane(uint32_t plane, std::vector<std::string>& lines) const {
    const uint32_t z = plane % shape_.side(2);
    const uint32_t w = plane / shape_.side(2);
    lines[0] += shape_.axes() == 4 ? fmt::format("z={} w={}", z, w) : fmt::format("z={}", z);
    for (uint32_t y = 0; y < shape_.side(1); ++y) {
      for (uint32_t x = 0; x < shape_.side(0); ++x) {
        lines[y + 1] += cells_[shape_.node_at({x, y, z, w}).value];
      }
    }
  }

  // Of the cable between two neighbours, the end on a + port, and its axis.
  std::pair<NodeId, uint8_t> plus_end(NodeId a, NodeId b) const {
    const Direction direction = shape_.direction(*shape_.port_to(a, b));
    return {direction.sign > 0 ? a : b, direction.axis};
  }

  const Shape& shape_;
  std::vector<std::string> cells_;  // by node
};

Json to_json(const Findings& findings) {
  Json suspects = Json::array();
  for (const auto& [nodes, accuser, accused] : findings.open_suspicions()) {
    suspects.push_back({{"one_of", ids(nodes)}, {"cable", ids({accused, accuser})}});
  }
  Json cables = Json::array();
  for (const auto& [a, b] : findings.cables_down) cables.push_back(ids({a, b}));
  Json corrupting = Json::array();
  for (const auto& [a, b] : findings.corrupting_cables) corrupting.push_back(ids({a, b}));
  const auto that_are = [&](Condition condition) {
    return ids(findings.nodes_that_are(condition));
  };
  return {{"nodes", findings.conditions.size()},
          {"lagging", that_are(Condition::kLagging)},
          {"stuck", that_are(Condition::kStuck)},
          {"silent", that_are(Condition::kSilent)},
          {"dead", that_are(Condition::kDead)},
          {"lying", that_are(Condition::kLiar)},
          {"suspects", suspects},
          {"beyond_budget", findings.blame.beyond_budget},
          {"alarms", ids(findings.alarms)},
          {"stalled_streams", ids(findings.stalled_streams)},
          {"lacking_state", ids(findings.lacking_state)},
          {"failing_apply", ids(findings.failing_apply)},
          {"halted_apply", ids(findings.halted_apply)},
          {"other_manifest", ids(findings.other_manifest)},
          {"other_release", ids(findings.other_release)},
          {"highest_level", findings.highest_level.value},
          {"cables_down", cables},
          {"corrupting_cables", corrupting}};
}

}  // namespace

Result<> torus(const TorusOptions& options) {
  const NodeStatus node(options.socket);
  const Findings findings = survey(options.socket, node, options.timeout_s);
  if (options.json) {
    print_line(to_json(findings).dump());
    return {};
  }
  fmt::print("{} ({}), seen from {}: {} of {} nodes are well; x runs across, y down\n\n",
             text(node.json, "cluster"), node.shape.to_string(), node.hosts.name(node.self),
             findings.nodes_that_are(Condition::kHealthy).size(), node.shape.nodes());
  Drawing(node, findings).print();
  const std::vector<std::string> phrases = describe(findings, node.hosts);
  if (!phrases.empty()) fmt::print("{}\n\n{}\n", kLegend, fmt::join(phrases, "\n"));
  if (const Json& level = node.json.at("manifest").at("level");
      level < findings.highest_level.value) {
    fmt::print("the cluster is at level {}, and every node that answers supports level {}\n",
               level.dump(), findings.highest_level);
  }
  return {};
}

}  // namespace toruscast::cli
