#include "rollcall/report.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "broadcast/claims.h"
#include "torus/shape.h"
#include "wire/codec.h"

namespace toruscast::rollcall {
namespace {

template <class... Fields>
constexpr size_t bytes_of(std::tuple<Fields&...>*) {
  return (sizeof(Fields) + ...);
}
static_assert(bytes_of(static_cast<decltype(Report().fields())*>(nullptr)) == Report::kBytes);
static_assert(bytes_of(static_cast<decltype(PositionReport().fields())*>(nullptr)) ==
              PositionReport::kBytes);
static_assert(bytes_of(static_cast<decltype(RetentionReport().fields())*>(nullptr)) ==
              RetentionReport::kBytes);

constexpr double kSizesPerDoubling = 8;
// `other_root` travels with one more than the port of `one_damaged`, or 0, and with the level.
constexpr int kRootBits = 20;
constexpr int kPortBits = 4;
static_assert(kMaxNodes <= 1 << kRootBits && kMaxLinks < 1 << kPortBits);

// The factor is odd, so two numbers that differ in one digit have different checksums.
uint8_t checksum_of(std::string_view release) {
  uint8_t sum = 0;
  for (const char letter : release) sum = static_cast<uint8_t>(sum * 11 + letter);
  return sum;
}

uint8_t at_most_a_byte(uint64_t number) { return std::min<uint64_t>(number, UINT8_MAX); }

template <class T>
T believe_number(std::span<const Report> versions, T Report::*field, size_t enough) {
  Claims<T> claims;
  for (const Report& version : versions) claims.add(version.*field);
  return claims.reached_by(enough);
}

Ports believe_ports(std::span<const Report> versions, auto ports_of, size_t enough) {
  std::array<Ports, kMaxLinks + 1> set_by{0xff};  // [n]: the bits that n versions have set
  for (const Report& version : versions) {
    const Ports ports = std::invoke(ports_of, version);
    for (size_t n = enough; n > 0; --n) set_by[n] |= set_by[n - 1] & ports;
  }
  return set_by[enough];
}

}  // namespace

Report report_health(const Status& status, NodeId self, NodeId caller) {
  Report report{.answered = 1, .state = static_cast<uint8_t>(status.state)};
  report.manifest = static_cast<uint8_t>(status.manifest.value);
  report.release = checksum_of(release());
  report.highest_level = supported_levels().newest;
  if (status.lacked_manifest) report.troubles |= Report::kLacksManifest;
  Ports damaged = 0;
  for (size_t port = 0; port < status.ports.size(); ++port) {
    report.links_down |= !status.ports[port].up << port;
    report.bad_frames |= status.ports[port].bad_frames_lately << port;
    damaged |= status.ports[port].damaged_lately << port;
  }
  if (status.disk_hangs()) report.stuck_s = at_most_a_byte(status.disk_wait / 1s);
  std::vector<const SourceStatus*> others;
  for (const SourceStatus& source : status.sources) {
    report.stuck_s = std::max(report.stuck_s, at_most_a_byte(source.stuck_for / 1s));
    // A node that is behind retention abstains for its own fault, and reports that as its state.
    if (source.port && !source.stall.empty() && source.state != State::kBehindRetention)
      report.stalled |= 1 << source.port->value;
    if (!source.alarm.empty()) report.troubles |= Report::kAlarm;
    if (source.node == caller) {
      // Removed sources may have the same root as the caller's own, and so the same trees.
      report.forged |= source.outvoted_lately.to_ulong();
    } else if (source.outvoted_lately.any()) {
      others.push_back(&source);
    }
  }
  if (!others.empty()) {
    // A liar's neighbours pick different sources, and so have little but the liar in common.
    const uint32_t scattered = self.value * 2654435761u >> 16;
    const SourceStatus& other = *others[scattered % others.size()];
    report.other_forged = other.outvoted_lately.to_ulong();
    report.other_root = other.node.value;
    report.one_damaged = std::bit_floor(damaged);
  } else if (damaged != 0) {
    report.troubles |= Report::kHasDamagedLinks;
    report.other_forged = damaged;
    report.other_root = self.value;
  }
  return report;
}

void append_report(Bytes& out, Report report) {
  const uint32_t above_root =
      (report.highest_level - kFirstLevel) << kPortBits | std::bit_width(report.one_damaged);
  report.other_root = report.other_root % (1 << kRootBits) | above_root << kRootBits;
  std::apply(Writer(out), report.fields());
}

Report read_report(ByteSpan reports, size_t place) {
  Report report;
  std::apply(Reader(reports.subspan(place * Report::kBytes, Report::kBytes)), report.fields());
  const uint32_t above_root = report.other_root >> kRootBits;
  report.highest_level = kFirstLevel + (above_root >> kPortBits);
  report.one_damaged = static_cast<Ports>((1U << above_root % (1 << kPortBits)) >> 1);
  report.other_root %= 1 << kRootBits;
  return report;
}

uint8_t RetentionReport::size_of(uint64_t bytes) {
  const double kib = std::max(1.0, double(bytes) / KiB);
  return at_most_a_byte(uint64_t(kSizesPerDoubling * std::log2(kib)));
}

uint64_t RetentionReport::bytes_of(uint8_t size) {
  return size == kUnlimited ? UINT64_MAX : uint64_t(KiB * std::exp2(size / kSizesPerDoubling));
}

void append_report(Bytes& out, PositionReport report) {
  std::apply(Writer(out), report.fields());
  if (report.retention) std::apply(Writer(out), report.retention->fields());
}

PositionReport read_position(ByteSpan reports, size_t place, Question question) {
  const ByteSpan bytes = reports.subspan(place * report_bytes(question), report_bytes(question));
  PositionReport report;
  std::apply(Reader(bytes.first(PositionReport::kBytes)), report.fields());
  if (question == kRetentionQuestion)
    std::apply(Reader(bytes.last(RetentionReport::kBytes)), report.retention.emplace().fields());
  return report;
}

Seq PositionReport::seq_near(Seq seq) const {
  const int64_t ahead = static_cast<int32_t>(next_seq - static_cast<uint32_t>(seq.value + 1));
  return Seq(std::max<int64_t>(0, static_cast<int64_t>(seq.value) + ahead));
}

std::optional<Position> believe(std::span<Position> versions, size_t enough) {
  if (versions.size() < enough) return std::nullopt;
  std::ranges::sort(versions, {}, &Position::rounds_ago);
  const uint32_t rounds_ago = versions[enough - 1].rounds_ago;
  const std::span fresh(versions.begin(),
                        std::ranges::upper_bound(versions, rounds_ago, {}, &Position::rounds_ago));
  std::ranges::sort(fresh, {}, &Position::decided);
  Position believed{rounds_ago, fresh[enough - 1].decided};
  if (!fresh.front().retention) return believed;
  const auto worst_borne_out = [&](auto field, auto is_worse) {
    std::ranges::sort(fresh, is_worse,
                      [&](const Position& each) { return *each.retention.*field; });
    return *fresh[enough - 1].retention.*field;
  };
  uint8_t flags = 0;
  for (const auto flag : {RetentionReport::kGetsOn, RetentionReport::kIsPresent}) {
    const auto has_it = [flag](const Position& each) { return each.retention->has(flag); };
    if (size_t(std::ranges::count_if(fresh, has_it)) >= enough) flags |= flag;
  }
  believed.retention = {worst_borne_out(&RetentionReport::used, std::greater()),
                        worst_borne_out(&RetentionReport::log_size, std::less()),
                        worst_borne_out(&RetentionReport::values_size, std::less()),
                        flags,
                        worst_borne_out(&RetentionReport::pace, std::less()),
                        worst_borne_out(&RetentionReport::backlog, std::greater())};
  return believed;
}

Report believe(std::span<const Report> versions, size_t enough) {
  if (versions.size() < enough) return {};
  Report believed{.answered = static_cast<uint8_t>(versions.size())};
  believed.delivered = believe_number(versions, &Report::delivered, enough);
  believed.highest_level = believe_number(versions, &Report::highest_level, enough);
  for (auto number : {&Report::state, &Report::manifest, &Report::stuck_s, &Report::release}) {
    believed.*number = believe_number(versions, number, enough);
  }
  for (auto ports : {&Report::links_down, &Report::stalled, &Report::bad_frames, &Report::forged,
                     &Report::one_damaged}) {
    believed.*ports = believe_ports(versions, ports, enough);
  }
  believed.troubles = believe_ports(versions, &Report::troubles, enough);
  // These ports mean something only together with their root.
  for (const Report& candidate : versions) {
    if (believed.other_forged != 0 || candidate.other_forged == 0) continue;
    const auto for_this_root = [&](const Report& version) {
      return version.other_root == candidate.other_root ? version.other_forged : Ports{0};
    };
    believed.other_forged = believe_ports(versions, for_this_root, enough);
    if (believed.other_forged != 0) believed.other_root = candidate.other_root;
  }
  return believed;
}

}  // namespace toruscast::rollcall
