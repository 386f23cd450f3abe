// How much each format of order shrinks, and what that costs. The sizes are those of the peak mix.
// Times are the least CPU time of several passes, in microseconds for a message.
#include "wire/compression.h"

#include <fmt/format.h>

#include <ctime>
#include <random>

#include "base/result.h"
#include "lab/load/orders.h"
#include "lab/load/payloads.h"

using namespace toruscast;
using namespace toruscast::lab;

namespace {

constexpr std::array kNames = {"LZ4", "quick zstd", "thorough zstd"};

double least_us(size_t messages, auto pass) {
  std::clock_t least = std::numeric_limits<std::clock_t>::max();
  for (int attempt = 0; attempt < 9; ++attempt) {
    const std::clock_t start = std::clock();
    for (size_t i = 0; i < messages; ++i) pass(i);
    least = std::min(least, std::clock() - start);
  }
  return 1e6 * least / CLOCKS_PER_SEC / messages;
}

void measure_one(std::string_view name, double mean_kb, Compressor compressor, auto fill) {
  const TrafficModel model{.per_s = 10'000 / mean_kb, .duration = 1s, .mean_kb = mean_kb};
  const std::vector<Planned> plan = generate_traffic(model, std::array{NodeId(0)});
  std::vector<Bytes> data(plan.size()), blocks(plan.size());
  std::vector<StoredData> stored;
  double plain_bytes = 0, stored_bytes = 0;
  Bytes scratch;
  for (size_t i = 0; i < plan.size(); ++i) {
    data[i].resize(plan[i].bytes);
    fill(i, plan[i], data[i]);
    stored.push_back(compress(data[i], blocks[i], compressor));
    INVARIANT(same_bytes(decompress(stored[i], scratch), data[i]));
    plain_bytes += data[i].size();
    stored_bytes += stored[i].stored.size();
  }
  fmt::print("| {} | {} KB | {} | {:.2f} | {:.1f} | {:.1f} |\n", name, mean_kb,
             kNames[static_cast<size_t>(compressor)], plain_bytes / stored_bytes,
             least_us(plan.size(), [&](size_t i) { compress(data[i], scratch, compressor); }),
             least_us(plan.size(), [&](size_t i) { decompress(stored[i], scratch); }));
}

void measure(std::string_view name, double mean_kb, auto fill) {
  using enum Compressor;
  for (const Compressor compressor : {kLz4, kQuickZstd, kThoroughZstd})
    measure_one(name, mean_kb, compressor, fill);
}

}  // namespace

int main() {
  const Payloads payloads;
  std::mt19937_64 seeds(std::random_device{}());
  fmt::print(
      "| data | mean size | compressor | ratio | compress, us | decompress, us |\n"
      "|---|--:|---|--:|--:|--:|\n");
  for (const double mean_kb : {10, 64}) {
    for (size_t format = 0; format < kOrderFormatNames.size(); ++format) {
      measure(kOrderFormatNames[format], mean_kb, [&](size_t, const Planned&, Bytes& data) {
        write_order(static_cast<OrderFormat>(format), seeds(), data);
      });
    }
    measure("the lab's mix", mean_kb, [&](size_t i, Planned planned, Bytes& data) {
      planned.is_real_order = true;
      payloads.fill(i, planned, data);
    });
    measure("random bytes", mean_kb,
            [&](size_t i, const Planned&, Bytes& data) { payloads.fill(i, data); });
  }
}
