// A small site, for the tests and the fuzzer of the manifest.
#pragma once

#include "manifest/encoding.h"

namespace toruscast::example {

inline NodeKeyBytes secret(std::string_view name) { return sha256(as_bytes(name)); }
inline NodeKeyBytes key(std::string_view name) { return node_public_key(secret(name)); }
inline std::string signing_key(std::string_view name) { return node_key_text(key(name)); }

// Two of the site keys "a", "b" and "c" must sign. Its controllers are nodes 0 and 5.
inline Manifest draft() {
  Manifest manifest{.cluster = "halvard",
                    .topology = {.shape = *Shape::parse("4x4x5"), .fault_budget = 2},
                    .site = {.site_keys = {key("a"), key("b"), key("c")}, .signatures_needed = 2},
                    .node_keys = NodeKeys(80)};
  for (NodeId node; node.value < 80; ++node) {
    manifest.node_keys.set(node, secret(fmt::format("node {}", node)));
  }
  for (const uint32_t node : {5, 0}) {
    manifest.put({.policy = {.source = Source(node),
                             .node = NodeId(node),
                             .topics = {"launch", "routes"},
                             .state_topics = {"routes"},
                             .signing_key = signing_key(fmt::format("signing {}", node))}});
  }
  return manifest;
}

inline void edit(Manifest& manifest, uint32_t source, auto how) {
  ControllerRecord record = *manifest.controller(Source(source));
  how(record);
  manifest.put(record);
}

inline ManifestChange signed_by(ManifestChange change, std::string_view letters = "ab") {
  for (const char letter : letters) sign_change(change, secret({&letter, 1}));
  return change;
}

}  // namespace toruscast::example
