// A sentinel's part in certifying the next version. docs/guide/manifest.md gives the argument.
#pragma once

#include "quorum/quorum_service.h"
#include "reconfig/candidates.h"
#include "reconfig/manifest_store.h"

namespace toruscast::reconfig {

// There are two phases, as in PBFT, and both travel in the sentinel's statements.
//
// 1. It chooses one valid successor of its version.
// 2. Once the current statements of a quorum name the same choice, it signs a vote for it.
//
// A vote is good for ever, and a statement for only kFreshFor. So a sentinel that has lost its disk
// can wait until its old choice has expired, and then learn from the others whether any change may
// have had a quorum. It could never learn whether a liar holds one of its old votes.
//
// A rise of the level lapses if its push is cut short. Its choosers then stand aside, and turn to
// another change once a quorum have shown that they never voted for it.
class Voter {
 public:
  static constexpr char kFileName[] = "manifest-ballot";
  // It has the id of the choice, unless that was taken over in doubt.
  static constexpr char kSureFileName[] = "sure-choice";

  // All must outlive it.
  Voter(const Settings& settings, ManifestStore& store, Disk& disk, bool has_lost_disk);

  Candidates& candidates() { return candidates_; }
  // It may have chosen a change that it no longer names, and so chooses none for now.
  bool is_in_doubt() const { return doubt_.has_value(); }
  // Returns when to call it again.
  Time step(quorum::QuorumService& quorum, Time now);

  // What must be on the disk before the sentinel may state it, by the name of its file.
  std::vector<std::pair<std::string, Bytes>> unsaved_files() const;
  bool has_unsaved_file() const { return unsaved_.has_value(); }
  void note_saved();

 private:
  struct Record {
    std::optional<ManifestChange> choice;
    Digest id{};  // of the choice
    Bytes vote;
    // It took this choice over when it was in doubt, so it cannot swear that it has never voted.
    bool may_have_voted = false;
  };
  struct Doubt {
    bool ends_with_version = false;  // It has withdrawn a choice, and has forgotten nothing.
    std::optional<Time> began;       // set by its first step
    bool has_challenged = false;     // since the old choice expired
  };
  using Ballots = std::span<const quorum::HeardBallot>;

  bool load(Disk& disk);
  quorum::Ballot ballot() const;
  void date_streams(const quorum::QuorumService& quorum, Time now);
  Time act(quorum::QuorumService& quorum, Time now);
  void choose(const Digest& id);
  bool has_never_voted() const;
  void review_rises(Ballots ballots, Time now);
  bool may_give_up_rise(Ballots ballots) const;
  Time end_doubt(quorum::QuorumService& quorum, Ballots ballots, Time now);
  void vote_or_withdraw(const quorum::QuorumService& quorum, Ballots ballots, Time now);
  bool certify(Ballots ballots, const Digest& id);
  size_t supporters(Ballots ballots, const Digest& id, Time now) const;
  bool is_rise(const ManifestChange& change) const {
    return change.site && change.site->level != store_.history().at(settings_.manifest)->site.level;
  }
  bool may_support(const Digest& id, Time now) const;
  std::optional<Digest> favourite(Ballots ballots, Time now) const;

  const Settings& settings_;
  ManifestStore& store_;
  const quorum::SentinelId self_;
  Candidates candidates_;
  Time next_dating_ = Time::min();

  Record saved_;
  std::optional<Record> unsaved_;  // Nothing more is decided until this is on the disk.
  std::optional<Doubt> doubt_;
  std::optional<Time> aside_since_;  // set while its ballot has the mark kStandsAside
  bool do_others_stand_aside_ = false;
  std::optional<Digest> confirmed_rise_;  // one for which an honest sentinel has voted

  ManifestVersion version_;  // that the next two members are for
  std::map<quorum::SentinelId, std::pair<Digest, Vote>> votes_;
  quorum::SentinelSet checked_;  // Each sentinel costs one signature check for each version.
};

}  // namespace toruscast::reconfig
