#include "daemon/target_resolver.h"

#include "wire/targets.h"

namespace toruscast {

const Hosts& TargetResolver::hosts() {
  if (!hosts_)
    hosts_ = Hosts::parse(config_.installed->newest()->site.hosts, config_.shape.nodes()).value();
  return *hosts_;
}

Result<ByteSpan> TargetResolver::resolve(std::string_view hostlist) {
  if (hostlist.empty()) {
    return fail("the list of nodes is empty; name some, or leave it out to address every node");
  }
  if (hostlist == last_hostlist_) return ByteSpan(last_targets_);
  const Result<std::vector<NodeId>> nodes = hosts().resolve(hostlist);
  TRY(nodes);
  last_hostlist_ = hostlist;
  last_targets_ = Targets::encode(config_.epoch, *nodes);
  return ByteSpan(last_targets_);
}

}  // namespace toruscast
