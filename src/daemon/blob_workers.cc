#include "daemon/blob_workers.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <condition_variable>
#include <deque>
#include <future>
#include <mutex>
#include <ranges>
#include <thread>

#include "daemon/passed_descriptors.h"
#include "wire/value_requests.h"

namespace toruscast {
namespace {

using blobs::BlobId;
using Job = std::function<void()>;

constexpr Duration kIdleThreadLife = 5s;
// Values up to this size have a lane of their own, and so never wait for one that takes seconds.
constexpr uint64_t kShortReadBytes = 8 * MiB;
// Each read holds a descriptor until the loop has passed it on.
constexpr size_t kThreadsPerLane = 2;
// An upload looks this often whether it is still wanted.
constexpr int kUploadPollMs = 100;

// Reads from a client's socket. It returns less if the client ends, falls silent or is dropped.
size_t receive_all(const Fd& socket, std::span<uint8_t> into, const std::weak_ptr<void>& client) {
  size_t filled = 0;
  for (int idle = 0; filled < into.size() && !client.expired();) {
    const ssize_t got = receive_unless_descriptors(socket.get(), into.subspan(filled));
    if (got > 0) {
      filled += got;
      idle = 0;
      continue;
    }
    if (got == 0 || errno != EAGAIN || ++idle * kUploadPollMs * 1ms > blobs::kPublishPatience)
      break;
    pollfd readable{.fd = socket.get(), .events = POLLIN};
    ::poll(&readable, 1, kUploadPollMs);
  }
  return filled;
}

BlobFiles::Upload receive_frame(const BlobFiles& files, uint64_t size,
                                const std::optional<BlobId>& id, const BlobFiles::Input& input) {
  const Bytes expected = value_frame_header(size);
  Bytes header(expected.size());
  const size_t taken = input(header);
  if (header != expected) return {taken, fail("the value's frame does not follow its request")};
  BlobFiles::Upload upload = id ? files.fill(*id, input) : BlobFiles::hash(size, input);
  upload.taken_bytes += taken;
  return upload;
}

}  // namespace

// Jobs start in order, on up to so many threads.
class BlobWorkers::Queue : public std::enable_shared_from_this<Queue> {
 public:
  explicit Queue(size_t max_threads) : max_threads_(max_threads) {}

  void push(Job job) {
    std::unique_lock lock(mutex_);
    jobs_.push_back(std::move(job));
    if (jobs_.size() > idle_threads_ && threads_ < max_threads_) {
      ++threads_;
      std::thread([self = shared_from_this()] { self->work(); }).detach();
    }
    lock.unlock();
    has_jobs_.notify_one();
  }

 private:
  void work() {
    std::unique_lock lock(mutex_);
    while (true) {
      ++idle_threads_;
      has_jobs_.wait_for(lock, kIdleThreadLife, [this] { return !jobs_.empty(); });
      --idle_threads_;
      if (jobs_.empty()) break;
      Job job = std::move(jobs_.front());
      jobs_.pop_front();
      lock.unlock();
      std::exchange(job, {})();
      lock.lock();
    }
    --threads_;
  }

  const size_t max_threads_;
  std::mutex mutex_;
  std::condition_variable has_jobs_;
  std::deque<Job> jobs_;
  size_t threads_ = 0;
  size_t idle_threads_ = 0;
};

struct BlobWorkers::Shared {
  explicit Shared(std::filesystem::path folder) : files(std::move(folder)) {}

  const BlobFiles files;
  const Fd has_outcomes{::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  std::mutex mutex;
  std::vector<Job> outcomes;  // each calls a `done`
};

// The requests to verify and open a value. Each round has at most one request of each user.
struct BlobWorkers::ReaderLane {
  struct Request {
    BlobId id;
    std::optional<uid_t> user;
    std::weak_ptr<std::optional<BlobFiles::Opened>> client;
  };

  std::multimap<uint64_t, Request> waiting;  // by round
  uint64_t round = 0;                        // of the request that was started last
  size_t running = 0;
};

BlobWorkers::BlobWorkers(std::filesystem::path folder, EventLoop& loop)
    : loop_(loop),
      shared_(std::make_shared<Shared>(std::move(folder))),
      checks_(std::make_shared<Queue>(1)),
      chunks_(std::make_shared<Queue>(1)),
      folder_(std::make_shared<Queue>(1)),
      uploads_(std::make_shared<Queue>(kMaxOffers)),
      readers_(std::make_shared<Queue>(2 * kThreadsPerLane)),
      short_reads_(std::make_unique<ReaderLane>()),
      long_reads_(std::make_unique<ReaderLane>()) {
  INVARIANT(shared_->has_outcomes);
  loop_.watch(shared_->has_outcomes.get(), EPOLLIN, [this](uint32_t) { collect(); });
}

BlobWorkers::~BlobWorkers() { loop_.forget(shared_->has_outcomes.get()); }

template <class Outcome>
void BlobWorkers::run(Queue& queue, std::function<Outcome(const BlobFiles&)> work,
                      Done<Outcome> done) {
  queue.push([shared = shared_, work = std::move(work), done = std::move(done)]() mutable {
    auto outcome = std::make_shared<Outcome>(work(shared->files));
    std::unique_lock lock(shared->mutex);
    shared->outcomes.emplace_back(
        [outcome = std::move(outcome), done = std::move(done)] { done(std::move(*outcome)); });
    const bool is_first = shared->outcomes.size() == 1;
    lock.unlock();
    if (is_first) ::eventfd_write(shared->has_outcomes.get(), 1);
  });
}

void BlobWorkers::collect() {
  eventfd_t count = 0;
  ::eventfd_read(shared_->has_outcomes.get(), &count);
  std::unique_lock lock(shared_->mutex);
  const std::vector<Job> outcomes = std::exchange(shared_->outcomes, {});
  lock.unlock();
  for (const Job& outcome : outcomes) outcome();
}

Result<BlobFiles::Inventory> BlobWorkers::scan(uint64_t keep_free) {
  Result<BlobFiles::Inventory> inventory = shared_->files.scan(keep_free);
  if (inventory) floors_ = inventory->floors;
  return inventory;
}

void BlobWorkers::allocate(const BlobId& id, uint64_t keep_free, Done<Allocation> done) {
  run<Allocation>(
      *folder_, [=](const BlobFiles& files) { return files.allocate(id, keep_free); },
      std::move(done));
}

void BlobWorkers::rename(const BlobId& from, const BlobId& to, Done<Result<>> done) {
  run<Result<>>(
      *folder_, [=](const BlobFiles& files) { return files.rename(from, to); }, std::move(done));
}

void BlobWorkers::commit(const BlobId& id, Done<Result<>> done) {
  run<Result<>>(
      *folder_, [=](const BlobFiles& files) { return files.commit(id); }, std::move(done));
}

void BlobWorkers::remove(const BlobId& id) {
  folder_->push([shared = shared_, id] { shared->files.remove(id); });
}

void BlobWorkers::save_floors(Source source, blobs::Floors floors) {
  folder_->push([shared = shared_, source, earlier = std::exchange(floors_[source], floors),
                 floors] { shared->files.save_floors(source, earlier, floors); });
}

void BlobWorkers::save_seq(const BlobId& id, Seq seq, bool is_young, std::chrono::seconds served) {
  folder_->push([=, shared = shared_] { shared->files.save_seq(id, seq, is_young, served); });
}

void BlobWorkers::measure_free(Done<uint64_t> done) {
  run<uint64_t>(*folder_, &BlobFiles::measure_free, std::move(done));
}

void BlobWorkers::flush() {
  const auto flushed = std::make_shared<std::promise<void>>();
  const std::future<void> done = flushed->get_future();
  folder_->push([flushed] { flushed->set_value(); });
  done.wait();
}

void BlobWorkers::verify(const BlobId& id, Done<Write> done) {
  run<Write>(
      *checks_, [=](const BlobFiles& files) { return files.verify(id); }, std::move(done));
}

void BlobWorkers::find_chunks(const BlobId& id, Done<std::vector<blobs::ChunkNumber>> done) {
  run<std::vector<blobs::ChunkNumber>>(
      *checks_, [=](const BlobFiles& files) { return files.find_chunks(id); }, std::move(done));
}

void BlobWorkers::write(const BlobId& id, blobs::ChunkNumber chunk, Bytes bytes, Done<Write> done) {
  run<Write>(
      *chunks_,
      [=, bytes = std::move(bytes)](const BlobFiles& files) {
        return files.write(id, chunk, bytes);
      },
      std::move(done));
}

void BlobWorkers::copy(const BlobId& from, const BlobId& to, Done<Write> done) {
  run<Write>(
      *uploads_, [=](const BlobFiles& files) { return files.copy(from, to); }, std::move(done));
}

void BlobWorkers::read(const BlobId& id, blobs::ChunkNumber chunk, Done<Bytes> done) {
  run<Bytes>(
      *chunks_, [=](const BlobFiles& files) { return files.read(id, chunk); }, std::move(done));
}

BlobWorkers::Pending<BlobFiles::Upload> BlobWorkers::upload(uint64_t size,
                                                            const std::optional<BlobId>& id,
                                                            ByteSpan head, int socket) {
  auto pending = std::make_shared<std::optional<BlobFiles::Upload>>();
  const std::weak_ptr client = pending;
  // The session may close its own descriptor at any time.
  const auto copy = std::make_shared<Fd>(::fcntl(socket, F_DUPFD_CLOEXEC, 0));
  BlobFiles::Input input = [=, rest = Bytes(head.begin(), head.end())](auto into) mutable {
    const size_t first = std::min(rest.size(), into.size());
    copy_bytes(ByteSpan(rest).first(first), into.data());
    rest.erase(rest.begin(), rest.begin() + static_cast<ptrdiff_t>(first));
    return first + receive_all(*copy, into.subspan(first), client);
  };
  run<BlobFiles::Upload>(
      *uploads_, [=](const BlobFiles& files) { return receive_frame(files, size, id, input); },
      [client](BlobFiles::Upload outcome) {
        if (const auto waiting = client.lock()) *waiting = std::move(outcome);
      });
  return pending;
}

BlobWorkers::Pending<BlobFiles::Opened> BlobWorkers::open_verified(const BlobId& id,
                                                                   std::optional<uid_t> user) {
  auto pending = std::make_shared<std::optional<BlobFiles::Opened>>();
  ReaderLane& lane = id.ref.size <= kShortReadBytes ? *short_reads_ : *long_reads_;
  std::erase_if(lane.waiting, [](const auto& each) { return each.second.client.expired(); });
  const auto newest_first = lane.waiting | std::views::reverse;
  const auto last = std::ranges::find_if(
      newest_first, [&](const auto& each) { return each.second.user == user; });
  const uint64_t round = (last == newest_first.end() ? lane.round : last->first) + 1;
  lane.waiting.emplace(round, ReaderLane::Request{id, user, pending});
  start_readers(lane);
  return pending;
}

void BlobWorkers::start_readers(ReaderLane& lane) {
  for (; lane.running < kThreadsPerLane && !lane.waiting.empty(); ++lane.running) {
    lane.round = lane.waiting.begin()->first;
    const ReaderLane::Request next = lane.waiting.extract(lane.waiting.begin()).mapped();
    run<BlobFiles::Opened>(
        *readers_,
        [next](const BlobFiles& files) {
          return next.client.expired() ? BlobFiles::Opened() : files.open_verified(next.id);
        },
        [this, &lane, client = next.client](BlobFiles::Opened outcome) {
          --lane.running;
          if (const auto waiting = client.lock()) *waiting = std::move(outcome);
          start_readers(lane);
        });
  }
}

}  // namespace toruscast
