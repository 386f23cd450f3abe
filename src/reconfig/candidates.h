#pragma once

#include <map>

#include "base/rate_limit.h"
#include "manifest/change.h"

namespace toruscast::reconfig {

// The key of the message with a change is the version that the change follows, in decimal.
inline std::string message_key(ManifestVersion parent) { return std::to_string(parent.value); }
// This follows it if the message confirms a rise of the level: the controller has seen a quorum
// choose it, while the push was still under way.
constexpr std::string_view kConfirmed = " confirmed";

// The valid successors of a sentinel's version that have reached its log. Only a majority of the
// trees puts an entry there, so site keys are of no use without a controller.
//
// Each controller has one place for a message that is yet to be checked, and can bring two drafts
// of each version. So a compromised one can neither fill the memory nor displace another's change.
class Candidates {
 public:
  // Show it each entry that is appended to the log, or restored.
  void note_logged(const Entry& entry);
  // The entries that are yet to be logged were not settled at this time.
  void note_fresh(Source source, Time as_of) { account_of(source).fresh_as_of = as_of; }
  // For a change that the sentinel has made or checked itself.
  void add(ManifestChange change);

  // Forgets everything but the unchecked changes that follow this version or a later one.
  void begin_at(ManifestVersion parent);
  // Checks what has been logged, and forgets all that is not for the version after `parent`.
  // Returns when to call it again.
  Time review(const Manifest& parent, Time now);

  // By ManifestChange::id(), as of the last review.
  const std::map<Digest, ManifestChange>& valid() const { return valid_; }
  // The change's latest publication was not settled before this time. It is Time::min() for one
  // that has only been restored, or fetched as history.
  Time published_since(const Digest& id) const;
  // The same for its latest confirmation.
  Time confirmed_since(const Digest& id) const;
  bool is_empty() const { return valid_.empty() && unchecked_.empty(); }

 private:
  struct Message {
    ManifestVersion parent;  // as its key says
    Bytes data;
    Time published_since;
    bool confirms = false;
  };
  struct Account {
    size_t drafts = 0;  // that it has brought of the next version
    RateLimit refusals;
    Time fresh_as_of = Time::min();
  };

  Account& account_of(Source source);

  ManifestVersion parent_;  // at the last review
  std::map<Source, Message> unchecked_;
  std::map<Source, Account> accounts_;
  std::map<Digest, ManifestChange> valid_;
  std::map<Digest, Time> published_since_;
  std::map<Digest, Time> confirmed_since_;
};

}  // namespace toruscast::reconfig
