#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/output.h"
#include "toruscast/client.h"

namespace toruscast::cli {
namespace {

using Json = nlohmann::json;

std::string text(const Json& object, const char* name) {
  const Json& value = object.at(name);
  return value.is_string() ? printable(value.get<std::string>()) : value.dump();
}

std::string mebibytes(const Json& object, const char* name) {
  return fmt::format("{:.1f} MiB", object.at(name).get<double>() / MiB);
}

void print_summary(const Json& node) {
  const std::string reason = text(node, "reason");
  fmt::print("node {} of {} ({}, epoch {}){}: {}{}{}\n", text(node, "node"), text(node, "cluster"),
             text(node, "shape"), text(node, "epoch"),
             node.at("controller") == true ? ", a controller" : "", text(node, "state"),
             reason.empty() ? "" : ": ", reason);
  fmt::print("{} trees, majority {}, fault budget {} with {} left here\n", text(node, "trees"),
             text(node, "majority"), text(node, "fault_budget"), text(node, "budget_left"));
  fmt::print("log {}, tallies {}\n", mebibytes(node.at("log"), "disk_bytes"),
             mebibytes(node, "tally_bytes"));
  for (const Json& finding : node.at("log").at("findings")) {
    fmt::print("  at start: {}\n", printable(finding.get<std::string>()));
  }
}

void print_links(const Json& links) {
  constexpr std::string_view kRow = "{:<5} {:>9} {:>12} {:>12} {:>9} {:>10}  {}\n";
  fmt::print("\n");
  fmt::print(kRow, "link", "neighbour", "received", "copies", "outvoted", "bad frames", "state");
  for (const Json& link : links) {
    fmt::print(kRow, text(link, "port"), text(link, "neighbour"), mebibytes(link, "bytes_received"),
               text(link, "copies"), text(link, "bad_copies"), text(link, "bad_frames"),
               link.at("up") == true ? "up" : "down: " + text(link, "problem"));
  }
}

void print_undecided(const Json& undecided) {
  fmt::print("  seq {} undecided for {} ms: {}\n", text(undecided, "seq"),
             text(undecided, "age_ms"), text(undecided, "reason"));
  for (const Json& tree : undecided.at("trees")) {
    fmt::print("    tree {} by {} said {}\n", text(tree, "tree"), text(tree, "port"),
               tree.at("said").is_null() ? "nothing" : text(tree, "said").substr(0, 12));
  }
}

void print_sources(const Json& sources) {
  constexpr std::string_view kRow = "{:<6} {:>12} {:>10} {:>6}  {}\n";
  constexpr int kWorthTellingMs = 500;  // under load, something is always undecided for a moment
  fmt::print("\n");
  fmt::print(kRow, "source", "delivered", "undecided", "lag", "state");
  for (const Json& source : sources) {
    fmt::print(kRow, text(source, "source"), text(source, "delivered"), text(source, "undecided"),
               text(source, "lag_entries"), text(source, "state"));
    if (source.at("alarm") != "") fmt::print("  ALARM: {}\n", text(source, "alarm"));
    const Json& undecided = source.at("waiting_for");
    if (!undecided.is_null() && undecided.at("age_ms") >= kWorthTellingMs)
      print_undecided(undecided);
  }
}

}  // namespace

Result<> status(const StatusOptions& options) {
  const std::string json = client::status(options.socket);
  if (options.json) {
    print_line(json);
    return {};
  }
  const Json node = Json::parse(json);
  print_summary(node);
  print_links(node.at("links"));
  print_sources(node.at("sources"));
  return {};
}

}  // namespace toruscast::cli
