#include "lab/fleet/key_file.h"

#include <nlohmann/json.hpp>

#include "config/files.h"

namespace toruscast::lab {

Result<> save_keys(const ClusterKeys& keys, const Path& file) {
  nlohmann::json json;
  for (const NodeKeyPair& key : keys.nodes)
    json["nodes"].push_back({key.secret_key, key.public_key});
  for (const auto& [node, key] : keys.controllers) {
    json["controllers"].push_back({node.value, key.secret_key, key.public_key});
  }
  json["site"] = {keys.site.secret_key, keys.site.public_key};
  return write_small_file(file, json.dump() + "\n", 0600);
}

Result<ClusterKeys> load_keys(const Path& file, const Layout& layout) {
  const Result<std::string> text = read_file(file);
  TRY(text);
  ClusterKeys keys;
  try {
    const auto json = nlohmann::json::parse(*text);
    for (const auto& key : json.at("nodes")) keys.nodes.push_back({key.at(0), key.at(1)});
    for (const auto& key : json.at("controllers")) {
      keys.controllers[NodeId(key.at(0).get<uint32_t>())] = {key.at(1), key.at(2)};
    }
    keys.site = {json.at("site").at(0), json.at("site").at(1)};
  } catch (const nlohmann::json::exception& error) {
    return fail("{} is not from `toruscast-lab keys`: {}", file.string(), error.what());
  }
  const auto has_key = [&](NodeId node) { return keys.controllers.contains(node); };
  if (keys.nodes.size() != layout.shape.nodes() ||
      keys.controllers.size() != layout.controllers.size() ||
      !std::ranges::all_of(layout.controllers, has_key)) {
    return fail("{} is for another shape or other controllers; make keys for this scenario",
                file.string());
  }
  return keys;
}

}  // namespace toruscast::lab
