// A simulated node's files of large values, and the threads that would work on them.
#include "lab/sim/machine_process.h"

namespace toruscast::lab {

// As the daemon's scan of its folder does. Damage to the disk may have taken all these files too.
void Machine::find_blobs(blobs::BlobStore& store, bool is_damaged, bool is_blank) {
  if (is_damaged && (is_blank || blob_random_.one_in(2))) {
    ledger_.value_audit().note_loss(id());
    blob_disk_.files.clear();
    blob_disk_.floors.clear();
  }
  // An upload has no digests in its name until it has ended.
  std::erase_if(blob_disk_.files,
                [](const auto& each) { return each.first.ref.table == Digest{}; });
  for (const auto& [blob, files] : blob_disk_.files) {
    if (files.is_committed)
      store.restore(
          {.id = blob, .seq = files.seq, .is_young = files.is_young, .served = files.served});
  }
  for (const auto& [blob, files] : blob_disk_.files) {
    if (!files.is_committed) store.restore_unfinished(blob);
  }
  for (const auto& [source, floor] : blob_disk_.floors) store.restore_floors(source, floor);
}

void Machine::begin_blob_jobs() {
  if (blob_disk_.jobs.empty() || std::exchange(process_->has_blob_jobs, true)) return;
  schedule<&Machine::run_blob_jobs>(clock_.now() +
                                    blob_random_.spread(5us, 2 * options_.sync_time));
}

// If they are held up, the step that follows the hold begins them again.
void Machine::run_blob_jobs() {
  process_->has_blob_jobs = false;
  if (process_->paused || is_blob_disk_hung_) return;
  blob_disk_.run();
  ledger_.value_audit().note_disk(id(), blob_disk_, process_->log);
  wake();
}

// The process is about to die, and only the first few jobs have taken effect.
void Machine::abandon_blob_jobs() {
  if (blob_disk_.jobs.empty()) return;
  blob_disk_.jobs.resize(is_blob_disk_hung_ ? 0 : blob_random_.between(0, blob_disk_.jobs.size()));
  blob_disk_.run();
  ledger_.value_audit().note_disk(id(), blob_disk_, process_->log);
}

// A power cut may undo any write to files that have not been committed.
void Machine::tear_blobs() {
  for (auto& [blob, files] : blob_disk_.files) {
    Bytes& torn = blob_random_.one_in(4) ? files.table : files.data;
    if (!files.is_committed && !torn.empty() && blob_random_.one_in(2))
      torn[blob_random_.below(torn.size())] ^= 1;
  }
}

void Machine::fill_disk(std::optional<uint64_t> free_bytes) {
  disk_.set_capacity(free_bytes ? std::optional(disk_.used_bytes() + *free_bytes) : std::nullopt);
  blob_disk_.capacity = free_bytes ? blob_disk_.used() + *free_bytes : blobs::MemoryDisk().capacity;
}

void Machine::set_blob_disk_hung(bool is_hung) {
  is_blob_disk_hung_ = is_hung;
  if (process_ && !blob_disk_.jobs.empty()) wake();
}

bool Machine::has_value(const blobs::BlobId& blob) const {
  const auto found = blob_disk_.files.find(blob);
  return found != blob_disk_.files.end() && found->second.is_committed;
}

}  // namespace toruscast::lab
