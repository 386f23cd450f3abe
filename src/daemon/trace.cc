#include "daemon/trace.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <cstring>

#include "wire/codec.h"

namespace toruscast {
namespace {

Index index_of(const Accept& accept) {
  Header header;
  Reader in(accept.entry);
  header_fields(in, header);
  return header.index;
}

class TracedMesh final : public Mesh, private LinkListener {
 public:
  TracedMesh(std::unique_ptr<Mesh> mesh, size_t links, Trace& trace)
      : mesh_(std::move(mesh)), trace_(trace), seen_(links) {}

  void send(Port port, const Frame& frame) override {
    if (const auto* copy = std::get_if<Copy>(&frame)) {
      add(TraceEvent::kCopyQueued, port, *copy);
    } else if (const auto* accept = std::get_if<Accept>(&frame)) {
      add(TraceEvent::kProposalQueued, port, index_of(*accept));
    } else if (const auto* accepted = std::get_if<Accepted>(&frame)) {
      add(TraceEvent::kAcceptedQueued, port, accepted->index);
    } else if (const auto* certificate = std::get_if<Certificate>(&frame)) {
      add(TraceEvent::kCertificateQueued, port, certificate->index);
    }
    mesh_->send(port, frame);
  }

  Time step(Time now, PortSet ports) override {
    const Time wake = mesh_->step(now, ports);
    note_traffic();
    return wake;
  }

  void set_listener(LinkListener& listener) override {
    listener_ = &listener;
    mesh_->set_listener(*this);
  }
  bool has_room(Port port) const override { return mesh_->has_room(port); }
  void set_urgent(PortSet ports) override { mesh_->set_urgent(ports); }
  void ring_for_certificates(bool rings) override { mesh_->ring_for_certificates(rings); }
  void earn_for_entry(size_t entry_bytes) override { mesh_->earn_for_entry(entry_bytes); }
  void reset(Port port) override { mesh_->reset(port); }
  Result<> adopt(const MeshOptions& options, PortSet cut_off) override {
    return mesh_->adopt(options, cut_off);
  }
  Duration path_round_trip(Port port) const override { return mesh_->path_round_trip(port); }
  LinkStatus status(Port port) const override { return mesh_->status(port); }
  void add_to(WorkingSet& set) const override { mesh_->add_to(set); }

 private:
  void link_up(Port port) override { listener_->link_up(port); }
  void link_down(Port port) override { listener_->link_down(port); }
  void link_held_by_twin(Port port) override { listener_->link_held_by_twin(port); }
  void link_damaged(Port port) override { listener_->link_damaged(port); }

  void receive(Port port, ByteSpan bytes) override {
    const bool is_traced = is_frame<Copy, Accept, Certificate>(bytes);
    if (const std::optional<Frame> frame = is_traced ? decode_frame(bytes) : std::nullopt) {
      if (const auto* copy = std::get_if<Copy>(&*frame)) {
        add(TraceEvent::kCopyRead, port, *copy);
      } else if (const auto* accept = std::get_if<Accept>(&*frame)) {
        add(TraceEvent::kProposalRead, port, index_of(*accept));
      } else {
        add(TraceEvent::kCertificateRead, port, std::get<Certificate>(*frame).index);
      }
    }
    listener_->receive(port, bytes);
  }

  void note_traffic() {
    for (Port port; port.value < seen_.size(); ++port) {
      const LinkStatus now = mesh_->status(port);
      const LinkStatus before = std::exchange(seen_[port.value], now);
      if (const uint64_t bytes = now.bytes_sent - before.bytes_sent) {
        trace_.add({.event = TraceEvent::kLinkWritten, .port = port, .bytes = bytes});
      }
      if (const uint64_t bytes = now.bytes_received - before.bytes_received) {
        trace_.add({.event = TraceEvent::kLinkRead, .port = port, .bytes = bytes});
      }
    }
  }

  void add(TraceEvent event, Port port, Index index) {
    trace_.add({.event = event, .port = port, .index = index});
  }
  void add(TraceEvent event, Port port, const Copy& copy) {
    if (copy.family != kOwnFamily) return;
    trace_.add({.event = event, .port = port, .source = copy.source, .index = copy.index});
  }

  std::unique_ptr<Mesh> mesh_;
  Trace& trace_;
  LinkListener* listener_ = nullptr;
  std::vector<LinkStatus> seen_;  // by port
};

}  // namespace

Result<std::unique_ptr<Trace>> Trace::open(const std::filesystem::path& file, size_t file_buffers) {
  Fd fd(::open(file.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0640));
  if (!fd) {
    return fail("cannot write {}: {}; change or remove `trace_file`", file.string(),
                std::strerror(errno));
  }
  return std::unique_ptr<Trace>(new Trace(std::move(fd), file_buffers));
}

void Trace::add(TraceRecord record) {
  record.unix_ns = std::chrono::system_clock::now().time_since_epoch() / 1ns;
  buffer_.push_back(record);
  if (buffer_.size() == kBufferRecords) flush();
}

void Trace::add(TraceEvent event, const Entry& entry) {
  add({.event = event,
       .source = entry.source(),
       .index = entry.index(),
       .seq = entry.header().last_seq(),
       .bytes = entry.bytes().size()});
}

void Trace::flush() {
  const size_t offset = buffers_written_++ % file_buffers_ * kBufferRecords * sizeof(TraceRecord);
  const ssize_t bytes = std::ssize(buffer_) * ssize_t{sizeof(TraceRecord)};
  if (file_ && ::pwrite(file_.get(), buffer_.data(), bytes, static_cast<off_t>(offset)) != bytes) {
    spdlog::warn("the trace ends here, because its file cannot be written");
    file_ = Fd();
  }
  buffer_.clear();
}

std::unique_ptr<Mesh> with_trace(std::unique_ptr<Mesh> mesh, size_t links, Trace& trace) {
  return std::make_unique<TracedMesh>(std::move(mesh), links, trace);
}

}  // namespace toruscast
