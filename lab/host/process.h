// Starting processes, and making sure that none is left behind.
#pragma once

#include <sys/types.h>

#include <optional>
#include <vector>

#include "lab/host/files.h"

namespace toruscast::lab {

enum class Lifetime {
  kTied,           // the kernel kills it when this process ends, however that comes
  kDetached,       // it outlives this process, unless this process is interrupted
  kTiedInSession,  // like kTied, and it stays in this process's session
};

// From now on SIGINT, SIGTERM and SIGHUP kill every child, wait for them, and exit. Call it before
// any thread is started.
void take_children_along_when_interrupted();

// Runs a program in a session of its own, with its output appended to `output`.
Result<pid_t> spawn(const std::vector<std::string>& arguments, const Path& output, Lifetime);

// How a child ended, as in "exited with status 1", or nothing while it runs. It tells only once.
std::optional<std::string> reap(pid_t child);
// These return once the signal has had its effect on every thread of the child.
void kill_child(pid_t child);
void pause_child(pid_t child);

// Of any process. One that has ended and awaits its parent is not alive.
bool is_alive(pid_t pid);
std::vector<std::string> arguments_of(pid_t pid);

Path this_program();

}  // namespace toruscast::lab
