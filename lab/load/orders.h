// Made-up orders in the formats of real ones, for measuring compression.
#pragma once

#include <array>

#include "base/bytes.h"

namespace toruscast::lab {

enum class OrderFormat : uint8_t { kIpRoute, kOpenSmTables, kNftables, kIptablesSave, kSlurmJob };
constexpr std::array<std::string_view, 5> kOrderFormatNames = {
    "ip route", "OpenSM tables", "nftables", "iptables-save", "Slurm job"};

// One of the formats that suit the topic.
OrderFormat format_for(std::string_view topic, uint64_t seed);

// Every address, name and number is drawn from the seed. The last line is cut to fit.
void write_order(OrderFormat format, uint64_t seed, std::span<uint8_t> into);

}  // namespace toruscast::lab
