#include "log/renumbering.h"

namespace toruscast {
namespace {

// The last message on which the node is locked, or 0. The controller may have acknowledged it.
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

// A run of a controller that came drained into this epoch removes the mark before it seals
// anything.
bool has_sent_nothing_since_a_clean_stop(const LoggedStream& own) {
  return own.newest() && own.newest()->header().incarnation < own.facts().acceptor.complete_below;
}

bool has_not_run_since_a_clean_stop(const LoggedStream& own) {
  return own.facts().acceptor.promised < own.facts().acceptor.complete_below;
}

Result<> check_drained(const LogOptions& options, const Recovered& log) {
  for (const auto& [source, resume_after] : options.resume_after) {
    const LoggedStream* stream = log.streams.find(source);
    if (!stream) continue;
    if (const Seq locked = last_locked_seq(*stream); locked != Seq()) {
      return fail("source {} may have acknowledged messages up to seq {} that are only staged here",
                  source, locked);
    }
    if (last_decided_seq(*stream) > resume_after) {
      return fail("this node has delivered seq {} of source {}, whose `resume_after` is {}",
                  last_decided_seq(*stream), source, resume_after);
    }
    // Back in epoch 1, a controller asks for no proof that it was drained.
    if (options.epoch < log.epoch && source == options.own_source && source == log.drained &&
        !has_sent_nothing_since_a_clean_stop(*stream)) {
      return fail(
          "this controller has led in that epoch and did not stop cleanly while it was ready, so "
          "other nodes may have entries that it lacks. Do not empty its data folder. If it cannot "
          "become ready there, seed it as \"The way back\" in renumbering.md says");
    }
  }
  return {};
}

}  // namespace

Result<> enter_epoch(Disk& disk, const LogOptions& options, Recovered& recovered, WallTime now) {
  if (recovered.epoch == 0 || recovered.epoch == options.epoch) return {};

  // Recovery has left out what was staged under another node id.
  LogOptions as_written = options;
  as_written.self = recovered.writer;
  as_written.on_entry = nullptr;
  const Result<Recovered> log = recover(disk, &as_written, now);
  TRY(log);
  if (const Result<> drained = check_drained(options, *log); !drained) {
    return fail(
        "the config is of epoch {0}, but the log is of epoch {1} and was not drained: {2}. Nothing "
        "was changed. Start the cluster with its configs of epoch {1}, and drain it. If only this "
        "node missed the draining, see renumbering.md",
        options.epoch, log->epoch, drained.error());
  }

  recovered.is_foreign = true;
  recovered.drained.reset();
  if (!options.own_source || log->in_doubt(*options.own_source)) return {};
  const LoggedStream* own = log->streams.find(*options.own_source);
  if (own && has_not_run_since_a_clean_stop(*own) &&
      last_decided_seq(*own) == options.resume_after.at(*options.own_source)) {
    recovered.drained = options.own_source;
  }
  return {};
}

}  // namespace toruscast
