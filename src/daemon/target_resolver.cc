#include "daemon/target_resolver.h"

#include "wire/targets.h"

namespace toruscast {

const Hosts& TargetResolver::hosts() {
  if (!hosts_)
    hosts_ = Hosts::parse(manifest_->site.hosts, manifest_->topology.shape.nodes()).value();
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
  last_targets_ = Targets::encode(manifest_->topology.epoch, *nodes);
  return ByteSpan(last_targets_);
}

}  // namespace toruscast
