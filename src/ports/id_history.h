// The latest publish ids of one source. The controller and each of its neighbours keep them, also
// after retention has taken the messages.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "ports/id_fingerprints.h"
#include "wire/entry.h"

namespace toruscast {

// Holds the last kRememberedPublishIds records of the source's IdChain. A record counts only once
// hashes lead to it from the newest decided entry, so records may come from anywhere, in any order.
class IdHistory {
 public:
  // Names one record of the chain.
  struct Link {
    uint64_t number = 0;
    ShortDigest digest{};
    bool operator==(const Link&) const = default;
  };

  // Adds the ids of a decided entry.
  void add(const Entry& entry);
  // Keeps those records that may turn out to be the missing ones. They need not be authentic.
  void offer(const Entry& entry);
  void offer(uint64_t number, const IdRecord& record);
  // Takes the record only if it is the one that missing() names.
  bool fill(const IdRecord& record);

  // The newest record that is not yet known, or nothing if the history is complete.
  std::optional<Link> missing() const;
  bool holds(const Link& link) const;

  // The records are numbered from first() to chain().count. Those up to missing() may be wrong.
  uint64_t first() const;
  const IdChain& chain() const { return chain_; }
  IdRecord record(uint64_t number) const;

  // Looks for a fingerprint of that chain among those that have left memory.
  using Archive = std::function<IdLookup(Seq chain_begins_after, uint64_t fingerprint)>;
  // From now on it also keeps the fingerprint of each record that counts. Only a controller does.
  void keep_fingerprints(Archive archive = nullptr);
  IdLookup find_archived(const ShortDigest& id) const;
  void add_fingerprint(uint64_t table_number, uint64_t fingerprint) {
    fingerprints_.add(table_number, fingerprint, newest_);
  }
  bool keeps_fingerprints() const { return keeps_fingerprints_; }
  // They are empty unless they are kept, and are emptied when the chain begins anew.
  const IdFingerprints& fingerprints() const { return fingerprints_; }
  IdFingerprints& fingerprints() { return fingerprints_; }

 private:
  void put(uint64_t number, const IdRecord& record);
  void verify();
  void note_used(uint64_t number, const IdRecord& record);

  std::vector<IdRecord> ring_;  // by number, modulo kRememberedPublishIds
  Index newest_;                // the highest entry that was added
  IdChain chain_;               // as of the end of that entry
  Link unverified_;             // all records after this one are verified
  bool keeps_fingerprints_ = false;
  IdFingerprints fingerprints_;
  Archive archive_;
};

}  // namespace toruscast
