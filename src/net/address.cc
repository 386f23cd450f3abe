#include "net/address.h"

#include <arpa/inet.h>

#include "base/parse_number.h"

namespace toruscast {

Result<> check_host(std::string_view host) {
  if (host.find_first_of(" \t\r\n/") != host.npos) {
    return fail("\"{}\" has a space or a slash; give only the name or the IP address", host);
  }
  const std::string text(host);
  in_addr unused{};
  const bool is_numeric =
      host.find_first_not_of("0123456789.") == host.npos || ::inet_aton(text.c_str(), &unused) != 0;
  if (!is_numeric || ::inet_pton(AF_INET, text.c_str(), &unused) == 1) return {};
  return fail(
      "\"{}\" is not an IPv4 address; write four numbers from 0 to 255, and no leading zeros, "
      "which "
      "mean octal",
      host);
}

Result<> check_address(std::string_view address) {
  const size_t colon = address.rfind(':');
  uint16_t port = 0;
  if (colon == address.npos || !parse_number(address.substr(colon + 1), port)) {
    return fail("the address \"{}\" is not host:port, with a port of at most 65535", address);
  }
  return check_host(address.substr(0, colon));
}

}  // namespace toruscast
