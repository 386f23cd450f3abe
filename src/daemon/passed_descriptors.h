// A client can pass descriptors over its socket (SCM_RIGHTS). The thread that drops the last
// reference to one does the work of closing it, and the client can make that last for ever, as with
// SO_LINGER. A plain read drops the descriptors that came with the bytes, and closing a socket
// drops those that are still in it. So the loop's thread does neither to a socket that has any.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <set>

#include "base/bytes.h"
#include "base/fd.h"

namespace toruscast {

// Has the kernel refuse descriptors on the connections to this listener. Only Linux 6.16 and later
// can, and there the rest of this file finds nothing to do.
void forbid_passed_descriptors(int listener);

// A file's permissions, unless it has an access list, which bar_users() would replace.
std::optional<uint32_t> plain_mode_of(const std::filesystem::path& file);
// Keeps just these users from connecting to a socket whose permissions are otherwise `mode`. False
// if its filesystem has no access lists. It has no effect on root or on the socket's owner.
bool bar_users(const std::filesystem::path& socket, uint32_t mode, const std::set<uid_t>& users);

// Call it once for each accepted socket. Otherwise a read would discard out-of-band bytes, and
// their descriptors with them.
void keep_urgent_data_in_line(int socket);

// Like recv() with MSG_DONTWAIT. If descriptors have come with the next bytes, it reads nothing and
// fails with EPROTO.
ssize_t receive_unless_descriptors(int socket, std::span<uint8_t> into);

// Closes clients' sockets, and never blocks.
class SocketCloser {
 public:
  SocketCloser();

  // A socket that holds descriptors is closed on another thread.
  void close(Fd socket);
  // How many are still open, because no thread has come to them yet.
  size_t waiting() const;
  // Spends one of a few further threads on all those at once. False if none is left.
  bool close_all_waiting();
  // The users whose sockets have had to wait, since the last time that every close had ended.
  std::set<uid_t> culprits() const;

 private:
  bool start_thread();

  struct Shared;
  std::shared_ptr<Shared> shared_;  // with the threads, which nobody waits for
};

}  // namespace toruscast
