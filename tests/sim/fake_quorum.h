// For tests that run a Node without the sentinels.
#pragma once

#include "broadcast/quorum.h"
#include "ports/store.h"

namespace toruscast::lab {

// A quorum that has just spoken. It has all that the log has, and no more unless it is told to.
class FakeQuorum final : public Quorum {
 public:
  // Both must outlive it.
  FakeQuorum(const Store& store, const Time& now) : store_(store), now_(now) {}

  void set_end(Index end) { end_ = end; }
  // Just so much has settled, whatever the log has and the end is.
  void set_settled(Index index) { settled_ = index; }

  Index settled(Source source) const override {
    return std::min(store_.next(source) - 1, settled_.value_or(Index(UINT64_MAX)));
  }
  Seq settled_seq(Source source) const override { return store_.delivered(source); }
  std::optional<Time> fresh_as_of(Source source) const override {
    return store_.next(source) > end_ ? std::optional(now_) : std::nullopt;
  }
  std::optional<Time> fresh_as_of(Source,
                                  const std::function<bool(const EntryId&)>&) const override {
    return now_;
  }
  std::optional<Time> has_manifest_as_of() const override { return now_; }
  std::optional<ManifestVersion> lacked_manifest() const override { return std::nullopt; }
  bool is_in_doubt() const override { return false; }
  size_t size() const override { return 1; }
  size_t heard_since(Time) const override { return 1; }
  size_t covered_since(Source, Time) const override { return 1; }
  bool is_vouched_for_since(Source, Time) const override { return false; }
  Index held_by_quorum(Source source) const override {
    return settled_.value_or(logged_elsewhere(source));
  }
  Index settled_anywhere(Source source) const override { return held_by_quorum(source); }
  Index trimmed_elsewhere(Source) const override { return {}; }
  Index logged_elsewhere(Source source) const override { return std::max(end_, settled(source)); }
  Index logged_elsewhere_before(Source source, Time time) const override {
    return time > now_ ? logged_elsewhere(source) : Index();
  }
  Index logged_beyond_plane(Source source) const override { return logged_elsewhere(source); }
  size_t dissenters(Source) const override { return 0; }
  void challenge() override {}

 private:
  const Store& store_;
  const Time& now_;
  Index end_;
  std::optional<Index> settled_;
};

}  // namespace toruscast::lab
