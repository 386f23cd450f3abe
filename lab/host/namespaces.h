#pragma once

namespace toruscast::lab {

// Moves this process, and all that it will start, into new namespaces of these CLONE_NEW* kinds. An
// ordinary user becomes the root of a new user namespace for that. It must be called before the
// process starts a thread. If it returns false, errno says why.
bool enter_namespaces(int kinds);

}  // namespace toruscast::lab
