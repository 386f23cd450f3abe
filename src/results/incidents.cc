#include "results/incidents.h"

#include <algorithm>

namespace toruscast::results {

bool Incidents::covers(Source source, SkippedSeqs seqs) const {
  return std::ranges::any_of(gaps_, [&](const Gap& gap) {
    return gap.source == source && gap.seqs.contains(seqs.first) && gap.seqs.contains(seqs.last);
  });
}

std::optional<Incidents::Gap> Incidents::add(Gap gap) {
  for (Gap& earlier : gaps_) {
    if (earlier.source != gap.source || earlier.seqs.last + 1 != gap.seqs.first) continue;
    earlier.seqs.last = gap.seqs.last;
    return std::nullopt;
  }
  std::optional<Gap> oldest;
  if (gaps_.size() == kMaxGaps) {
    oldest = gaps_.front();
    gaps_.erase(gaps_.begin());
  }
  gaps_.push_back(gap);
  return oldest;
}

bool Incidents::drop_after(Source source, Seq last) {
  bool has_changed = interruption && interruption->source == source && interruption->seq > last;
  if (has_changed) interruption.reset();
  for (Gap& gap : gaps_) {
    if (gap.source != source || gap.seqs.last <= last) continue;
    gap.seqs.last = last;
    has_changed = true;
  }
  std::erase_if(gaps_, [](const Gap& gap) { return gap.seqs.first > gap.seqs.last; });
  return has_changed;
}

// A seq of zero stands for no interruption.
void Incidents::write(Writer& out) const {
  const Interruption latest = interruption.value_or(Interruption());
  const int64_t unix_s = std::max<int64_t>(latest.at.time_since_epoch() / 1s, 0);
  out(latest.source, latest.seq, static_cast<uint32_t>(unix_s), static_cast<uint8_t>(gaps_.size()));
  for (const Gap& gap : gaps_) out(gap.source, gap.seqs.first, gap.seqs.last);
}

std::optional<Incidents> Incidents::read(Reader& in) {
  Interruption latest;
  uint32_t unix_s = 0;
  uint8_t gaps = 0;
  in(latest.source, latest.seq, unix_s, gaps);
  if (gaps > kMaxGaps) return std::nullopt;
  Incidents incidents;
  latest.at = WallTime(std::chrono::seconds(unix_s));
  if (latest.seq != Seq()) incidents.interruption = latest;
  incidents.gaps_.resize(gaps);
  for (Gap& gap : incidents.gaps_) in(gap.source, gap.seqs.first, gap.seqs.last);
  return in.ok() ? std::optional(std::move(incidents)) : std::nullopt;
}

}  // namespace toruscast::results
