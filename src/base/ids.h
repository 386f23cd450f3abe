// The numbers that the system is made of, each a type of its own so that they cannot be mixed up.
#pragma once

#include <fmt/core.h>

#include <compare>
#include <cstdint>

namespace toruscast {

template <class Tag, class T>
struct Number {
  T value{};

  constexpr Number() = default;
  constexpr explicit Number(T v) : value(v) {}
  constexpr auto operator<=>(const Number&) const = default;
  constexpr Number operator+(uint64_t n) const { return Number(static_cast<T>(value + n)); }
  constexpr Number operator-(uint64_t n) const { return Number(static_cast<T>(value - n)); }
  constexpr T operator-(Number other) const { return static_cast<T>(value - other.value); }
  constexpr Number& operator++() { return *this = *this + 1; }
};

// A place in the torus: x + X(y + Yz).
using NodeId = Number<struct NodeIdTag, uint32_t>;
// A controller's stream. It is the controller's node id, and survives a renumbering.
using Source = Number<struct SourceTag, uint32_t>;
// Counts a source's messages from 1.
using Seq = Number<struct SeqTag, uint64_t>;
// Counts a source's entries, its batches of messages, from 1.
using Index = Number<struct IndexTag, uint64_t>;
// One run of a controller. Later runs have higher numbers.
using Incarnation = Number<struct IncarnationTag, uint64_t>;
// Counts the times that a controller has been replaced after a compromise. It is the top 16 bits of
// an incarnation, so that a new controller outranks whatever the old one said.
using Generation = Number<struct GenerationTag, uint16_t>;
// Counts the versions of the cluster's manifest from 1.
using ManifestVersion = Number<struct ManifestVersionTag, uint32_t>;
constexpr ManifestVersion kFirstManifest{1};
// One of a source's spanning trees. Tree t leaves the source by port t.
using Tree = Number<struct TreeTag, uint8_t>;
// One set of independent trees with a common root: 0 is a source's own, and the others its spares.
using Family = Number<struct FamilyTag, uint8_t>;
constexpr Family kOwnFamily{0};
// One of a node's links, in the order +x -x +y -y ...; a side of 2 has only +, a side of 1 none.
using Port = Number<struct PortTag, uint8_t>;

constexpr Generation generation_of(Incarnation incarnation) {
  return Generation(static_cast<uint16_t>(incarnation.value >> 48));
}
constexpr Incarnation first_incarnation_of(Generation generation) {
  return Incarnation(uint64_t{generation.value} << 48);
}

}  // namespace toruscast

template <class Tag, class T>
struct fmt::formatter<toruscast::Number<Tag, T>> : fmt::formatter<uint64_t> {
  auto format(toruscast::Number<Tag, T> number, format_context& context) const {
    return fmt::formatter<uint64_t>::format(number.value, context);
  }
};
