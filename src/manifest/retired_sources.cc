#include "manifest/retired_sources.h"

#include <algorithm>

namespace toruscast {

bool is_retired(std::span<const ManifestPtr> versions, Source source) {
  const auto last = std::find_if(versions.rbegin(), versions.rend(), [&](const ManifestPtr& each) {
    const ControllerRecord* record = each->controller(source);
    return record && record->state != ControllerState::kRemoved;
  });
  return last != versions.rend() && (*last)->topology.epoch < versions.back()->topology.epoch;
}

Result<> check_not_retired(std::span<const ManifestPtr> versions, Source source) {
  if (!is_retired(versions, source)) return {};
  // A node's id is the default source of its host, so the advice leaves those alone.
  Source unused(versions.back()->topology.shape.nodes());
  const auto has_it = [&](const ManifestPtr& each) { return each->controller(unused) != nullptr; };
  while (std::ranges::any_of(versions, has_it)) ++unused.value;
  return fail(
      "source {} was removed before a renumbering, and cannot be used again, since nodes may "
      "still have its messages. Give the controller a new number, such as `source = {}`",
      source, unused);
}

}  // namespace toruscast
