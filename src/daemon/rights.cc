#include "daemon/rights.h"

#include <grp.h>
#include <pwd.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "base/limits.h"
#include "base/parse_number.h"

namespace toruscast {
namespace {

enum class Right { kRead, kPublish, kApply, kOperate };

// A kind of request that has no line here does not compile.
Right needed_for(const request::Publish&) { return Right::kPublish; }
Right needed_for(const request::Subscribe&) { return Right::kRead; }
Right needed_for(const request::Follow&) { return Right::kRead; }
Right needed_for(const request::DescribeTopics&) { return Right::kRead; }
Right needed_for(const request::RegisterCursor&) { return Right::kRead; }
Right needed_for(const request::Status&) { return Right::kRead; }
Right needed_for(const request::SkipGaps&) { return Right::kOperate; }
Right needed_for(const request::ForgetIds&) { return Right::kOperate; }
Right needed_for(const request::ForceRecovery&) { return Right::kOperate; }
Right needed_for(const request::ForceRecoveryOf&) { return Right::kOperate; }
Right needed_for(const request::ForceFence&) { return Right::kOperate; }
Right needed_for(const request::ForceQuorum&) { return Right::kOperate; }
Right needed_for(const request::PushChange&) { return Right::kOperate; }
Right needed_for(const request::TakeOver& request) {
  return request.accepts_risk ? Right::kOperate : Right::kPublish;
}
Right needed_for(const request::ReadManifest&) { return Right::kRead; }
Right needed_for(const request::AwaitSettled&) { return Right::kRead; }
Right needed_for(const request::AnswerEarly&) { return Right::kRead; }
Right needed_for(const request::KeepOrder&) { return Right::kRead; }
Right needed_for(const request::LimitWait&) { return Right::kRead; }
Right needed_for(const request::CallRoll&) { return Right::kRead; }
Right needed_for(const request::Get&) { return Right::kRead; }
Right needed_for(const request::ListKeys&) { return Right::kRead; }
Right needed_for(const request::ReadKeys&) { return Right::kRead; }
Right needed_for(const request::GetSlot&) { return Right::kRead; }
Right needed_for(const request::OpenValue&) { return Right::kRead; }
Right needed_for(const request::FindEntry&) { return Right::kRead; }
Right needed_for(const request::BeginApplying&) { return Right::kApply; }
Right needed_for(const request::ReportResult&) { return Right::kApply; }
Right needed_for(const request::KeepAlive&) { return Right::kRead; }
Right needed_for(const request::ForgetApplier&) { return Right::kOperate; }
Right needed_for(const request::FollowResults&) { return Right::kRead; }
Right needed_for(const request::AskResults&) { return Right::kRead; }
Right needed_for(const request::AskPrerequisite&) { return Right::kRead; }

std::string list_of(std::string_view topic) {
  return fmt::format("[{:?}]", topic.substr(0, kMaxTopicBytes));
}

Result<> refuse(std::optional<uid_t> user, std::string_view action, std::string_view setting) {
  if (!user) {
    return fail(
        "this client may not {}, because the daemon cannot tell who it is; run toruscastd in the "
        "client's user namespace, without systemd's PrivateUsers",
        action);
  }
  return fail(
      "user {} may not {}; add a [[grant]] with `{}` for that user, or for one of its groups, to "
      "the inventory or the node's config, and send the daemon SIGHUP",
      *user, action, setting);
}

// Each name is a number, or a name in the database that `find` searches.
template <class Account, class Id>
std::set<Id> look_up(const std::vector<std::string>& names, std::string_view kind,
                     Account* (*find)(const char*), Id Account::*field) {
  std::set<Id> ids;
  for (const std::string& name : names) {
    if (Id id = 0; parse_number(name, id)) {
      ids.insert(id);
    } else if (const Account* account = find(name.c_str())) {
      ids.insert(account->*field);
    } else {
      spdlog::warn("a [[grant]] names the {} {}, which is unknown here and gets no rights", kind,
                   name);
    }
  }
  return ids;
}

// `kind` is "uid" or "gid". Nothing if this process's user namespace maps every id.
std::optional<id_t> unmapped_id(std::string_view kind) {
  uint64_t inside = 0, outside = 0, count = 0;
  std::ifstream(fmt::format("/proc/self/{}_map", kind)) >> inside >> outside >> count;
  if (count == UINT32_MAX) return std::nullopt;
  id_t overflow = 65534;  // the kernel's default, which stays if /proc/sys is hidden
  std::ifstream(fmt::format("/proc/sys/kernel/overflow{}", kind)) >> overflow;
  return overflow;
}

// The first call fails with the size that the second needs, unless there are none.
std::vector<gid_t> supplementary_groups(int socket) {
  socklen_t bytes = 0;
  ::getsockopt(socket, SOL_SOCKET, SO_PEERGROUPS, nullptr, &bytes);
  std::vector<gid_t> groups(bytes / sizeof(gid_t));
  if (::getsockopt(socket, SOL_SOCKET, SO_PEERGROUPS, groups.data(), &bytes) != 0) return {};
  return groups;
}

}  // namespace

bool ClientRights::applies(std::string_view topic) const {
  return applies_any_topic || std::ranges::count(applied_topics, topic) > 0;
}

Result<> ClientRights::check(const Request& request) const {
  const Right needed = std::visit([](const auto& kind) { return needed_for(kind); }, request);
  if (needed == Right::kRead) return {};
  if (needed == Right::kOperate) {
    return operates ? Result<>() : refuse(user, "change this node", "operate = true");
  }
  if (needed == Right::kApply) {
    // A program is heard on those of its topics that it is granted. ApplierConnection sees to that.
    const auto* begin = std::get_if<request::BeginApplying>(&request);
    if (!begin && !applied_topics.empty()) return {};
    const std::vector<std::string_view> wanted =
        begin ? begin->topics : std::vector{std::get<request::ReportResult>(request).topic};
    if (wanted.empty() ||
        std::ranges::any_of(wanted, std::bind_front(&ClientRights::applies, this)))
      return {};
    return refuse(user, "report results on this topic", "apply = " + list_of(wanted.front()));
  }
  const auto* takeover = std::get_if<request::TakeOver>(&request);
  if (takeover && operates) return {};
  const std::string_view topic =
      takeover ? takeover->topic : std::get<request::Publish>(request).message.topic;
  if (topic == kManifestTopic) return fail("that topic is kept for `toruscast config push`");
  if (publishes_any_topic || std::ranges::count(topics, topic) > 0) return {};
  return refuse(user, "publish this topic here", "publish = " + list_of(topic));
}

AccessPolicy::AccessPolicy(const std::vector<Grant>& grants)
    : unmapped_user_(unmapped_id("uid")), unmapped_group_(unmapped_id("gid")) {
  for (const Grant& grant : grants) {
    grants_.push_back({grant, look_up(grant.users, "user", ::getpwnam, &passwd::pw_uid),
                       look_up(grant.groups, "group", ::getgrnam, &group::gr_gid)});
  }
}

ClientRights AccessPolicy::rights_of_peer(int socket) const {
  ucred peer{};
  socklen_t bytes = sizeof peer;
  if (::getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &bytes) != 0) return {};
  if (peer.uid == unmapped_user_) return {.process = peer.pid};
  // These two can read the node's keys and rewrite its log, so a refusal would protect nothing.
  if (peer.uid == 0 || peer.uid == ::geteuid()) {
    return {.user = peer.uid,
            .process = peer.pid,
            .publishes_any_topic = true,
            .applies_any_topic = true,
            .operates = true};
  }

  std::vector<gid_t> peer_groups = supplementary_groups(socket);
  peer_groups.push_back(peer.gid);
  std::erase(peer_groups, unmapped_group_);
  ClientRights rights{.user = peer.uid, .process = peer.pid};
  for (const ResolvedGrant& each : grants_) {
    const auto is_granted = [&](gid_t id) { return each.groups.contains(id); };
    if (!each.users.contains(peer.uid) && std::ranges::none_of(peer_groups, is_granted)) continue;
    rights.topics.insert(rights.topics.end(), each.grant.publish.begin(), each.grant.publish.end());
    rights.applied_topics.insert(rights.applied_topics.end(), each.grant.apply.begin(),
                                 each.grant.apply.end());
    rights.operates |= each.grant.operate;
  }
  return rights;
}

}  // namespace toruscast
