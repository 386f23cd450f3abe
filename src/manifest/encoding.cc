#include "manifest/encoding.h"

#include "manifest/tagged_fields.h"
#include "wire/key_text.h"

namespace toruscast {

// A tag is never given a second meaning within its record.

static void tagged_fields(auto& io, Topology& topology) {
  io(1, topology.epoch);
  io(2, topology.shape);
  io(3, topology.fault_budget);
}

static void tagged_fields(auto& io, ApprovalPolicy& policy) {
  io(1, policy.topic);
  io(2, policy.approvers);
  io(3, policy.needed);
}

static void tagged_fields(auto& io, SitePolicy& site) {
  io(1, site.hosts);
  io(2, site.level);
  io(3, site.site_keys);
  io(4, site.signatures_needed);
  io(5, site.site_bytes_per_s);
  io(6, site.max_state_keys);
  io(7, site.max_state_value_bytes);
  io(8, site.approvals);
}

static void tagged_fields(auto& io, ControllerPolicy& policy) {
  io(1, policy.source);
  io(2, policy.node);
  io(3, policy.topics);
  io(4, policy.state_topics);
  io(5, policy.rate.bytes_per_s);
  io(6, policy.rate.entries_per_s);
  io(7, policy.rate.guaranteed_bytes_per_s);
  io(8, policy.weight);
  io(9, policy.signing_key);
  io(10, policy.resume_after);
  io(11, policy.earlier_epoch_end);
  io(12, policy.cancelled_end);
  io(13, policy.standby_topics);
}

static void tagged_fields(auto& io, EntryId& id) {
  io(1, id.index);
  io(2, id.digest);
}

static void tagged_fields(auto& io, GenerationFence& fence) {
  io(1, fence.last);
  io(2, fence.good_state_until);
  io(3, fence.unused_seqs);
  io(4, fence.epoch);
}

static void tagged_fields(auto& io, PreManifestRules::SigningKey& key) {
  io(1, key.public_key);
  io(2, key.generation);
  io(3, key.last_seq);
}

static void tagged_fields(auto& io, PreManifestRules::RetiredTopic& retired) {
  io(1, retired.topic);
  io(2, retired.last_seq);
}

static void tagged_fields(auto& io, PreManifestRules& rules) {
  io(1, rules.signing_keys);
  io(2, rules.node_keys);
  io(3, rules.retired_topics);
}

static void tagged_fields(auto& io, ControllerRecord& record) {
  io(1, record.policy);
  io(2, record.state);
  io(3, record.fences);
  io(4, record.revoked_keys);
  io(5, record.pre_manifest);
}

static void tagged_fields(auto& io, Revocation& revocation) {
  io(1, revocation.source);
  io(2, revocation.good_state_until);
  io(3, revocation.unused_seqs);
}

static void tagged_fields(auto& io, GoodState& good) {
  io(1, good.source);
  io(2, good.receipt);
}

static void tagged_fields(auto& io, SiteSignature& signature) {
  io(1, signature.site_key);
  io(2, signature.signature);
}

static void findings_field(TaggedWriter& out, uint8_t tag, const std::vector<StreamEnd>& ends) {
  if (std::ranges::none_of(ends, &StreamEnd::has_findings)) return;
  std::vector<StateFindings> findings(ends.size());
  std::ranges::transform(ends, findings.begin(), &StreamEnd::findings);
  out(tag, findings);
}

// A list of another length does not encode to the same bytes again, and so is refused.
static void findings_field(TaggedReader& in, uint8_t tag, std::vector<StreamEnd>& ends) {
  std::vector<StateFindings> findings;
  in(tag, findings);
  findings.resize(ends.size());
  for (size_t i = 0; i < ends.size(); ++i) ends[i].findings = std::move(findings[i]);
}

static void fingerprints_field(TaggedWriter& out, uint8_t tag, const std::vector<StreamEnd>& ends) {
  if (std::ranges::none_of(ends, &StateFindings::has_true_fingerprint, &StreamEnd::findings))
    return;
  std::vector<Digest> fingerprints(ends.size());
  for (size_t i = 0; i < ends.size(); ++i) fingerprints[i] = ends[i].findings.true_fingerprint;
  out(tag, fingerprints);
}

static void fingerprints_field(TaggedReader& in, uint8_t tag, std::vector<StreamEnd>& ends) {
  std::vector<Digest> fingerprints;
  in(tag, fingerprints);
  fingerprints.resize(ends.size());
  for (size_t i = 0; i < ends.size(); ++i) ends[i].findings.true_fingerprint = fingerprints[i];
}

static void tagged_fields(auto& io, ManifestChange& change) {
  io(1, change.cluster);
  io(2, change.version);
  io(3, change.parent);
  io(4, change.topology);
  io(5, change.site);
  io(6, change.node_keys);
  io(7, change.controllers);
  io(8, change.removed);
  io(9, change.revoked);
  io(10, change.good_state);
  io(11, change.signatures);
  io(12, change.fence_round);
  io(13, change.ends);
  io(14, change.root_of_removed);
  findings_field(io, 15, change.ends);
  fingerprints_field(io, 16, change.ends);
}

namespace {

// A Manifest without its shared parts.
struct FlatManifest {
  std::string cluster;
  Topology topology;
  SitePolicy site;
  std::vector<NodeKeyBytes> node_keys;
  std::vector<ControllerRecord> controllers;
};

void tagged_fields(auto& io, FlatManifest& manifest) {
  io(1, manifest.cluster);
  io(2, manifest.topology);
  io(3, manifest.site);
  io(4, manifest.node_keys);
  io(5, manifest.controllers);
}

constexpr std::string_view kChangeLabel = "toruscast-change";
constexpr std::string_view kHistoryLabel = "toruscast-manifest";

}  // namespace

std::string to_text_block(std::string_view label, Bytes bytes) {
  constexpr size_t kLineLength = 76;
  Writer{bytes}(sha256(bytes));
  const std::string one_line = key_to_text(label, bytes);
  std::string text = one_line.substr(0, label.size() + 1) + '\n';
  for (size_t at = label.size() + 1; at < one_line.size(); at += kLineLength) {
    text.append(one_line, at, kLineLength) += '\n';
  }
  return text;
}

Result<Bytes> from_text_block(std::string_view label, std::string_view text) {
  const size_t start = text.find(std::string(label) + ':');
  if (start == text.npos) return fail("it has no line \"{}:\"", label);
  std::string one_line(text.substr(start, text.find("toruscast-", start + 1) - start));
  std::erase(one_line, '\t');
  std::optional<Bytes> bytes = key_from_text(label, one_line);
  if (bytes && bytes->size() >= sizeof(Digest)) {
    const ByteSpan content = ByteSpan(*bytes).first(bytes->size() - sizeof(Digest));
    if (same_bytes(sha256(content), ByteSpan(*bytes).last(sizeof(Digest)))) {
      bytes->resize(content.size());
      return *std::move(bytes);
    }
  }
  return fail("it is damaged or cut short; copy it again");
}

Bytes encode_manifest(const Manifest& first) {
  FlatManifest flat{first.cluster, first.topology, first.site, {}, {}};
  for (NodeId node; node.value < first.node_keys.size(); ++node) {
    flat.node_keys.push_back(first.node_keys[node]);
  }
  for (const auto& record : first.controllers) flat.controllers.push_back(*record);
  return TaggedWriter::encode(flat);
}

Result<ManifestPtr> decode_manifest(ByteSpan bytes) {
  std::optional<FlatManifest> flat = TaggedReader::decode<FlatManifest>(bytes);
  const auto is_unknown = [](const auto& each) { return each.state > ControllerState::kRevoked; };
  if (!flat || std::ranges::any_of(flat->controllers, is_unknown)) {
    return fail("the manifest is malformed, or needs a newer release");
  }
  Manifest draft{.cluster = std::move(flat->cluster),
                 .topology = flat->topology,
                 .site = std::move(flat->site),
                 .node_keys = NodeKeys(flat->node_keys.size())};
  for (NodeId node; node.value < flat->node_keys.size(); ++node) {
    draft.node_keys.set(node, flat->node_keys[node.value]);
  }
  for (ControllerRecord& record : flat->controllers) {
    draft.controllers.push_back(std::make_shared<const ControllerRecord>(std::move(record)));
  }
  return first_manifest(std::move(draft)).and_then([&](ManifestPtr first) -> Result<ManifestPtr> {
    if (first->digest != sha256(bytes)) return fail("the manifest's controllers are out of order");
    return first;
  });
}

Bytes encode_change(const ManifestChange& change) { return TaggedWriter::encode(change); }

Result<ManifestChange> decode_change(ByteSpan bytes) {
  if (auto change = TaggedReader::decode<ManifestChange>(bytes)) return *std::move(change);
  return fail("the change is malformed, or needs a newer release");
}

std::string change_to_text(const ManifestChange& change) {
  return to_text_block(kChangeLabel, encode_change(change));
}

Result<ManifestChange> change_from_text(std::string_view text) {
  return from_text_block(kChangeLabel, text).and_then(decode_change);
}

std::string history_to_text(const ManifestHistory& history) {
  Bytes bytes;
  Writer out(bytes);
  out(ByteSpan(encode_manifest(*history.first())));
  for (ManifestVersion version = kFirstManifest + 1; version <= history.version(); ++version) {
    out(ByteSpan(encode_change(*history.change_to(version))));
  }
  return to_text_block(kHistoryLabel, std::move(bytes));
}

Result<ManifestHistory> history_from_text(std::string_view text) {
  const Result<Bytes> bytes = from_text_block(kHistoryLabel, text);
  TRY(bytes);
  Reader in(*bytes);
  ByteSpan part;
  in(part);
  const Result<ManifestPtr> first = decode_manifest(part);
  TRY(first);
  ManifestHistory history(*first);
  while (!in.rest().empty()) {
    in(part);
    Result<ManifestChange> change = decode_change(part);
    TRY(change);
    TRY(history.append(*std::move(change)));
  }
  return history;
}

}  // namespace toruscast
