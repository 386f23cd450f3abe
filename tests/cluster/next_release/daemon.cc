// The daemon of an imaginary next release. At level 5 it puts its frames into an envelope, and
// gives new segments another name. This release would count such a frame against its link, and
// would take such a log for one that has lost its end.
#include "daemon/daemon.h"

#include <spdlog/spdlog.h>

#include <atomic>

#include "base/fd.h"
#include "daemon/logging.h"
#include "node/router.h"

namespace toruscast {
namespace {

constexpr Level kNextLevel{5};
constexpr uint8_t kEnvelopeType = 191;
constexpr std::string_view kPrefix = "next-";

// Whether Settings::level allows the new formats, for the threads that use the disk.
std::atomic<bool> has_risen = false;

class EnvelopeSender final : public LinkLayer {
 public:
  EnvelopeSender(const Settings& settings, Mesh& below) : settings_(settings), below_(below) {}

  void send(Port port, const Frame& frame) override {
    // The mesh must recognise a proposal, to ring the neighbour's doorbell.
    if (settings_.level < kNextLevel || std::holds_alternative<Accept>(frame))
      return below_.send(port, frame);
    Bytes bytes{kEnvelopeType};
    encode_frame(frame, bytes);
    below_.send(port, bytes.size() <= kMaxFrameBytes ? Frame(ServiceFrame{bytes}) : frame);
  }
  bool has_room(Port port) const override { return below_.has_room(port); }
  Time step(Time) override {
    has_risen = settings_.level >= kNextLevel;
    return Time::max();
  }

 private:
  const Settings& settings_;
  Mesh& below_;
};

// It opens envelopes at any level, since a neighbour may adopt the rise first.
class EnvelopeOpener final : public Service {
 public:
  explicit EnvelopeOpener(Router& router) : router_(router) {}

  FrameRange frames() const override { return {kEnvelopeType, kEnvelopeType}; }
  bool receive(Port port, ByteSpan frame) override {
    if (!std::exchange(has_seen_one_, true)) spdlog::info("a frame of level 5 has arrived");
    if (frame.size() < 2 || frame[1] == kEnvelopeType) return false;
    router_.receive(port, frame.subspan(1));
    return true;
  }
  void link_up(Port) override {}
  void link_down(Port) override {}
  Time step(Time) override { return Time::max(); }

 private:
  Router& router_;
  bool has_seen_one_ = false;
};

bool is_segment(const std::string& name) { return name.starts_with("segment"); }
std::string next_name(const std::string& name) { return std::string(kPrefix) + name; }

class FileOfEitherName final : public File {
 public:
  explicit FileOfEitherName(std::shared_ptr<File> file) : file_(std::move(file)) {}

  Result<uint64_t> size() override { return file_->size(); }
  Result<size_t> read(uint64_t at, std::span<uint8_t> to) override { return file_->read(at, to); }
  Result<> write(uint64_t at, ByteSpan bytes) override { return file_->write(at, bytes); }
  Result<> sync() override { return file_->sync(); }
  int synced_descriptor() const override { return file_->synced_descriptor(); }
  Result<> resize(uint64_t size) override { return file_->resize(size); }
  void allocate(uint64_t at, uint64_t size) override { file_->allocate(at, size); }
  Result<> check_name(const std::string& name) override {
    return file_->check_name(next_name(name)) ? Result<>() : file_->check_name(name);
  }

 private:
  std::shared_ptr<File> file_;
};

// It finds segments under either name at any level.
class RenamingDisk final : public Disk {
 public:
  explicit RenamingDisk(std::unique_ptr<Disk> disk) : disk_(std::move(disk)) {}

  Result<std::vector<std::string>> list() override {
    auto names = disk_->list();
    TRY(names);
    for (std::string& name : *names) {
      if (name.starts_with(kPrefix)) name.erase(0, kPrefix.size());
    }
    return names;
  }
  Result<std::shared_ptr<File>> open(const std::string& name) override {
    return disk_->open(present_name(name)).map(wrap);
  }
  Result<std::shared_ptr<File>> create(const std::string& name) override {
    return disk_->create(name_to_write(name)).map(wrap);
  }
  Result<> rename(const std::string& from, const std::string& to) override {
    return disk_->rename(present_name(from), name_to_write(to));
  }
  Result<> remove(const std::string& name) override { return disk_->remove(present_name(name)); }
  Result<> sync_directory() override { return disk_->sync_directory(); }
  std::optional<uint64_t> free_bytes() override { return disk_->free_bytes(); }
  std::optional<uint64_t> size_bytes() override { return disk_->size_bytes(); }

 private:
  static std::shared_ptr<File> wrap(std::shared_ptr<File> file) {
    return std::make_shared<FileOfEitherName>(std::move(file));
  }
  std::string present_name(const std::string& name) {
    return is_segment(name) && disk_->open(next_name(name)) ? next_name(name) : name;
  }
  std::string name_to_write(const std::string& name) {
    return is_segment(name) && has_risen && !disk_->open(name) ? next_name(name)
                                                               : present_name(name);
  }

  std::unique_ptr<Disk> disk_;
};

Result<> run(const std::vector<std::string_view>& arguments) {
  if (arguments.size() != 2 || arguments[0] != "--config") return fail("give it --config FILE");
  const Result<Config> config = load_config(arguments[1]);
  TRY(config);
  return run_daemon(
      *config, arguments[1],
      [](const Settings& settings, Store&, Mesh& below) {
        return std::make_unique<EnvelopeSender>(settings, below);
      },
      [](std::unique_ptr<Disk> below) -> std::unique_ptr<Disk> {
        // bench/upgrade sets this, since the lab must read the logs.
        if (std::getenv("KEEP_SEGMENT_NAMES")) return below;
        return std::make_unique<RenamingDisk>(std::move(below));
      });
}

}  // namespace

// A real release would add its service in Replica::start(). Here the linker's --wrap leads that
// function's calls of Router::add() to add_service().
void real_add(Router& router, Service& service,
              Router::Order order) asm("__real__ZN9toruscast6Router3addERNS_7ServiceENS0_5OrderE");
void add_service(Router& router, Service& service, Router::Order order) asm(
    "__wrap__ZN9toruscast6Router3addERNS_7ServiceENS0_5OrderE");

void add_service(Router& router, Service& service, Router::Order order) {
  static std::optional<EnvelopeOpener> opener;
  if (!opener) real_add(router, opener.emplace(router), order);
  real_add(router, service, order);
}

}  // namespace toruscast

int main(int argc, char** argv) {
  toruscast::occupy_standard_descriptors();
  const toruscast::Result<> outcome = toruscast::run({argv + 1, argv + argc});
  if (!outcome) toruscast::standard_error().write(fmt::format("toruscastd: {}\n", outcome.error()));
  return outcome ? 0 : 1;
}
