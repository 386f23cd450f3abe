// What each local client may ask of the daemon. See "Who may do what" in
// docs/reference/configuration.md.
#pragma once

#include <sys/types.h>

#include <set>

#include "config/config.h"
#include "wire/client_frames.h"

namespace toruscast {

// One client's rights, which are fixed when it connects. Whoever could open the socket may read.
struct ClientRights {
  std::optional<uid_t> user;  // unset if the kernel cannot say who the client is
  pid_t process = 0;          // that connected; 0 if it is outside this pid namespace
  bool publishes_any_topic = false;
  bool applies_any_topic = false;
  bool operates = false;
  std::vector<std::string_view> topics;          // points into the config
  std::vector<std::string_view> applied_topics;  // those whose results it may report

  bool applies(std::string_view topic) const;
  // The error says which grant would allow the request.
  Result<> check(const Request& request) const;
};

// The config's grants, with their names turned into ids.
class AccessPolicy {
 public:
  // Looks the names up once, since a directory service may block. An unknown name grants nothing,
  // and is only logged: a node must go on relaying while the directory is down.
  explicit AccessPolicy(const std::vector<Grant>& grants);

  // By the credentials that the process had when it connected this Unix socket.
  ClientRights rights_of_peer(int socket) const;

 private:
  struct ResolvedGrant {
    Grant grant;
    std::set<uid_t> users;
    std::set<gid_t> groups;
  };

  std::vector<ResolvedGrant> grants_;
  // In a user namespace, the kernel reports all users and groups from outside it as one id.
  std::optional<uid_t> unmapped_user_;
  std::optional<gid_t> unmapped_group_;
};

}  // namespace toruscast
