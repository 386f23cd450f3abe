#pragma once

#include <string_view>

namespace toruscast {

// This build's version number, as in "0.2.0".
std::string_view release();

}  // namespace toruscast
