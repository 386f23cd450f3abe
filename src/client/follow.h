#pragma once

#include "client/connection.h"
#include "toruscast/client.h"

namespace toruscast::client {

// Turns the connection into a subscription that begins after these seqs. Its replies are then
// Delivery, Gap and Progress. It waits for the daemon's word, so that "from now on" misses nothing
// that is published next. A plain one asks for neither Zstandard nor the shared buffer.
reply::Following follow(Connection& connection, const Subscription& subscription,
                        const std::map<uint32_t, uint64_t>& after, bool is_plain = false);

}  // namespace toruscast::client
