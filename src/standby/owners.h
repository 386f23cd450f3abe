// Who owns each topic that has standbys, as far as this node's tables show. See
// docs/guide/standby.md.
#pragma once

#include "quorum/quorum_service.h"
#include "quorum/uncontested.h"
#include "standby/term_record.h"
#include "state/lookup.h"

namespace toruscast::standby {

// A member's record, and the place of its message. That is 0 if it has yet to write one.
struct LoggedRecord : TermRecord {
  Index index;
  Seq seq;
  // It is a revoked member's. It may count only while that member has keys in force, and nodes of
  // release 0.2.0 take it for worthless. So a successor renews its term before it takes a publish.
  bool is_presumed = false;
  std::vector<Source> superseded{};  // Only the holder's has these. See state::Tenure.

  Source source() const { return claimed.source; }
  state::Tenure tenure() const {
    return {source(), voids_leftovers.value ? copied_after : Seq(), superseded};
  }
  bool operator==(const LoggedRecord&) const = default;
};

// The records of a group's members, summed up.
struct Ownership {
  Term newest;                         // the highest that any has claimed
  std::optional<LoggedRecord> holder;  // of the whole keys of the highest term
  // The highest term that is known to have begun, because a member is copying its keys.
  std::optional<Term> being_copied;
  // If a member's record is worthless: the highest term that such a member may have begun.
  std::optional<Term> revoked;
  // The record of a revoked member that seems to have held the newest keys at its good seq. Only
  // its own word from after that seq says so.
  std::optional<LoggedRecord> likely_holder;
  // Whether no other member has claimed a term above that of the holder's keys.
  bool is_holder_unrivalled = false;

  // Null from a claim until its term has begun.
  const LoggedRecord* owner() const {
    return holder && holder->held == newest ? &*holder : nullptr;
  }
  // Whether the highest claim is that controller's own, and not that of a revoked predecessor.
  bool is_claimed_by(Source source) const {
    return newest.source == source && newest.number > 0 && revoked != newest;
  }
  // For the operator, if there is no owner().
  std::string explain() const;
};

class Owners {
 public:
  // All of these must outlive it.
  Owners(const Settings& settings, state::Keeper& keeper, Store& store,
         quorum::QuorumService& quorum)
      : settings_(settings), keeper_(keeper), store_(store), quorum_(quorum) {}

  // The other methods are only for such a topic.
  bool has_group(std::string_view topic) const { return settings_.standby_groups.contains(topic); }

  // These fail while the node lacks part of a member's table.
  Result<Ownership> ownership(std::string_view topic);
  // Nothing if it is worthless, because it is withheld or the member has erased or forged it. But a
  // revoked member has one if its keys are the newest whatever it has written there.
  Result<std::optional<LoggedRecord>> record_of(std::string_view topic, Source member);
  // The highest term that the member has claimed, whatever its record says. Call it only if
  // record_of() succeeds.
  Term highest_claim(std::string_view topic, Source member) const;
  // Whose keys are read. It also fails while the topic has no owner, unless the owner is only
  // renewing its own term.
  Result<LoggedRecord> owner(std::string_view topic);

  // How far a member's stream is uncontested by the other members. If ownership() then shows no
  // claim above that member's own, every later term begins with all that it has written up to here.
  const quorum::Uncontested& uncontested(std::string_view topic, Source member, Time now);
  // Whether no takeover can lose what the owner has written up to that entry. `owner` is what
  // owner() has given since the last step.
  bool is_final(std::string_view topic, const LoggedRecord& owner, Index index, Time now);
  // How long ago this node certainly had every settled claim.
  Duration age(std::string_view topic, Time now) const;

 private:
  struct Cache {
    state::Slot slot{};
    std::map<Source, std::pair<Digest, LoggedRecord>> records;  // with the hashes of their rows
    std::map<Source, quorum::Uncontested> uncontested;
  };

  const StandbyGroup& group_of(std::string_view topic) const {
    return settings_.standby_groups.find(topic)->second;
  }
  Cache& cache_of(std::string_view topic);
  // As record_of(), but only the record that the member has written.
  Result<std::optional<LoggedRecord>> written_record(std::string_view topic, Source member);
  // Whether no other member can have begun a term after this one's keys were published.
  Result<bool> is_last_to_have_begun(std::string_view topic, Source member);
  // The record that a revoked member would have as the holder. Nothing if it has no key in force.
  std::optional<LoggedRecord> presumed_record(std::string_view topic, Source member);
  // Whether every value that the member has had in force has come down to the holder's term.
  bool is_superseded(std::string_view topic, const Controller& member,
                     const LoggedRecord& holder) const;
  bool may_have_renewed(std::string_view topic, Source member, const Ownership& sum) const;
  // Whether a revoked member says that it has begun no term after that one, as during a takeover.
  bool admits_older_keys(std::string_view topic, Source member, const Term& held);
  std::optional<LoggedRecord> read_record(std::string_view topic, Source member,
                                          const state::Row& row);

  const Settings& settings_;
  state::Keeper& keeper_;
  Store& store_;
  quorum::QuorumService& quorum_;
  std::map<std::string, Cache, std::less<>> caches_;  // by topic
};

// The version of the manifest in which a member of the topic's group lost the topic, or 0.
ManifestVersion left_at(const Controller& member, std::string_view topic);

// Whether the table has a key of the topic in force after that seq, other than the term record.
bool has_keys_in_force(const Controller& controller, const state::Table& table,
                       std::string_view topic, Seq after = {});

// Makes it a question to the owner's table alone. It fails if the question names another source.
Result<> address_to(const LoggedRecord& owner, state::Question& question);

}  // namespace toruscast::standby
