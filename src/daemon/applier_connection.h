#pragma once

#include "daemon/core.h"
#include "wire/client_frames.h"

namespace toruscast {

// A client that reports what it does with messages. Its appliers are connected while this lives.
class ApplierConnection {
 public:
  explicit ApplierConnection(Core& core) : core_(core) {}
  ApplierConnection(const ApplierConnection&) = delete;
  ApplierConnection& operator=(const ApplierConnection&) = delete;
  ~ApplierConnection() { end(/*on_purpose=*/false); }

  Result<> begin(const request::BeginApplying& request, Time now);
  Result<> report(const request::ReportResult& request, Time now);
  // False while it waits for the disk: offer the request again in each turn.
  bool keep_alive(const request::KeepAlive& request, Time now);
  // How many of its final reports are on the disk.
  uint64_t saved_reports();

 private:
  results::ResultStore& store() const { return core_.assembly().result_store(); }
  uint64_t saved_version() const { return core_.assembly().result_file().saved_version(); }
  void end(bool on_purpose);

  Core& core_;
  std::vector<results::ApplierName> names_;
  uint64_t reports_ = 0;
  uint64_t saved_reports_ = 0;
  uint64_t last_version_ = 0;  // of the store, after this client's last change
  // Once that version is saved, so are this many reports.
  std::pair<uint64_t, uint64_t> awaited_{0, 0};
};

}  // namespace toruscast
