// Where each stream has passed from one version of the manifest to another.
#pragma once

#include <map>

#include "base/source_map.h"
#include "wire/entry.h"

namespace toruscast {

// It knows only the entries that this run has been shown, so its answers are upper bounds.
class VersionMarks {
 public:
  void note(const Header& header) {
    if (header.manifest == kFirstManifest) return;
    Seq& first =
        first_seqs_[header.source].try_emplace(header.manifest, header.first_seq).first->second;
    first = std::min(first, header.first_seq);
  }

  // No later message is of an earlier version than this one. Nothing if one may yet come.
  std::optional<Seq> last_seq_before(Source source, ManifestVersion version) const {
    const std::map<ManifestVersion, Seq>* marks = first_seqs_.find(source);
    if (!marks) return std::nullopt;
    const auto first = marks->lower_bound(version);
    return first == marks->end() ? std::nullopt : std::optional(first->second - 1);
  }

 private:
  SourceMap<std::map<ManifestVersion, Seq>> first_seqs_;
};

}  // namespace toruscast
