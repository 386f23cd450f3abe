// Where each stream has passed from one version of the manifest to another.
#pragma once

#include <map>
#include <utility>

#include "results/record_store.h"
#include "wire/codec.h"
#include "wire/entry.h"

namespace toruscast {

// It knows only the entries that this node has logged, so its answers are upper bounds.
class VersionMarks final : public results::RecordStore {
 public:
  void note(const Header& header) {
    if (header.manifest != kFirstManifest &&
        lower({header.source, header.manifest}, header.first_seq))
      ++version_;
  }

  // No later message is of an earlier version than this one. Nothing if one may yet come.
  std::optional<Seq> last_seq_before(Source source, ManifestVersion version) const {
    const auto first = first_seqs_.lower_bound({source, version});
    if (first == first_seqs_.end() || first->first.first != source) return std::nullopt;
    return first->second - 1;
  }

  uint64_t version() const override { return version_; }
  std::optional<Bytes> take_records() override { return std::nullopt; }
  Bytes snapshot() const override {
    Bytes bytes;
    for (const auto& mark : first_seqs_) Writer{bytes}(mark);
    return bytes;
  }
  void replay(ByteSpan records) override {
    for (Reader in(records); !in.rest().empty();) {
      std::pair<Key, Seq> mark;
      in(mark);
      if (in.ok()) lower(mark.first, mark.second);
    }
  }

 private:
  using Key = std::pair<Source, ManifestVersion>;

  bool lower(Key key, Seq seq) {
    Seq& first = first_seqs_.try_emplace(key, Seq(UINT64_MAX)).first->second;
    return seq < std::exchange(first, std::min(first, seq));
  }

  std::map<Key, Seq> first_seqs_;
  uint64_t version_ = 0;
};

}  // namespace toruscast
