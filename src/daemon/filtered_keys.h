// Answers a ListKeys that names keys or prefixes.
#pragma once

#include "daemon/core.h"
#include "wire/client_frames.h"

namespace toruscast {

// `page` is what the answer would be without the filter. Nothing while the disk is reading the
// value that has its first key.
std::optional<reply::Keys> filter_keys(const request::ListKeys& request, reply::Keys page,
                                       Core& core);

}  // namespace toruscast
