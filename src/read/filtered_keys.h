// Answers a ListKeys that names keys or prefixes.
#pragma once

#include "read/parts.h"
#include "wire/client_frames.h"

namespace toruscast::read {

// `page` is what the answer would be without the filter. Nothing while the disk is reading the
// value that has its first key.
std::optional<reply::Keys> filter_keys(const request::ListKeys& request, reply::Keys page,
                                       const Parts& parts);

}  // namespace toruscast::read
