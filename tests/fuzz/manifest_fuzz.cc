// Manifests and their changes. What decodes has one encoding, a spoilt change never keeps its
// signatures, and whatever the site keys may sign leaves a manifest that is valid.
#include "tests/fuzz/choices.h"
#include "tests/manifest/example.h"

using namespace toruscast;

static ManifestChange change_of_everything(const Manifest& first) {
  Manifest wanted = example::draft();
  wanted.site.max_state_keys = 9;
  wanted.node_keys.set(NodeId(0), example::key("clean node"));
  wanted.controllers.pop_back();
  example::edit(wanted, 0,
                [](auto& record) { record.policy.signing_key = example::signing_key("clean"); });
  return example::signed_by(diff(first, wanted, {{Source(0), Seq(3)}}));
}

static void try_change(const Manifest& parent, ByteSpan bytes, const ManifestChange& original) {
  const Result<ManifestChange> change = decode_change(bytes);
  if (!change) return;
  INVARIANT(same_bytes(encode_change(*change), bytes));
  describe_change(std::array{std::make_shared<const Manifest>(parent)}, *change);
  if (const Result<ManifestPtr> next = preview_change(parent, *change)) {
    INVARIANT(diff(**next, **next).changes_nothing());
  }
  if (apply_change(parent, *change) && check_pushable(*change)) {
    INVARIANT(change->id() == original.id());
  }
}

FUZZ(input) {
  static const ManifestPtr first = *first_manifest(example::draft());
  static const ManifestChange change = change_of_everything(*first);
  static const ManifestPtr second = *apply_change(*first, change);
  static const ManifestChange step = fence_step_after(*second, {{Source(0), {Index(4)}, true}});

  (void)history_from_text(as_text(input));
  (void)change_from_text(as_text(input));
  try_change(*first, input, change);
  fuzz::Choices choose(input);
  const auto spoilt = [&](const Bytes& bytes) {
    Bytes near = choose.near(bytes);
    choose.scribble(near);
    return near;
  };
  try_change(*first, spoilt(encode_change(change)), change);
  try_change(*second, spoilt(encode_change(step)), step);
  const Bytes bytes = spoilt(encode_manifest(*first));
  if (const Result<ManifestPtr> manifest = decode_manifest(bytes)) {
    INVARIANT(encode_manifest(**manifest) == bytes);
  }
}
