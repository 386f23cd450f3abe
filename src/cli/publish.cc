#include <fcntl.h>
#include <poll.h>

#include <condition_variable>
#include <cstring>
#include <deque>
#include <future>
#include <mutex>
#include <thread>

#include "base/fd.h"
#include "base/limits.h"
#include "cli/approve.h"
#include "cli/arrival.h"
#include "cli/commands.h"
#include "cli/keys.h"
#include "cli/line_grouper.h"
#include "client/read_value.h"
#include "command/json.h"
#include "command/node_status.h"
#include "command/output.h"
#include "wire/blob_ref.h"

namespace toruscast::cli {
namespace {

using client::Answer;

// The largest message fits, even with each character of its base64 escaped.
constexpr size_t kMaxLineBytes = 1 * MiB;
constexpr size_t kMaxLinesUnderWay = 16384;
constexpr size_t kLinesPerWrite = 64;

// A file or a pipe, in pieces of bounded size.
class Input {
 public:
  explicit Input(Fd fd) : fd_(std::move(fd)) {}

  // Nothing at the end. Of a line that is longer than `limit`, a part that still is.
  std::optional<std::string> line(size_t limit) {
    std::string line;
    while (begin_ < buffer_.size() || refill()) {
      const size_t end = std::min(buffer_.find('\n', begin_), buffer_.size());
      if (line.size() <= limit) line.append(buffer_, begin_, end - begin_);
      begin_ = end + 1;
      if (end < buffer_.size()) return line;
    }
    return line.empty() ? std::nullopt : std::optional(line);
  }

  // Whether line() would return without a read, which might block.
  bool has_line() const { return buffer_.find('\n', begin_) != std::string::npos; }

  const Result<>& outcome() const { return outcome_; }

 private:
  bool refill() {
    buffer_.clear();
    begin_ = 0;
    return fill();
  }

  bool fill() {
    char chunk[64 * KiB];
    if (!outcome_) return false;  // or the rest of a broken line would count as another
    ssize_t got = 0;
    // The pipe may be non-blocking, which is not this process's to change.
    while ((got = ::read(fd_.get(), chunk, sizeof chunk)) < 0 && errno == EAGAIN) {
      pollfd readable{.fd = fd_.get(), .events = POLLIN};
      ::poll(&readable, 1, -1);
    }
    if (got < 0) outcome_ = fail("cannot read the input: {}", std::strerror(errno));
    if (got > 0) buffer_.append(chunk, got);
    return got > 0;
  }

  Fd fd_;
  std::string buffer_;
  size_t begin_ = 0;
  Result<> outcome_;
};

// The lines of one request.
struct SentLines {
  std::vector<LineKind> lines;
  Result<> sent;  // or why the request was not sent
};

// The lines that are not yet answered, in order, from the thread that sends to the one that prints.
class LinesUnderWay {
 public:
  void push(SentLines line) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return lines_.size() < kMaxLinesUnderWay; });
    lines_.push_back(std::move(line));
    changed_.notify_one();
  }

  bool is_full() {
    const std::lock_guard lock(mutex_);
    return lines_.size() >= kMaxLinesUnderWay;
  }

  void close() {
    const std::lock_guard lock(mutex_);
    closed_ = true;
    changed_.notify_one();
  }

  std::optional<SentLines> pop() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return closed_ || !lines_.empty(); });
    if (lines_.empty()) return std::nullopt;
    SentLines line = std::move(lines_.front());
    lines_.pop_front();
    changed_.notify_one();
    return line;
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<SentLines> lines_;
  bool closed_ = false;
};

Answer refusal(std::string reason) {
  return {.outcome = Answer::kRefused, .error = std::move(reason)};
}

std::string to_json(const Answer& answer) {
  if (answer.outcome == Answer::kAcknowledged) {
    return fmt::format(
        R"({{"source":{},"seq":{}{}}})", answer.source, answer.seq,
        answer.warning.empty() ? "" : R"(,"warning":)" + json_string(answer.warning));
  }
  return fmt::format(R"({{"error":{},"outcome":"{}"}})", json_string(answer.error),
                     answer.outcome == Answer::kRefused ? "refused" : "unknown");
}

// Every line is answered in its place, since callers pair the answers with their lines. But a blank
// line holds no message, so it does not make the command fail.
class AnswerPrinter {
 public:
  // A transaction is answered with its last seq, and each of its lines gets its own.
  void print(const std::vector<LineKind>& lines, Answer answer) {
    answer.seq -= std::ranges::count(lines, LineKind::kMessage);
    for (const LineKind kind : lines) {
      if (kind == LineKind::kBlank) {
        print_next(refusal("the line is not a JSON object: it is empty, and is passed over"));
        continue;
      }
      ++answer.seq;
      print_next(answer);
      if (answer.outcome != Answer::kAcknowledged && first_failure_.empty())
        first_failure_ = fmt::format("line {}: {}", lines_, printable(answer.error));
    }
  }

  Result<> outcome() const {
    if (first_failure_.empty()) return {};
    return fail("{} of {} were not acknowledged; {}", failed_, lines_, first_failure_);
  }

 private:
  void print_next(const Answer& answer) {
    print_line(to_json(answer));
    std::fflush(stdout);
    ++lines_;
    if (answer.outcome != Answer::kAcknowledged) ++failed_;
    if (!answer.warning.empty())
      warn(fmt::format("line {}: {}", lines_, printable(answer.warning)));
  }

  uint64_t lines_ = 0;
  uint64_t failed_ = 0;
  std::string first_failure_;
};

Result<MessageLine> parse_line(const std::string& line) {
  if (line.size() <= kMaxLineBytes) {
    Result<MessageLine> parsed = parse_message(line);
    if (!parsed || parsed->message.size() <= kMaxDataBytes) return parsed;
  }
  return fail(
      "the line is too long; shorten the message to at most {} bytes, or use `publish FILE`",
      kMaxDataBytes);
}

// Lines that were read together are written together. None waits for further input.
void send_lines(Input& input, client::Publisher& publisher, LinesUnderWay& under_way) {
  std::vector<client::Message> batch;
  const auto send_batch = [&] { publisher.send_all(std::exchange(batch, {})); };
  LineGrouper grouper([&](std::vector<LineKind> lines, Result<client::Message> request) {
    under_way.push({std::move(lines), std::move(request).map([&](client::Message message) {
                      batch.push_back(std::move(message));
                    })});
    if (batch.size() >= kLinesPerWrite || under_way.is_full()) send_batch();
  });
  while (const auto line = input.line(kMaxLineBytes)) {
    if (line->size() <= kMaxLineBytes && is_blank(*line)) {
      grouper.add_blank();
    } else {
      grouper.add(parse_line(*line));
    }
    if (!input.has_line()) send_batch();
  }
  grouper.finish();
  under_way.close();
}

std::optional<std::chrono::milliseconds> max_wait(const PublishOptions& options) {
  if (!options.max_wait_s) return std::nullopt;
  return std::chrono::ceil<std::chrono::milliseconds>(*options.max_wait_s * 1.0s);
}

client::Wait daemons_wait(const PublishOptions& options) {
  return options.wait == "early" ? client::Wait::kEarly : client::Wait::kUsual;
}

// The other kinds of --wait follow the acknowledgement.
bool awaits_arrival(const PublishOptions& options) {
  return !options.wait.empty() && options.wait != "settled" && options.wait != "early";
}

Result<> publish_lines(const PublishOptions& options, Input& input) {
  if (awaits_arrival(options))
    return fail("--jsonl goes only with `--wait settled` or `--wait early`");
  client::Publisher publisher(options.socket, max_wait(options), daemons_wait(options));
  LinesUnderWay under_way;
  std::thread sender([&] { send_lines(input, publisher, under_way); });

  AnswerPrinter printer;
  while (const std::optional<SentLines> request = under_way.pop())
    printer.print(request->lines,
                  request->sent ? publisher.next_answer() : refusal(request->sent.error()));
  sender.join();
  TRY(input.outcome());
  return printer.outcome();
}

Time own_deadline(const PublishOptions& options) {
  if (options.timeout_s) return after_seconds(*options.timeout_s);
  return options.wait == "settled" ? after_seconds(30) : Time::max();
}

uint64_t expiry(const PublishOptions& options) {
  if (options.expires_in_s == 0) return 0;
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  return static_cast<uint64_t>((now + options.expires_in_s * 1s) / 1ms);
}

// What comes before the message is sent. It asks the daemon, which may be paused.
struct Preparation {
  std::optional<Arrival> arrival;
  std::unique_ptr<client::Publisher> publisher;
};

Result<Preparation> prepare(const PublishOptions& options) {
  Preparation done;
  if (awaits_arrival(options)) {
    TRY(Arrival::plan(options).map([&](Arrival planned) { done.arrival = std::move(planned); }));
  }
  done.publisher =
      std::make_unique<client::Publisher>(options.socket, max_wait(options), daemons_wait(options));
  return done;
}

// It has no publisher if the deadline comes first.
Result<Preparation> prepare_by(Time deadline, const PublishOptions& options) {
  std::packaged_task<Result<Preparation>()> task([options] { return prepare(options); });
  std::future<Result<Preparation>> done = task.get_future();
  std::thread(std::move(task)).detach();
  return done.wait_until(deadline) == std::future_status::ready ? done.get() : Preparation();
}

// On a terminal each report replaces the one before, and the last leaves the line empty.
void show_progress(uint64_t sent, uint64_t size) {
  const std::string text =
      fmt::format("sent {:.1f} of {:.1f} MiB", 1.0 * sent / MiB, 1.0 * size / MiB);
  if (!::isatty(STDERR_FILENO)) return warn(text);
  std::fputs(fmt::format("{:30}\r", sent < size ? text : "").c_str(), stderr);
}

Result<> publish_one(const PublishOptions& options, const Fd& input) {
  if (options.topic.empty()) return fail("give the message a --topic, or use --jsonl");
  client::Message message{options.topic, options.key, "", options.id, expiry(options), options.to};
  for (const std::string& name : options.after) TRY(add_prerequisite(message, name));
  client::read_value(input.get(), message);
  return publish_message(options, message);
}

}  // namespace

Result<> publish_message(PublishOptions options, client::Message message) {
  TRY(load_approvals(options.approvals, message.approvals));
  if (message.file && !options.wait.empty() && options.wait != "early" && !options.timeout_s)
    options.timeout_s = 30 + 1.0 * message.size() / MiB;
  const Time deadline = own_deadline(options);
  const Result<Preparation> prepared = prepare_by(deadline, options);
  TRY(prepared);
  const auto& [arrival, publisher] = *prepared;
  Answer answer{.outcome = Answer::kUnknown, .error = "not acknowledged within --timeout"};
  if (message.size() > kMaxValueBytes) {
    answer = refusal(
        fmt::format("the message is too long; shorten it to at most {} bytes", kMaxValueBytes));
  } else if (publisher) {
    const bool is_watched = message.file && ::isatty(STDERR_FILENO);
    if (options.progress || is_watched) publisher->on_progress(show_progress);
    answer =
        arrival ? arrival->publish(*publisher, message) : publish_by(deadline, *publisher, message);
    if (is_watched || (options.progress && answer.outcome == Answer::kAcknowledged))
      show_progress(message.size(), message.size());
  }
  if (!answer.warning.empty()) warn(printable(answer.warning));
  if (arrival && answer.outcome == Answer::kAcknowledged) return arrival->await(answer);

  if (arrival && answer.sent_as) {
    // The order is delivered all the same, so the caller still learns what has become of it.
    const auto [source, seq] = *answer.sent_as;
    const Result<> arrived =
        arrival->await({.outcome = Answer::kUnknown, .source = source, .seq = seq});
    if (arrived && arrival->does_without_settling()) {
      warn(fmt::format("it has succeeded, but has not settled, so other nodes may never get it: {}",
                       printable(answer.error)));
      return {};
    }
    if (!arrived) warn(arrived.error());
  }
  // The last line is the answer, since programs take a seq there for an acknowledgement.
  if (options.json) print_line(to_json(answer));
  if (answer.outcome == Answer::kRefused) return fail("refused: {}", printable(answer.error));
  if (answer.outcome == Answer::kUnknown) {
    return fail(
        "{}; the message may still be delivered, and only a retry with the same --id is safe",
        printable(answer.error));
  }
  if (!options.json) print_line(fmt::format("source {} seq {}", answer.source, answer.seq));
  return {};
}

Result<> publish(const PublishOptions& options) {
  Fd fd(options.file == "-" ? ::dup(STDIN_FILENO) : ::open(options.file.c_str(), O_RDONLY));
  if (!fd) return fail("cannot read {}: {}", options.file, std::strerror(errno));
  if (!options.jsonl) return publish_one(options, fd);
  Input input(std::move(fd));
  return publish_lines(options, input);
}

}  // namespace toruscast::cli
