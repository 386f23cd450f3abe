// Tells a restart of the daemon from one of its host or its container.
#pragma once

#include <cstdint>
#include <filesystem>

namespace toruscast {

// A number that changes when the host reboots, and when the container that runs this process
// restarts. It is 0 if /proc hides either.
uint64_t read_boot_id(const std::filesystem::path& proc = "/proc");

}  // namespace toruscast
