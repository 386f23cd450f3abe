// Checks what the writers and readers of one topic were told.
#pragma once

#include <map>

#include "base/time.h"
#include "wire/transaction.h"

namespace toruscast::lab {

using Keys = std::map<std::string, std::string>;

// Each write is a transaction on the condition that the key "head" is unchanged. It puts its number
// there, puts one more key and deletes another. So the writes form a tree, and each has one
// content. All that were acknowledged or read must lie on one path from the root.
class VersionAudit {
 public:
  using Version = size_t;  // 0 is the empty topic

  static std::string put_key(Version version) { return fmt::format("key-{}", version * 7 % 23); }
  static std::string deleted_key(Version version) { return put_key(version + 11); }

  Version next() const { return versions_.size(); }
  void add(Version parent) {
    Keys keys = versions_.at(parent).keys;
    keys["head"] = keys[put_key(next())] = std::to_string(next());
    keys.erase(deleted_key(next()));
    versions_.push_back({parent, std::move(keys)});
  }

  // These return the promise that is broken, if any.
  std::string acknowledged(Version version, Time now) {
    std::string broken = observe(version);
    acknowledged_[now] = std::max(version, acknowledged_by(now));
    ++acknowledgements;
    return broken;
  }
  // The reader was told that nothing newer had been acknowledged at `as_of`.
  std::string read(const Keys& keys, Time as_of) {
    const Version version = keys.contains("head") ? std::stoul(keys.at("head")) : 0;
    if (keys != versions_.at(version).keys)
      return fmt::format("torn: a reader has other keys than write {} left", version);
    if (version < acknowledged_by(as_of - 1ns))
      return fmt::format("stale: a reader has write {}, after {}", version, acknowledged_by(as_of));
    ++reads;
    return observe(version);
  }

  size_t acknowledgements = 0;
  size_t reads = 0;

 private:
  struct Write {
    Version parent = 0;
    Keys keys;
  };

  Version acknowledged_by(Time time) const {
    const auto later = acknowledged_.upper_bound(time);
    return later == acknowledged_.begin() ? 0 : std::prev(later)->second;
  }
  std::string observe(Version version) {
    const auto [older, newer] = std::minmax({version, newest_});
    Version ancestor = newer;
    while (ancestor > older) ancestor = versions_[ancestor].parent;
    newest_ = newer;
    if (ancestor == older) return "";
    return fmt::format("lost: writes {} and {} were both seen, and neither has the other", older,
                       newer);
  }

  std::vector<Write> versions_{{}};
  std::map<Time, Version> acknowledged_;
  Version newest_ = 0;  // that has been seen
};

}  // namespace toruscast::lab
