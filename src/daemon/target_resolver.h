#pragma once

#include "config/hostlist.h"
#include "manifest/manifest.h"

namespace toruscast {

// Turns the hostlist of a publish into the targets that are signed with the message.
class TargetResolver {
 public:
  explicit TargetResolver(const Manifest& manifest) : manifest_(&manifest) {}

  // The encoded Targets, which last until the next call.
  Result<ByteSpan> resolve(std::string_view hostlist);
  const Hosts& hosts();

 private:
  const Manifest* manifest_;
  std::optional<Hosts> hosts_;  // parsed on first use, since most nodes never need their names
  // A publish that finds the controller busy comes again in each turn.
  std::string last_hostlist_;
  Bytes last_targets_;
};

}  // namespace toruscast
