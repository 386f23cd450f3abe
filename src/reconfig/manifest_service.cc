#include "reconfig/manifest_service.h"

#include "log/level_mark.h"
#include "reconfig/checked_file.h"
#include "reconfig/tuning.h"

namespace toruscast::reconfig {

// A node can relay without these files, so a failure does not stop it.
struct ManifestService::Chore final : Commit {
  explicit Chore(Disk& its_disk) : disk(its_disk) {}

  Result<> run() override {
    if (new_level) outcome = write_level_mark(disk, *new_level);
    for (const auto& [name, content] : files) {
      if (outcome) outcome = write_checked_file(disk, name, content);
    }
    // planted: a-ballot-is-stated-before-it-is-durable
    if (outcome) outcome = disk.sync_directory();
    return {};
  }

  Disk& disk;
  std::vector<std::pair<std::string, Bytes>> files;
  ManifestVersion version;  // the newest that is on the disk afterwards
  std::optional<Level> new_level;
  bool has_ballot = false;
  bool has_fence_ballot = false;
  bool has_queue = false;
  Result<> outcome;
};

ManifestService::ManifestService(const Settings& settings, ManifestStore& store, Disk& disk,
                                 bool has_lost_disk)
    : settings_(settings),
      store_(store),
      disk_(disk),
      queued_(store.history().at(settings.manifest), disk) {
  if (std::ranges::count(settings.sentinels, settings.self, &Sentinel::node) > 0)
    voter_.emplace(settings, store, disk, has_lost_disk);
}

// The step gives the sentinel's first statement its ballot.
void ManifestService::start(quorum::QuorumService& quorum, Links& links, Pusher::Publish publish,
                            StoppingStreams streams, Time now) {
  quorum_ = &quorum;
  sync_.emplace(store_, links, settings_.shape.links());
  fences_.emplace(settings_, store_, disk_, links, std::move(streams));
  pusher_.emplace(settings_, store_, quorum, *fences_, queued_, std::move(publish));
  step(now);
}

void ManifestService::link_up(Port port) {
  sync_->link_up(port);
  fences_->set_link(port, true);
}

void ManifestService::link_down(Port port) {
  sync_->link_down(port);
  fences_->set_link(port, false);
}

bool ManifestService::receive(Port port, ByteSpan frame) {
  return Frames::dispatch(frame, [&]<class Kind>(const Kind& kind) {
    if constexpr (requires { fences_->receive(port, kind); }) {
      return fences_->receive(port, kind);
    } else {
      return sync_->receive(port, kind);
    }
  });
}

Time ManifestService::step(Time now) {
  Time wake = queued_.step(now);
  if (voter_) wake = std::min(wake, voter_->step(*quorum_, now));
  wake = std::min(wake, fences_->step(quorum_->is_in_doubt(), now));
  return std::min(
      {wake, sync_->step(now), pusher_->step(now), retry_at_ > now ? retry_at_ : Time::max()});
}

void ManifestService::note_logged(const Entry& entry) {
  if (voter_) voter_->candidates().note_logged(entry);
  queued_.note_logged(entry);
}

// A former key will do, since its holder may not know yet that it is to use the next.
std::vector<Bytes> ManifestService::hand_over(NodeId node, const NodeKeyBytes& key,
                                              ManifestVersion has) const {
  const ManifestHistory& history = store_.history();
  if (has >= history.version()) return {};
  bool is_known = false;
  for (ManifestVersion version = kFirstManifest; version <= history.version(); ++version) {
    const NodeKeys& keys = history.at(version)->node_keys;
    is_known = is_known || (node.value < keys.size() && keys[node] == key && key != kNoNodeKey);
  }
  std::vector<Bytes> frames;
  size_t bytes = 0;
  while (is_known && frames.size() < kVersionsPerHandshake && bytes < kBytesPerHandshake) {
    std::optional<Bytes> frame = store_.frame_of(++has);
    if (!frame) break;
    bytes += frames.emplace_back(std::move(*frame)).size();
  }
  return frames;
}

bool ManifestService::take_over(ByteSpan frame) {
  const std::optional<CertifiedChange> certified = decode_as<CertifiedChange>(frame);
  return certified && (certified->version <= newest_version() || store_.add(*certified));
}

bool ManifestService::has_unsaved_files() const {
  return store_.saved_version() < store_.history().version() || queued_.has_unsaved_file() ||
         (voter_ && voter_->has_unsaved_file()) || (fences_ && fences_->unsaved_file());
}

std::unique_ptr<Commit> ManifestService::begin_chore(Time now) {
  if (!has_unsaved_files() || now < retry_at_) return nullptr;
  auto chore = std::make_unique<Chore>(disk_);
  chore->version = store_.saved_version();
  while (chore->version < store_.history().version() && chore->files.size() < kVersionsPerChore) {
    ++chore->version;
    chore->files.emplace_back(ManifestStore::file_name(chore->version),
                              store_.frame_of(chore->version).value());
  }
  const Level level = store_.history().at(chore->version)->site.level;
  if (level > settings_.level) chore->new_level = level;
  if (voter_ && voter_->has_unsaved_file()) {
    std::ranges::move(voter_->unsaved_files(), std::back_inserter(chore->files));
    chore->has_ballot = true;
  }
  if (std::optional<Bytes> ballot = fences_ ? fences_->unsaved_file() : std::nullopt) {
    chore->files.emplace_back(FenceVoter::kFileName, std::move(*ballot));
    chore->has_fence_ballot = true;
  }
  if (queued_.has_unsaved_file()) {
    chore->files.emplace_back(QueuedRevocations::kFileName, queued_.begin_saving());
    chore->has_queue = true;
  }
  return chore;
}

void ManifestService::finish_chore(std::unique_ptr<Commit> chore, Time now) {
  const auto& finished = static_cast<const Chore&>(*chore);
  write_error_ = finished.outcome ? "" : finished.outcome.error();
  if (!finished.outcome) {
    retry_at_ = now + kSaveRetryWait;
    return;
  }
  store_.note_saved(finished.version);
  if (finished.has_ballot) voter_->note_saved();
  if (finished.has_fence_ballot) fences_->note_saved();
  if (finished.has_queue) queued_.note_saved();
}

}  // namespace toruscast::reconfig
