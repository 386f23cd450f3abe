#include "lab/stages/least_costs.h"

#include <isa-l/crc.h>
#include <isa-l/erasure_code.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>
#include <thread>

#include "base/fd.h"
#include "lab/host/resources.h"
#include "log/block_buffer.h"
#include "log/disk.h"
#include "net/aes_gcm.h"
#include "wire/hash.h"
#include "wire/signing.h"

namespace toruscast::lab {
namespace {

constexpr size_t kSmall = 256, kLarge = 64 * KiB;
constexpr size_t kRounds = 41;

Duration elapsed() { return std::chrono::steady_clock::now().time_since_epoch(); }
Duration thread_cpu() { return read_cpu_clock(CLOCK_THREAD_CPUTIME_ID).value_or(0s); }

// The median over the rounds of one call. `prepare` comes before each round, and is not timed.
double median_us(Duration (*clock)(), size_t calls, auto call, auto prepare) {
  std::vector<Duration> rounds;
  for (size_t round = 0; round < kRounds; ++round) {
    prepare();
    const Duration before = clock(), began = clock();
    for (size_t i = 0; i < calls; ++i) call();
    rounds.push_back(clock() - began - (began - before));  // less one reading of the clock
  }
  std::ranges::sort(rounds);
  return std::max(0.0,
                  std::chrono::duration<double, std::micro>(rounds[kRounds / 2]) / 1us / calls);
}

double median_us(Duration (*clock)(), size_t calls, auto call) {
  return median_us(clock, calls, call, [] {});
}

Cost line_through(auto us_at) {
  const double small = us_at(kSmall), large = us_at(kLarge);
  const double per_byte = std::max(0.0, large - small) / (kLarge - kSmall);
  return {std::max(0.0, small - per_byte * kSmall), per_byte * KiB};
}

Cost cpu_cost(auto call) {
  return line_through(
      [&](size_t bytes) { return median_us(thread_cpu, 16, [&] { call(bytes); }); });
}

Result<std::pair<Fd, Fd>> connect_on_loopback() {
  const Fd listener(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  Fd near(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_in at{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* address = reinterpret_cast<sockaddr*>(&at);
  socklen_t size = sizeof at;
  // One thread writes a large message before it reads it, so the buffers must hold it.
  const int on = 1, room = 4 * kLarge;
  for (int fd : {listener.get(), near.get()}) {
    ::setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    for (int buffer : {SO_SNDBUF, SO_RCVBUF})
      ::setsockopt(fd, SOL_SOCKET, buffer, &room, sizeof room);
  }
  const bool connected = ::bind(listener.get(), address, size) == 0 &&
                         ::listen(listener.get(), 1) == 0 &&
                         ::getsockname(listener.get(), address, &size) == 0 &&
                         ::connect(near.get(), address, size) == 0;
  Fd far(connected ? ::accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC) : -1);
  if (!far) return fail("cannot connect on loopback: {}", std::strerror(errno));
  return std::pair(std::move(near), std::move(far));
}

Result<> measure_sockets(LeastCosts& costs) {
  const auto ends = connect_on_loopback();
  TRY(ends);
  const int near = ends->first.get(), far = ends->second.get();
  Bytes here(kLarge), there(kLarge);
  const auto write = [](int fd, Bytes& from, size_t bytes) {
    INVARIANT(::send(fd, from.data(), bytes, MSG_NOSIGNAL) == ssize_t(bytes));
  };
  const auto read = [](int fd, Bytes& into, size_t bytes) {
    INVARIANT(::recv(fd, into.data(), bytes, MSG_WAITALL) == ssize_t(bytes));
  };

  costs.hop = line_through([&](size_t bytes) {
    const std::jthread echo([&] {
      for (size_t trip = 0; trip < kRounds; ++trip) {
        read(far, there, bytes);
        write(far, there, bytes);
      }
    });
    const auto round_trip = [&] {
      write(near, here, bytes);
      read(near, here, bytes);
    };
    // Without a rest the other core would never be idle, and waking it would cost nothing.
    return median_us(elapsed, 1, round_trip, [] { std::this_thread::sleep_for(1ms); }) / 2;
  });
  costs.socket_read = line_through([&](size_t bytes) {
    return median_us(
        thread_cpu, 1, [&] { read(far, there, bytes); }, [&] { write(near, here, bytes); });
  });
  costs.socket_write = line_through([&](size_t bytes) {
    write(near, here, bytes);
    const double us = median_us(
        thread_cpu, 1, [&] { write(near, here, bytes); }, [&] { read(far, there, bytes); });
    read(far, there, bytes);
    return us;
  });
  return {};
}

Result<> measure_disk(const Path& folder, LeastCosts& costs) {
  const auto disk = open_directory(folder, Access::kReadWrite);
  TRY(disk);
  const auto file = (*disk)->create("probe");
  TRY(file);
  BlockBuffer memory = BlockBuffer::huge();
  const std::span<uint8_t> blocks = memory.take(kLarge);
  std::ranges::fill(blocks, 1);
  Result<> outcome;
  size_t writes = 0;
  const auto write = [&](size_t bytes) {
    const ByteSpan whole_blocks = blocks.first(std::max(bytes, kBlockBytes));
    if (outcome) outcome = (*file)->write(writes++ % kRounds * kLarge, whole_blocks);
    if (outcome) outcome = (*file)->sync();
  };
  while (outcome && writes < kRounds) write(kLarge);
  const auto cost_by = [&](Duration (*clock)()) {
    return line_through([&](size_t bytes) { return median_us(clock, 1, [&] { write(bytes); }); });
  };
  costs.synced_write = cost_by(elapsed);
  costs.synced_write_cpu = cost_by(thread_cpu);
  return outcome;
}

void measure_bytes(LeastCosts& costs) {
  Bytes in(kLarge, 1), out(kLarge);
  costs.hash = cpu_cost([&](size_t bytes) { sha256(ByteSpan(in).first(bytes)); });
  costs.checksum = cpu_cost([&](size_t bytes) { crc32_iscsi(in.data(), bytes, 0); });
  void* (*const volatile copy)(void*, const void*, size_t) = std::memcpy;  // not optimised away
  costs.copy = cpu_cost([&](size_t bytes) { copy(out.data(), in.data(), bytes); });

  uint8_t matrix[6 * 4], tables[32 * 4 * 2];
  gf_gen_cauchy1_matrix(matrix, 6, 4);
  ec_init_tables(4, 2, &matrix[4 * 4], tables);
  costs.parity = cpu_cost([&](size_t bytes) {
    const size_t shard = bytes / 4;
    uint8_t* data[] = {&in[0], &in[shard], &in[2 * shard], &in[3 * shard]};
    uint8_t* parity[] = {&out[0], &out[shard]};
    ec_encode_data(shard, 4, 2, tables, data, parity);
  });

  const std::unique_ptr<AesGcm> cipher = AesGcm::fastest({});
  Bytes record(16 * KiB + AesGcm::kTagBytes);
  costs.cipher = cpu_cost([&](size_t bytes) {
    for (size_t at = 0; at < bytes; at += 16 * KiB) {
      const size_t size = std::min(bytes - at, 16 * KiB) + AesGcm::kTagBytes;
      cipher->encrypt({}, ByteSpan(in).first(5), std::span(record).first(size));
    }
  });
}

Result<> measure_signatures(LeastCosts& costs) {
  const SigningKeyPair keys = generate_signing_key();
  const auto signer = parse_signer(keys.secret_key);
  TRY(signer);
  const auto verifier = parse_verifier(keys.public_key);
  TRY(verifier);
  const Bytes statement(kSmall);
  Bytes signature;
  costs.sign = {median_us(thread_cpu, 2, [&] { signature = (*signer)->sign(statement); })};
  costs.verify = {median_us(thread_cpu, 8, [&] { (*verifier)->verify(statement, signature); })};
  return {};
}

}  // namespace

Result<LeastCosts> measure_least_costs(const Path& folder) {
  LeastCosts costs;
  const Result<> disk = measure_disk(folder, costs);
  TRY(remove_tree(folder));
  TRY(disk);
  TRY(measure_sockets(costs));
  TRY(measure_signatures(costs));
  measure_bytes(costs);
  costs.wake_up = {median_us(thread_cpu, 4, [] { std::this_thread::sleep_for(200us); })};
  return costs;
}

}  // namespace toruscast::lab
