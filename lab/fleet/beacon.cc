#include "lab/fleet/beacon.h"

#include <poll.h>

#include <cstring>

namespace toruscast::lab {
namespace {

constexpr RunTime kBeat = 50ms;
// What a power cut loses is the newest, so the checkpoint must be newer than any beat.
constexpr Duration kCheckpointEvery = 4ms;
constexpr Duration kSilence = 2s;
// Time for every host to hear of the start, set its clock and subscribe to its nodes.
constexpr Duration kCountdown = 2s;
constexpr Duration kPatience = 240s;

using Notice = Bulletin::Notice;

Time steady_now() { return std::chrono::steady_clock::now(); }

}  // namespace

Beacon::Beacon(const Scenario& scenario, const Roster& roster, uint64_t run_id, Books& books)
    : roster_(roster),
      run_id_(run_id),
      clock_(books.clock),
      bulletin_(scenario, roster, books),
      peers_(roster.hosts()) {}

Result<> Beacon::open(const Path& checkpoint) {
  socket_ = Fd(::socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const sockaddr_in own = roster_.own_lab_address();
  if (::bind(socket_.get(), reinterpret_cast<const sockaddr*>(&own), sizeof own) != 0) {
    return fail("cannot take UDP port {}: {}", ntohs(own.sin_port), std::strerror(errno));
  }
  if (!checkpoint.empty()) {
    TRY(checkpoint_.emplace(checkpoint, run_id_).open());
    if (const auto saved = checkpoint_->read(bulletin_.notices().size())) resume(*saved);
    checkpoint_thread_ = std::jthread([this](std::stop_token stop) { keep_checkpoint(stop); });
  }
  thread_ = std::jthread([this](std::stop_token stop) { listen(stop); });
  if (roster_.hosts() == 1) return {};
  return await([&] { return introduced_ && (started_ || !away_since_); }, kPatience,
               keeps_time() ? "no other host has called" : "the first host does not answer");
}

// The other hosts learn the time from the first, as they do when they alone have been lost.
void Beacon::resume(const Checkpoint::Contents& saved) {
  bulletin_.read(saved.notices);
  if (!keeps_time()) return;
  start_clock(steady_now() + (saved.zero - std::chrono::system_clock::now()));
  introduced_ = true;
  away_since_ = saved.written;
  for (Peer& peer : peers_) peer.heard = saved.written;
}

void Beacon::keep_checkpoint(std::stop_token stop) {
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kCheckpointEvery)) {
    std::unique_lock lock(mutex_);
    if (!started_ || peers_[roster_.own_place()].reached < Milestone::kReady) continue;
    bulletin_.post();
    const std::vector<Notice> notices(bulletin_.notices().begin(), bulletin_.notices().end());
    lock.unlock();  // A slow write must not spoil the timing of the beats.
    checkpoint_->write(clock_, notices);
  }
}

Result<> Beacon::await_start() {
  return await([&] { return started_; }, kPatience, "not every host has become ready");
}

Result<> Beacon::await(const std::function<bool()>& done, Duration patience,
                       std::string_view what) {
  for (const Time deadline = steady_now() + patience; steady_now() < deadline;) {
    if (std::lock_guard lock(mutex_); done()) return {};
    std::this_thread::sleep_for(10ms);
  }
  return fail("{}; all need the same scenario, options, keys and --hosts, and UDP between them",
              what);
}

std::optional<RunTime> Beacon::away_since() const {
  std::lock_guard lock(mutex_);
  return away_since_;
}

void Beacon::reach(Milestone milestone) {
  std::lock_guard lock(mutex_);
  Milestone& own = peers_[roster_.own_place()].reached;
  own = std::max(own, milestone);
}

bool Beacon::all_have_reached(Milestone milestone) const {
  std::lock_guard lock(mutex_);
  return (keeps_time() ? slowest() : peers_[0].reached) >= milestone;
}

Milestone Beacon::slowest() const { return std::ranges::min(peers_, {}, &Peer::reached).reached; }

void Beacon::on_silence(std::function<void(RunTime)> began, std::function<void()> ended) {
  std::lock_guard lock(mutex_);
  silence_began_ = std::move(began);
  silence_ended_ = std::move(ended);
}

ClockFollower Beacon::follower() const {
  std::lock_guard lock(mutex_);
  return follower_;
}

// It lingers, so that the others can learn that this machine is done.
void Beacon::listen(std::stop_token stop) {
  Time end = Time::max();
  for (Time next_beat = steady_now(); steady_now() < end;) {
    if (stop.stop_requested()) end = std::min(end, steady_now() + 10 * kBeat);
    pollfd readable{.fd = socket_.get(), .events = POLLIN};
    const auto wait = std::chrono::ceil<std::chrono::milliseconds>(next_beat - steady_now());
    if (::poll(&readable, 1, std::max<int>(wait.count(), 0)) > 0) receive();
    if (steady_now() < next_beat) continue;
    next_beat = steady_now() + kBeat;
    beat();
  }
}

void Beacon::beat() {
  std::lock_guard lock(mutex_);
  if (started_ && peers_[roster_.own_place()].reached >= Milestone::kReady) bulletin_.post();
  if (keeps_time()) {
    if (!started_ && slowest() >= Milestone::kReady) start_clock(steady_now() + kCountdown);
    return;
  }
  send(0, roster_.lab_address(0), steady_now());
  const RunTime heard = peers_[0].heard;
  const bool silent = heard != kNever && clock_.now() - heard > kSilence &&
                      peers_[roster_.own_place()].reached < Milestone::kSurveyed;
  if (std::exchange(silent_, silent) == silent || !silence_began_) return;
  silent ? silence_began_(heard - kBeat) : silence_ended_();
}

void Beacon::receive() {
  Header header;
  std::vector<Notice> notices(bulletin_.notices().size());
  iovec parts[] = {{&header, sizeof header}, {notices.data(), notices.size() * sizeof(Notice)}};
  sockaddr_in sender{};
  msghdr datagram{&sender, sizeof sender, parts, 2};
  const ssize_t size = ::recvmsg(socket_.get(), &datagram, MSG_TRUNC);
  const Time arrived = steady_now();
  if (size != ssize_t(parts[0].iov_len + parts[1].iov_len) || header.run_id != run_id_ ||
      header.sender >= peers_.size() || (header.sender == 0) == keeps_time()) {
    return;
  }

  std::lock_guard lock(mutex_);
  if (!introduced_) {
    if (header.reached == Milestone::kSurveyed) return;  // the end of an earlier run like this one
    if (header.now != kNever) away_since_ = header.heard_you == kNever ? 0us : header.heard_you;
    if (away_since_ && keeps_time()) start_clock(arrived - header.now);
    introduced_ = true;
  }
  bulletin_.read(notices);
  Peer& peer = peers_[header.sender];
  // A host that had finished and now speaks of a beginning is in a later run like this one.
  if (peer.reached == Milestone::kSurveyed && header.reached < Milestone::kReady) return;
  peer.reached = header.reached;
  if (started_ && header.taking_part) peer.heard = clock_.now();
  keeps_time() ? answer(header, sender) : follow(header, arrived);
}

void Beacon::answer(const Header& question, const sockaddr_in& asker) {
  // What it says of the milestones must not run ahead of what it says of its controllers.
  if (started_ && slowest() >= Milestone::kPublished) bulletin_.post();
  send(question.sender, asker, question.asked);
}

void Beacon::follow(const Header& answer, Time arrived) {
  if (answer.now == kNever) return;
  if (follower_.observe(answer.asked, answer.now, arrived)) start_clock(*follower_.zero());
}

void Beacon::send(size_t host, const sockaddr_in& address, Time asked) {
  const Milestone own = peers_[roster_.own_place()].reached;
  Header header{.run_id = run_id_,
                .sender = roster_.own_place(),
                .asked = asked,
                .now = started_ ? clock_.now() : kNever,
                .heard_you = peers_[host].heard,
                .reached = keeps_time() ? slowest() : own,
                .taking_part = own >= Milestone::kReady};
  const std::span<const Notice> notices = bulletin_.notices();
  iovec parts[] = {{&header, sizeof header},
                   {const_cast<Notice*>(notices.data()), notices.size_bytes()}};
  const msghdr datagram{const_cast<sockaddr_in*>(&address), sizeof address, parts, 2};
  ::sendmsg(socket_.get(), &datagram, 0);  // the next beat makes up for one that is lost
}

void Beacon::start_clock(Time zero) {
  clock_.start_at(zero);
  started_ = true;
}

}  // namespace toruscast::lab
