// Catches the addresses that the resolver would take for others than they show.
#pragma once

#include <string_view>

#include "base/result.h"

namespace toruscast {

// A name, or an IP address. The resolver reads 10.1.0.010 as 10.1.0.8, and 10.1.7 as 10.1.0.7.
// Nothing is looked up.
Result<> check_host(std::string_view host);

// "host:port" or "[v6]:port". The resolver keeps only the low 16 bits of a port.
Result<> check_address(std::string_view address);

}  // namespace toruscast
