#include "net/call_quotas.h"

#include <linux/filter.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>

#include <algorithm>
#include <cstring>
#include <span>
#include <utility>

namespace toruscast {
namespace {

constexpr uint32_t kIpv4Prefix = 0xffff;

constexpr sock_filter load_from_ip_header(uint16_t size, size_t offset) {
  return {uint16_t(BPF_LD | BPF_ABS | size), 0, 0, uint32_t(SKF_NET_OFF + int(offset))};
}

constexpr sock_filter skip_unless_equal(uint32_t value, size_t instructions) {
  return {BPF_JMP | BPF_JEQ | BPF_K, 0, uint8_t(instructions), value};
}

constexpr sock_filter drop_packet_if(bool drops) {
  return {BPF_RET | BPF_K, 0, 0, drops ? 0 : UINT32_MAX};
}

}  // namespace

void CallQuotas::expect(Port port, const SocketAddress& address) {
  if (neighbours_.size() <= port.value) neighbours_.resize(port.value + 1);
  neighbours_[port.value].host = host_of(address);
}

bool CallQuotas::spend(const SocketAddress& caller) {
  const auto neighbour = std::ranges::find(neighbours_, host_of(caller), &Quota::host);
  Quota& quota = neighbour == neighbours_.end() ? strangers_ : *neighbour;
  if (quota.is_spent()) return false;
  ++quota.reads;
  if (quota.is_spent()) attach_filter();
  return true;
}

void CallQuotas::refill() {
  for (Quota& quota : neighbours_) quota.reads = 0;
  strangers_.reads = 0;
  if (std::exchange(has_filter_, false)) exempt(listener_);
}

void CallQuotas::exempt(int socket) {
  const int unused = 0;
  setsockopt(socket, SOL_SOCKET, SO_DETACH_FILTER, &unused, sizeof unused);
}

CallQuotas::Host CallQuotas::host_of(const SocketAddress& address) {
  if (address.bytes.ss_family == AF_INET) {
    const auto& ipv4 = reinterpret_cast<const sockaddr_in&>(address.bytes);
    return {0, 0, kIpv4Prefix, ntohl(ipv4.sin_addr.s_addr)};
  }
  Host host;
  std::memcpy(host.data(), &reinterpret_cast<const sockaddr_in6&>(address.bytes).sin6_addr,
              sizeof host);
  for (uint32_t& word : host) word = ntohl(word);
  return host;
}

// For each neighbour, the program compares the packet's IP version and then each word of its source
// address, and goes on to the next neighbour at the first difference.
void CallQuotas::attach_filter() {
  std::vector<sock_filter> program;
  for (const Quota& quota : neighbours_) {
    if (!quota.host) continue;
    const Host& host = *quota.host;
    const bool is_ipv4 = host[0] == 0 && host[1] == 0 && host[2] == kIpv4Prefix;
    const std::span words = std::span(host).last(is_ipv4 ? 1 : host.size());
    const size_t source = is_ipv4 ? offsetof(iphdr, saddr) : offsetof(ip6_hdr, ip6_src);
    program.push_back(load_from_ip_header(BPF_B, 0));
    program.push_back({BPF_ALU | BPF_RSH | BPF_K, 0, 0, 4});
    program.push_back(skip_unless_equal(is_ipv4 ? 4 : 6, 2 * words.size() + 1));
    for (size_t word = 0; word < words.size(); ++word) {
      program.push_back(load_from_ip_header(BPF_W, source + word * sizeof(uint32_t)));
      program.push_back(skip_unless_equal(words[word], 2 * (words.size() - word) - 1));
    }
    program.push_back(drop_packet_if(quota.is_spent()));
  }
  program.push_back(drop_packet_if(strangers_.is_spent()));
  const sock_fprog filter{uint16_t(program.size()), program.data()};
  has_filter_ |= setsockopt(listener_, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter) == 0;
}

}  // namespace toruscast
