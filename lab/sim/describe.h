// Frames and entries as a trace shows them.
#pragma once

#include <string>

#include "wire/entry.h"

namespace toruscast::lab {

std::string describe(const Digest& digest);
std::string describe(const Entry& entry);
// By its place in the variant Frame.
const char* frame_name(size_t kind);
std::string describe_frame(ByteSpan frame);

}  // namespace toruscast::lab
