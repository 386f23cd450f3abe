#pragma once

#include <string>

namespace toruscast {

// A daemon that cannot accept clients at `socket` listens here too, for root and its own user.
inline std::string operator_socket_beside(std::string socket) {
  return socket.insert(socket.rfind('/') + 1, "operator.");
}

// These are on top of the places for other clients.
constexpr size_t kOperatorPlaces = 8;

}  // namespace toruscast
