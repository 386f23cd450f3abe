// Keeps the late write of a deposed owner from outranking the new owner's value.
//
// On a topic with approvals, such a write would take that value out of force. So from level 4 on,
// an owner first announces an approved change in two reserved rows, and makes it only once those
// are final. Every later takeover then finds the announcement, and finishes the change. A write
// that comes late thus equals what the new owner has. See journal/handing-over.md.
#pragma once

#include "standby/controller_parts.h"
#include "standby/table_copy.h"
#include "wire/reserved_keys.h"

namespace toruscast::standby {

// Publishes the change that the encoded values of kIntentKey and kIntentValueKey announce, without
// its conditions and its reserved keys. A thief can write any rows, so for a change that is refused
// it returns 0.
tl::expected<Seq, Refusal> finish_announced_change(ByteSpan record_row, ByteSpan value_row,
                                                   const Publish& publish);

// For one topic on one controller. One change is announced at a time, and all others wait for it.
class WriteIntent {
 public:
  WriteIntent(const ControllerParts& parts, std::string topic)
      : parts_(parts), topic_(std::move(topic)) {}

  // In place of Node::publish(), on the topic's owner. After kNotReady, ask again.
  tl::expected<Seq, Refusal> publish(const MessageView& message, Time now);
  // Also by an earlier try with its publish id. If so, a takeover may make this change or have made
  // it, and it must not be called refused.
  bool has_announced(const MessageView& message) const;
  Time last_announced_at() const { return last_announced_at_; }
  // Whether it has written since its last step, and no publisher has been admitted for that.
  bool needs_step() const { return needs_step_; }
  // Withdraws an announcement whose publisher has gone. Returns when to call it again.
  Time step(Time now);

 private:
  struct Announcement {
    Digest id{};
    bool has_value = false;  // Its first row has been admitted.
    Seq seq{};               // of its record, or 0 while that has yet to be admitted
    Time asked_at{};
    bool is_over = false;  // The change is made, refused or abandoned, and the rows are to go.
    Seq withdrawn_at{};
  };

  bool is_announcing(const MessageView& message) const;
  bool has_used_id(std::string_view id) const;
  // False also for a change that is going to be refused, or that leaves no room for the two rows.
  bool must_announce(const MessageView& message) const;
  tl::expected<Seq, Refusal> announce(const MessageView& message);
  tl::expected<Seq, Refusal> write(const MessageView& message);
  tl::expected<Seq, Refusal> delete_rows();
  // False if it must try again.
  bool finish_if_contested();
  Bytes read_row(const state::Slot& slot) const;  // empty if there is none
  bool is_final(Seq seq, Time now) const;
  // For rows from before a restart, or that a takeover has copied.
  std::optional<Announcement> find_in_table() const;

  const ControllerParts& parts_;
  const std::string topic_;
  const state::Slot record_slot_ = state::slot_of(topic_, kIntentKey);
  const state::Slot value_slot_ = state::slot_of(topic_, kIntentValueKey);
  std::optional<Announcement> announced_;
  Time last_announced_at_ = Time::min();
  Seq written_;
  bool needs_step_ = false;
};

}  // namespace toruscast::standby
