// A client's request about a large value, which takes many turns. See docs/guide/large-values.md.
#pragma once

#include "daemon/client_socket.h"
#include "daemon/core.h"

namespace toruscast {

// A publish whose value follows it on the socket. The request itself stays unread meanwhile.
class ValueUpload {
 public:
  ValueUpload(const request::Publish& request, size_t request_bytes, const publish::Parts& parts,
              Time now);

  // The attribute for the message once it may be proposed, and no bytes until then.
  Result<ByteSpan> advance(const MessageView& message, BlobWorkers& workers, ClientSocket& socket,
                           Time now);
  // Tells the client how far the value has come, unless it has lately.
  void report_progress(ClientSocket& socket, Time now);
  publish::ValuePublish& publish() { return publish_; }
  // Another thread is reading the socket, so the request cannot be answered yet.
  bool is_reading() const { return upload_ && !*upload_; }
  // Of the bytes that follow the request, those that have been taken out of the socket.
  uint64_t taken_bytes() const {
    return upload_ ? std::max((*upload_)->taken_bytes, head_bytes_) - head_bytes_ : 0;
  }

 private:
  const size_t request_bytes_;
  publish::ValuePublish publish_;
  BlobWorkers::Pending<BlobFiles::Upload> upload_;
  size_t head_bytes_ = 0;  // of the value, that the session had read along with the request
  uint64_t reported_bytes_ = 0;
  Time report_at_;
};

// An OpenValue.
class ValueOpening {
 public:
  ValueOpening(Time now, std::optional<uid_t> user) : asked_at_(now), user_(user) {}
  // False while it has to wait.
  bool answer(const request::OpenValue& request, Core& core, ClientSocket& socket, Time now);

 private:
  const Time asked_at_;
  const std::optional<uid_t> user_;
  BlobWorkers::Pending<BlobFiles::Opened> opened_;
  uint64_t stored_version_ = 0;  // of the file that is being opened
};

// A session has one of these at a time.
struct ValueRequest {
  std::optional<ValueUpload> upload;
  std::optional<ValueOpening> opening;
};

}  // namespace toruscast
