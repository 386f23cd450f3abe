#pragma once

#include "results/frames.h"

namespace toruscast::lab {

// What a liar sends in place of a service's frame. Only those of the results change. It turns each
// failure that it relays into a success and each success into a failure. With each query that it
// passes on, it makes up answers for all who are wanted, so that these take the places of the true
// ones.
std::vector<Bytes> falsify_results(ByteSpan frame);

}  // namespace toruscast::lab
