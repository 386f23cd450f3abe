// One node's share of the protocol. It has no sockets, files, threads or clock.
#pragma once

#include <memory>

#include "base/working_set.h"
#include "broadcast/round_trips.h"
#include "broadcast/settings.h"
#include "broadcast/status.h"
#include "consensus/refusal.h"
#include "consensus/seal_job.h"
#include "ports/links.h"
#include "ports/store.h"

namespace toruscast {

class AdmissionControl;
class LinkScheduler;
struct PinnedId;
class Quorum;
class SettleNoteWriter;
class Stamper;
class StoppedAcceptor;

// Tell it what happened, then call step(). It sends frames and writes to the store as it goes.
class Node final : public LinkListener {
 public:
  // `settings` has passed check_settings().
  Node(Settings settings, Store& store, Links& links, Time now);
  ~Node() override;

  // Goes on with a later version of the manifest, or with other secrets. A source that the change
  // does not begin anew keeps all its work in progress. If steps_down() holds, nothing more is
  // acknowledged. A node that becomes a controller then needs its stamper and its admission
  // control.
  void adopt(Settings next, Time now);
  // Whether this controller's run would end with those settings.
  bool steps_down(const Settings& next) const;
  // Called just before a controller's run ends, while acknowledgeable() still holds.
  void on_stepping_down(std::function<void()> callback);

  void link_up(Port port) override;
  void link_down(Port port) override;
  void link_held_by_twin(Port port) override;
  void link_damaged(Port port) override;
  void receive(Port port, ByteSpan frame) override;
  void add_to(WorkingSet& set) const;
  // A service has had a frame that no healthy neighbour sends.
  void count_bad_frame(Port port);

  // Ask before publish(). A controller that was paused or cut off may have missed a change of its
  // topics, and would acknowledge values that the version in force does not keep.
  tl::expected<void, Refusal> check_version_is_current(Time now) const;
  // The message's seq. Acknowledge it once acknowledgeable() has reached that. A
  // publish id that was seen before gives its first seq again.
  tl::expected<Seq, Refusal> publish(const MessageView& message);
  // The same, with the rights of a takeover: see PublishedBy.
  tl::expected<Seq, Refusal> publish_for_takeover(const MessageView& message);
  Seq acknowledgeable() const;
  // Has the sentinels speak at once for the message that publish() has just admitted.
  void mark_awaited();
  // The publisher of the message that publish() has just admitted waits for no other answer. The
  // next seal is then hurried: see SealPacer.
  void hurry_seal();
  bool is_seal_hurried() const;
  // How many admitted messages wait for a seal to begin.
  size_t unsealed_messages() const;
  // On a controller: adds an entry that replaces its offers. False if it cannot just now.
  bool offer_blobs(const BlobOffers& offers);
  // If so, it will acknowledge nothing more, and what it has admitted may or may not be delivered.
  bool is_forked_controller() const;
  // It is a controller, and cannot publish on any topic just now.
  bool is_recovering() const;
  // False only if no earlier try with this message's id can have been sent. It sends nothing.
  bool may_be_retry(const MessageView& message);
  // The message's id does not age while the result lives. Null if it cannot be judged just now.
  std::shared_ptr<const PinnedId> pin_id(const MessageView& message);
  // What has been published goes out once it is sealed. Ask for a job before each step(), run it
  // anywhere, and hand it back. There is one at a time, and what is published meanwhile makes up
  // the next. Null if there is none to begin.
  std::unique_ptr<SealJob> begin_seal(Time now);
  void finish_seal(const SealJob& job);
  // It is shown each entry of those jobs, with a time at which that had not yet left the node.
  void on_sealed(std::function<void(const Entry&, Time)> callback);
  // Before the first step(). It must outlive every later call.
  void set_quorum(const Quorum& quorum);
  // Before the first step(), on a controller that keeps state.
  void set_stamper(Stamper& stamper);
  // On a controller, before its recovery ends.
  void set_note_writer(SettleNoteWriter& writer);
  // Before the first publish(), on a controller.
  void set_admission_control(AdmissionControl& control);
  std::optional<Source> own_source() const;

  // The operator's consent to skip what the neighbours no longer keep. False if there is no gap.
  bool skip_gaps();
  // The operator's consent to go on without publish ids that are lost. False if none are missing.
  bool forget_ids();
  // The operator's consent that this controller recover from the answers of a bare majority of its
  // neighbours, or that this neighbour of one catch up with so few. It is for one source, which
  // need be named only if several wait. It fails unless that would help.
  Result<> force_recovery(std::optional<Source> source);

  // Call after any of the above, after store.durable() has moved, after a link that had no room
  // has drained, and at the time returned.
  Time step(Time now);
  // Whether the node writes nearly all its links in each turn anyway.
  void set_busy(bool is_busy);
  // It is told the length of this node's turns, and knows that of the neighbours'.
  LinkScheduler& link_scheduler();
  // How long it rests between two turns while it is busy.
  void set_turn_interval(Duration interval, Time now);
  // See Context::has_cores.
  void set_has_cores(bool has_cores);
  // See NodeLag::value().
  Duration lag() const;
  // Whether its links are full, at a rate below that of a storm.
  bool has_slow_links() const;
  // What the last step has left that should not wait for a turn.
  Urgency take_urgency();
  const RoundTrips& round_trips() const;
  // The round trip without queues on the slowest link, once the fault budget's worth are set aside.
  Duration least_round_trip() const;
  // See Stream::retention_used().
  double retention_used(Source source) const;
  // The first entry of the source that this neighbour last said it lacks, while its window is open.
  std::optional<Index> neighbours_next(Port port, Source source) const;
  // Null unless this node is a neighbour of that revoked controller, and has stopped voting.
  StoppedAcceptor* stopped_acceptor(Source source);
  // The scheduler, through which the parts beside the protocol send their frames too.
  Links& links();

  // So much time has passed that `now` does not count, because the machine was suspended.
  void note_suspension(Duration length);
  // Since when other work than the log's commits has had no answer from the disk, if it waits.
  void note_disk_wait(std::optional<Time> since);
  // Whether a write has waited so long that this node is not ready.
  bool disk_lags(Time now) const;
  Status status(Time now) const;
  // As much of that as an answer about this source's state rests on: the source's own status, and
  // how fresh the manifest is. It costs the same however many sources there are.
  Status status_of(Source source, Time now) const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace toruscast
