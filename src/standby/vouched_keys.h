// Which absent keys a clean controller has deleted, once nodes have forgotten the deletions.
//
// A node infers a forgotten deletion from the key's absence. That is wrong for a key that an
// attacker has deleted, or that a takeover has left out. So the topic's clean controller lists, in
// one reserved row, keys that have had a value or a deletion since. Only it can have removed those.
#pragma once

#include "standby/controller_parts.h"

namespace toruscast::standby {

struct VouchedKeys {
  // A list counts only in the table that it was made for, and until keys can next have been lost.
  struct Scope {
    Source source;
    Index fence;
    Seq copied_after;
    Term lost_keys_in;

    bool operator==(const Scope&) const = default;
    auto fields() { return std::tie(source, fence, copied_after, lost_keys_in); }
  };

  Scope scope;
  bool has_all_keys = false;      // of some time after the fence, as far as they fit
  std::vector<uint64_t> slots{};  // short slots, in rising order

  bool contains(const state::Slot& slot) const;
  bool operator==(const VouchedKeys&) const = default;
  auto fields() { return std::tie(scope, has_all_keys, slots); }
};

// An empty list if the controller has none that counts. `term` is its record if the topic has
// standbys. It fails while this node lacks the row's value.
Result<VouchedKeys> read_vouched_keys(const Controller& controller, std::string_view topic,
                                      const std::optional<LoggedRecord>& term,
                                      state::Keeper& keeper);

// Keeps one controller's lists up to date. It writes none while no key is in doubt.
class VouchedKeysWriter {
 public:
  explicit VouchedKeysWriter(const ControllerParts& parts) : parts_(parts) {}

  // Returns when to call it again.
  Time step(Time now);

 private:
  struct Reviewed {
    ManifestVersion version;
    VouchedKeys::Scope scope;
    Seq until;
  };

  void review(const std::string& topic, const std::optional<LoggedRecord>& term);
  // False if it must try again.
  bool add(const std::string& topic, const std::optional<LoggedRecord>& term,
           std::set<uint64_t> keys, bool are_all);

  const ControllerParts& parts_;
  Time review_at_ = Time::min();
  Seq written_;
  std::map<std::string, Reviewed> reviewed_;  // by topic
};

}  // namespace toruscast::standby
