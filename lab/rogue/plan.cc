#include "lab/rogue/plan.h"

#include <nlohmann/json.hpp>

#include <fstream>

namespace toruscast::lab {
namespace {

using nlohmann::json;

Result<StolenKeys> load_keys(const json& files) {
  StolenKeys keys;
  for (const auto& [source, file] : files.items()) {
    std::string line;
    if (std::ifstream in(file.get<std::string>()); !std::getline(in, line)) {
      return fail("cannot read the signing key {}", file.dump());
    }
    auto signer = parse_signer(line);
    TRY(signer);
    keys[Source(static_cast<uint32_t>(std::stoul(source)))] = *signer;
  }
  return keys;
}

Result<Act> parse_act(const json& text, Time unix_epoch) {
  static const std::map<std::string, Act::Kind> kKinds = {
      {"lie", Act::kLie},
      {"spray", Act::kSpray},
      {"mute", Act::kMute},
      {"false-statements", Act::kFalseStatements},
      {"equivocate", Act::kEquivocate},
      {"poison", Act::kPoison},
      {"plant", Act::kPlant},
      {"jam", Act::kJam},
      {"disguise", Act::kDisguise},
      {"missign", Act::kMissign},
      {"ask-spares", Act::kAskSpares},
      {"late-shards", Act::kLateShards},
      {"bad-runs", Act::kBadRuns},
      {"claim-slow", Act::kClaimSlow},
      {"slow-disk", Act::kSlowDisk},
      {"frame-flood", Act::kFrameFlood}};
  const auto kind = kKinds.find(text.at("kind"));
  if (kind == kKinds.end()) return fail("{} is no kind of act", text.at("kind").dump());

  const auto given = [&](const char* name) { return text.contains(name) && !text[name].is_null(); };
  const auto time = [&](const char* name) {
    return unix_epoch + std::chrono::nanoseconds(text[name].get<int64_t>());
  };
  Act act{.kind = kind->second};
  if (given("from_unix_ns")) act.from = time("from_unix_ns");
  if (given("until_unix_ns")) act.until = time("until_unix_ns");
  if (given("form")) act.form = text["form"];
  if (given("gang")) act.gang = text["gang"];
  if (given("per_s")) act.per_s = text["per_s"];
  if (given("percent")) act.percent = text["percent"];
  if (given("ahead")) act.ahead = text["ahead"];
  if (given("delay_us")) act.delay = 1us * text["delay_us"].get<int64_t>();
  if (given("into_spares")) act.into_spares = text["into_spares"];
  for (const uint8_t port : text.value("favoured", std::vector<uint8_t>())) {
    act.favoured.emplace_back(port);
  }
  if (given("stolen_keys")) {
    auto keys = load_keys(text["stolen_keys"]);
    TRY(keys);
    act.stolen_keys = std::move(*keys);
    // An RSA signature takes a third of a millisecond. A sprayer that signed all of its 3,000
    // entries a second would have no time left to spray.
    act.signs_one_in = 1 + act.per_s / 10'000;
  }
  return act;
}

}  // namespace

Result<Plan> load_plan(const std::filesystem::path& file, Time now, WallTime wall_now) {
  std::ifstream in(file);
  if (!in) return fail("cannot read the plan {}", file.string());
  try {
    const json text = json::parse(in);
    Plan plan;
    for (const json& item : text.at("acts")) {
      auto act = parse_act(item, now - wall_now.time_since_epoch());
      TRY(act);
      plan.push_back(std::move(*act));
    }
    return plan;
  } catch (const std::exception& error) {
    return fail("{} is not a plan: {}", file.string(), error.what());
  }
}

}  // namespace toruscast::lab
