#include "log/renumbering.h"

#include "wire/end_of_epoch.h"

namespace toruscast {
namespace {

// The last message on which the node is locked, or 0. The controller may have acknowledged it.
// But up to a receipt's seq, more than half of the nodes have delivered all that was acknowledged.
Seq last_locked_seq(const LoggedStream& stream) {
  Seq last;
  for (const StagedEntry& staged : stream.staged()) {
    const Header& header = staged.entry->header();
    if (staged.is_locked() && header.count > 0) last = header.last_seq();
  }
  return last;
}

Seq last_decided_seq(const LoggedStream& stream) {
  return stream.newest() ? stream.newest()->header().next_seq() - 1 : stream.last_seq();
}

Result<> check_drained(const LogOptions& options, const Recovered& log) {
  for (const auto& [source, end] : options.earlier_epoch_ends) {
    const LoggedStream* stream = log.streams.find(source);
    if (!stream) continue;
    if (const Seq locked = last_locked_seq(*stream); locked > end) {
      return fail("source {} may have acknowledged messages up to seq {} that are only staged here",
                  source, locked);
    }
    if (end == Seq() && stream->newest()) {
      return fail("source {} has run before, so it needs a `receipt` in place of `first_epoch`",
                  source);
    }
    if (last_decided_seq(*stream) > end) {
      return fail("this node has delivered seq {} of source {}, whose `receipt` is for seq {}",
                  last_decided_seq(*stream), source, end);
    }
    if (!stream->newest() || last_decided_seq(*stream) < end) continue;
    if (ended_epoch(*stream->newest()) != options.epoch - 1) {
      return fail(
          "this node has delivered seq {} of source {}, but that did not end the epoch as its "
          "`receipt` says",
          end, source);
    }
    const auto generation = options.earlier_epoch_generations.find(source);
    if (generation != options.earlier_epoch_generations.end() &&
        generation_of(stream->newest()->header().incarnation) < generation->second) {
      return fail("the `receipt` of source {} is from before its revocation", source);
    }
  }
  return {};
}

}  // namespace

Result<> enter_epoch(Disk& disk, const LogOptions& options, Recovered& recovered, WallTime now) {
  if (recovered.epoch == 0 || recovered.epoch == options.epoch) return {};
  if (options.epoch < recovered.epoch) {
    return fail(
        "the config is of epoch {}, but the log is of epoch {}, and an epoch that has ended never "
        "runs again. Nothing was changed. Give this node its newest config",
        options.epoch, recovered.epoch);
  }

  // Recovery has left out what was staged under another node id.
  LogOptions as_written = options;
  as_written.self = recovered.writer;
  as_written.on_entry = nullptr;
  const Result<Recovered> log = recover(disk, &as_written, now);
  TRY(log);
  if (const Result<> drained = check_drained(options, *log); !drained) {
    return fail(
        "the config is of epoch {}, but the log is of epoch {} and was not drained: {}. Nothing "
        "was changed. See \"If a daemon refuses\" in renumbering.md",
        options.epoch, log->epoch, drained.error());
  }
  recovered.is_foreign = true;
  // The acceptors of this epoch know nothing of what was bid, promised or staged in another. So its
  // controller could lead below such a promise, and this node would then stage nothing for it.
  for (auto& [source, stream] : recovered.streams) {
    stream.drop_staged();
    stream.set_acceptor_state({.forgot = stream.facts().acceptor.forgot});
  }
  return {};
}

}  // namespace toruscast
