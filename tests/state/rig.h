// A controller's stamped stream, and nodes that keep its state on simulated disks.
#pragma once

#include "base/limits.h"
#include "lab/disk/sim_disk.h"
#include "ports/links.h"
#include "state/state_digester.h"

namespace toruscast::state {

constexpr Source kKeeping{1};

inline const Controller kController{kKeeping, NodeId(0), {"launch", "policy", "routes"}};

struct Unsigned : Signer {
  Bytes sign(ByteSpan) const override { return {0}; }
};

struct Author {
  explicit Author(std::vector<std::string> topics = {"routes"}) {
    restart_as_before(std::move(topics));
  }

  // It adds a version of the manifest, which the digester is not told of.
  void change(std::vector<std::string> state_topics,
              std::vector<std::string> topics = kController.topics) {
    for (const std::string& topic : state_topics) {
      if (std::ranges::count(topics, topic) == 0) topics.push_back(topic);
    }
    controller.set_topics(++settings.manifest, topics, state_topics);
  }

  // Under a new version.
  void restart(std::vector<std::string> state_topics,
               std::vector<std::string> topics = kController.topics) {
    change(std::move(state_topics), std::move(topics));
    restart_as_before(controller.state_topics);
  }

  // Under the same version, as a controller did before there was a manifest.
  void restart_as_before(std::vector<std::string> state_topics) {
    controller.state_topics = std::move(state_topics);
    digester.emplace(keeper, settings, kKeeping);
    digester->resume(last, {});
  }

  EntryPtr publish(std::string_view topic, std::string_view key, std::string_view data,
                   Change change = {}, ByteSpan blob = {}) {
    Header header{kKeeping, Index(1), Incarnation(1), Seq(1), 1};
    header.manifest = controller.terms_since;
    if (last) {
      header.index = last->index() + 1;
      header.first_seq = last->header().next_seq();
      header.previous = last->digest();
    }
    const StoredMessage message = uncompressed(
        {.topic = topic, .key = key, .data = as_bytes(data), .blob = blob, .change = change});
    INVARIANT(!digester->admit(message, header.index, header.first_seq));
    Bytes body;
    append_stored(body, message);
    append_stamp(body, digester->stamp());
    last = Entry::seal(header, body, ClusterId{}, Unsigned());
    keeper.apply(*last);
    return last;
  }

  const Rows& rows() const { return keeper.table(kKeeping).rows(); }

  Settings settings{.controllers = {kController}};
  Controller& controller = settings.controllers.front();
  SimDisk disk{0};
  Keeper keeper{disk};
  std::optional<StateDigester> digester;
  EntryPtr last;
};

struct Holder {
  explicit Holder(uint64_t seed = 1) : disk(seed) { open(); }

  void open() { INVARIANT(try_open()); }

  Result<> try_open() {
    log.reset();
    keeper.emplace(disk, max_keys);
    keeper->expect_trimming();
    if (allows_packs) keeper->shelf().allow_packs();
    LogOptions options{.limits = limits, .staging_for = staging_for, .salt = ++starts};
    options.rates = rates;
    options.on_entry = options.on_append = [this](const Entry& entry) { keeper->apply(entry); };
    options.keep_from = [this](Source source) { return keeper->keep_from(source); };
    options.unsaved_values = [this] { return keeper->unsaved_values(); };
    options.unsaved_entries = [this](Source source) { return keeper->unsaved_entries(source); };
    options.save_state = [this](const Entry& entry) { return keeper->save_now(entry); };
    options.on_recovered = [this](const TailDamage&) {
      keeper->discard_replaced_files();
      return Result<>();
    };
    options.settled = settled;
    auto opened = Log::open(disk, options, wall);
    TRY(opened);
    log = std::move(*opened);
    return keeper->open(*log);
  }

  // Skips to it if it must.
  Result<> deliver(const EntryPtr& entry) {
    log->skip_to(kKeeping, entry->index());
    log->append(entry);
    return commit();
  }

  Result<> commit() {
    while (true) {
      if (auto chore = log->begin_chore(wall)) {
        TRY(chore->run());
        log->finish_chore(std::move(chore));
      }
      auto commit = log->begin_commit(wall);
      if (!commit) return {};
      TRY(commit->run());
      log->finish_commit(std::move(commit));
    }
  }

  Result<> pass_a_second() {
    keeper->step(now += 1s);
    while (auto chore = keeper->shelf().begin_chore()) {
      TRY(chore->run());
      keeper->shelf().finish_chore(std::move(chore));
    }
    return {};
  }

  const Table& table() const { return keeper->table(kKeeping); }
  std::optional<std::string> get(std::string_view key) {
    const auto value = keeper->read(kKeeping, slot_of("routes", key));
    if (!value) return std::nullopt;
    Bytes scratch;
    return std::string(as_text(decompress(decode_value(*value)->message.data, scratch)));
  }

  SimDisk disk;
  LogLimits limits{.retain_bytes = 128 * KiB, .retain_age = 1h};
  std::vector<Source> staging_for;
  std::vector<std::pair<Source, SourceRate>> rates;
  std::function<Index(Source)> settled;
  size_t max_keys = kDefaultStateKeys;
  bool allows_packs = false;
  std::optional<Keeper> keeper;
  std::unique_ptr<Log> log;
  uint64_t starts = 0;
  Time now{1h};
  WallTime wall{1h};
};

// A ring has no fault budget, so the word of one neighbour is enough there.
inline const Settings kOnARing{.shape = *Shape::parse("3")};

inline Bytes encoded(const Frame& frame) {
  Bytes bytes;
  encode_frame(frame, bytes);
  return bytes;
}

// All that is around a courier.
struct Void final : Links {
  void send(Port, const Frame& frame) override {
    Bytes bytes;
    encode_frame(frame, bytes);
    INVARIANT(bytes.size() <= kMaxFrameBytes);
    sent_bytes += bytes.size();
  }
  bool has_room(Port) const override { return true; }

  size_t sent_bytes = 0;
};

}  // namespace toruscast::state
