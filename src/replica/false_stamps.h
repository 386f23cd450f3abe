// The controllers that this node has caught signing a false stamp. See docs/design/readiness.md.
#pragma once

#include <map>

#include "results/record_store.h"
#include "state/keeper.h"

namespace toruscast {

// A node can tell a false stamp only while it has followed the stream entry by entry. After a
// restart its table looks like one that has lost files, so the finding is saved.
//
// A finding outlasts later true stamps, or an attacker could switch readiness on and off with them.
// It ends with the controller's generation, or once the neighbours have supplied the table.
class FalseStamps final : public results::RecordStore {
 public:
  // Looks at the newest stamp of that controller.
  void review(const Controller& controller, const state::Keeper& keeper);
  // Whether the generation that signed the table's newest stamp has signed a false one.
  bool has_caught(const Controller& controller, const state::Keeper& keeper) const;

  uint64_t version() const override { return version_; }
  std::optional<Bytes> take_records() override { return std::nullopt; }
  Bytes snapshot() const override;
  void replay(ByteSpan records) override;

 private:
  struct Finding {
    Index entry;
    Seq checkpoint;  // The keeper's at that time, or 0. Fetched rows move it.

    auto fields() { return std::tie(entry, checkpoint); }
  };

  bool has_finding(const Controller& controller, const state::Keeper& keeper) const;

  std::map<Source, Finding> findings_;
  uint64_t version_ = 0;
};

}  // namespace toruscast
