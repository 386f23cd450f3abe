#include "wire/stamp.h"

#include <optional>

#include "base/limits.h"
#include "wire/codec.h"

namespace toruscast::state {
namespace {

constexpr size_t kItemBytes = 4 + 8;  // beside its name
// The numbers of the items with an empty name, which begin the later lists.
constexpr uint64_t kDroppedFollow = 0;
// The list numbered 1 is from before the manifest, and is passed over.
constexpr uint64_t kApprovalRootsFollow = 3;
constexpr uint64_t kRepeated = uint64_t{1} << 32;  // plus the version

static_assert(sizeof(Digest) + kMaxStateTopics * (kItemBytes + kMaxTopicBytes) + 3 * kItemBytes +
                  kMaxTermClaims * kTermClaimBytes <=
              kMaxStampBytes);

}  // namespace

Bytes encode_stamp(const Stamp& stamp, const TermClaims& claims) {
  Bytes bytes;
  Writer out(bytes);
  out(stamp.fingerprint);
  for (const auto& [topic, since] : stamp.topics) out(std::string_view(topic), since);
  if (!stamp.dropped.empty()) out(std::string_view(), kDroppedFollow);
  for (const auto& [topic, last] : stamp.dropped) out(std::string_view(topic), last);
  if (!stamp.approval_roots.empty()) out(std::string_view(), kApprovalRootsFollow);
  for (const auto& [id, root] : stamp.approval_roots) out(ByteSpan(root), id);
  if (stamp.repeated_from > ManifestVersion())
    out(std::string_view(), kRepeated + stamp.repeated_from.value);
  append_term_claims(bytes, claims);
  return bytes;
}

Stamp decode_stamp(ByteSpan bytes) {
  Stamp stamp;
  Reader in(bytes);
  in(stamp.fingerprint);
  for (std::optional<uint64_t> list; in.ok() && !in.done();) {
    std::string_view topic;
    uint64_t place = 0;
    in(topic, place);
    if (topic.empty()) {
      if (place == kTermClaimsFollow) break;
      list = place;
      if (place / kRepeated == 1) stamp.repeated_from = ManifestVersion(uint32_t(place));
    } else if (list) {
      if (list == kDroppedFollow) stamp.dropped.emplace(topic, place);
      if (list == kApprovalRootsFollow && topic.size() == sizeof(Digest))
        std::ranges::copy(topic, stamp.approval_roots[place].begin());
    } else {
      stamp.topics.emplace(topic, place);
    }
  }
  return in.ok() && stamp.topics.size() + stamp.dropped.size() <= kMaxStateTopics ? stamp : Stamp{};
}

}  // namespace toruscast::state
