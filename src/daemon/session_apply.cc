// The handlers of the requests that `toruscast apply` has to itself.
#include "daemon/session.h"
#include "read/describe_topics.h"

namespace toruscast {
namespace {

// Each costs a role for every source.
constexpr size_t kMaxDescribedTopics = 256;
// In the registry of first uses, each rank of users leaves this many places to the rank above it.
constexpr size_t kFirstUsesPerRank = 64;

results::CursorOwner cursor_owner(const ClientRights& rights) {
  using enum results::CursorOwner::Rank;
  if (rights.applies_any_topic) return {};
  return {rights.applied_topics.empty() ? kReader : kGranted, rights.user.value_or(UINT32_MAX)};
}

}  // namespace

Session::Progress Session::handle(const request::DescribeTopics& request, Turn) {
  if (request.topics.size() > kMaxDescribedTopics) {
    return answer(reply::Refused{fmt::format("name at most {} topics", kMaxDescribedTopics)});
  }
  const Status status = core_.status(core_.time_for_answer());
  return answer(describe_topics(request, status, core_.reads()));
}

Session::Progress Session::handle(const request::RegisterCursor& request, Turn) {
  // With the user in the name, nobody can make another's cursor seem old, which would skip orders.
  request::RegisterCursor of_user = request;
  of_user.name =
      sha256(FixedBuffer<36>(uint32_t{user().value_or(UINT32_MAX)}, request.name).bytes());
  const results::CursorOwner owner = cursor_owner(rights_);
  reply::CursorRegistered reply =
      core_.replica().cursor_service().report(of_user, core_.time_for_answer(), owner);
  reply.is_first_use = core_.cursors().add(request.name, owner.rank * kFirstUsesPerRank);
  return answer(reply);
}

}  // namespace toruscast
