// One controller's key, with the record and the copies that its rollouts keep beside it.
#pragma once

#include "base/time.h"
#include "rollout/record.h"
#include "wire/blob_ref.h"

namespace toruscast::client {

// Every call throws Error if the node cannot answer. It may be used on several threads at once.
class VersionedKey {
 public:
  struct StoredRecord {
    Seq seq;  // 0 if the key has never had a rollout
    rollout::Record record;
  };
  // What is known of a value without reading it.
  struct Stat {
    Seq seq;  // 0 if there is none
    std::string publish_id;
  };
  // A value whose bytes, if it is large, have not been asked for. The node reads all of them first.
  struct Unopened {
    Delivery value;
    BlobRef blob;

    uint64_t size() const { return blob.size + value.message.data.size(); }
  };
  static constexpr std::chrono::milliseconds kPatience = 30s;
  // A publish waits for its answer until this returns true.
  using GivesUp = std::function<bool()>;

  VersionedKey(std::string socket, std::string topic, std::string key, Source source)
      : socket(std::move(socket)), topic(std::move(topic)), key(std::move(key)), source(source) {}

  Stat stat() const { return stat(key); }
  std::optional<Unopened> look_up() const { return look_up(key); }
  // It waits so long for a large value that the node is still fetching.
  Delivery open(Unopened found, std::chrono::milliseconds patience = kPatience) const;
  StoredRecord read_record() const;
  std::optional<Unopened> look_up_copy(rollout::Copy copy) const;
  std::optional<Delivery> read_copy(rollout::Copy copy,
                                    std::chrono::milliseconds patience = kPatience) const;

  // These are for the controller. Each is refused if what it rests on has changed meanwhile.
  Seq write_record(const StoredRecord& changed, const GivesUp& gives_up) const;
  rollout::Copy write_copy(uint8_t number, Message value, const GivesUp& gives_up) const;
  void erase_copy(rollout::Copy copy, const GivesUp& gives_up) const;
  // Makes the trial's value the key's own.
  Seq keep(const rollout::Trial& trial, Message value, const GivesUp& gives_up) const;
  // Ends that trial, unless that has been done, and returns the record. It is withdrawn for
  // `reason` unless its value has been kept, and after this call it no longer can be.
  StoredRecord close(uint64_t trial_id, std::string_view reason, Time deadline) const;

  const std::string socket;
  const std::string topic;
  const std::string key;
  const Source source;
  // On a topic that needs approvals, the node otherwise gives no copy that is older than the value.
  bool reads_history = false;

 private:
  Stat stat(const std::string& any_key) const;
  std::optional<Unopened> look_up(const std::string& any_key) const;
  Seq publish(Message message, const GivesUp& gives_up) const;
  StoredRecord try_to_close(uint64_t trial_id, std::string_view reason, Time deadline) const;
};

VersionedKey::GivesUp at(Time deadline);

// Calls `attempt` until it does not throw Error, and throws the last one once `gives_up`.
void retry(const VersionedKey::GivesUp& gives_up, const std::function<void()>& attempt);

// The value that the key had before its current one, or nothing if no earlier value is left. It
// throws Error if it cannot tell that the newest of those is the one.
std::optional<Delivery> find_previous_version(const VersionedKey& key);
// False if the node can show that the key has had no value after that seq, but for the one that the
// trial keeps.
bool may_have_been_published(const VersionedKey& key, Seq after, const rollout::Trial& trial);
// The key's value with that seq: the current one, one that a rollout has saved, or one in the log.
std::optional<Delivery> find_version(const VersionedKey& key, Seq seq,
                                     std::chrono::milliseconds patience = VersionedKey::kPatience);

}  // namespace toruscast::client
