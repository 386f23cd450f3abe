#pragma once

#include "daemon/rights.h"
#include "replica/replica.h"
#include "wire/client_frames.h"

namespace toruscast {

// A client that reports what it does with messages. Its appliers are connected while this lives.
class ApplierConnection {
 public:
  // `clock` gives the time at which the connection ends.
  ApplierConnection(Replica& replica, std::function<Time()> clock)
      : replica_(replica), clock_(std::move(clock)) {}
  ApplierConnection(const ApplierConnection&) = delete;
  ApplierConnection& operator=(const ApplierConnection&) = delete;
  ~ApplierConnection() { end(results::ResultStore::Departure::kDied); }

  Result<> begin(const request::BeginApplying& request, const ClientRights& rights, Time now);
  // A program that has lost its grant is not dead, so these two count it as having left
  // the topics that it has lost.
  void note_refusal(const request::BeginApplying& request);
  void note_new_rights(const ClientRights& rights);
  // Why this connection's appliers were dismissed, until it begins again.
  const Result<>& permission() const { return permission_; }
  Result<> report(const request::ReportResult& request, Time now);
  // False while it waits for the disk: offer the request again in each turn.
  bool keep_alive(const request::KeepAlive& request, Time now);
  // For a client that has gone. False if the request is refused, or is none of those three.
  bool take_unanswered(const Request& request, const ClientRights& rights, Time now);
  // How many of its final reports are on the disk.
  uint64_t saved_reports();

 private:
  results::ResultStore& store() const { return replica_.result_store(); }
  uint64_t saved_version() const { return replica_.result_file().saved_version(); }
  void take_order_mark(const results::ApplierName& name, Source source, std::string_view note);
  void take_early_marks();
  void end(results::ResultStore::Departure departure);

  Replica& replica_;
  const std::function<Time()> clock_;
  std::vector<results::ApplierName> names_;
  std::vector<std::string> unheard_topics_;  // It takes these too, but may not report on them.
  // By the applier and the source: how far it has come, while the log is short of that.
  std::map<std::pair<results::ApplierName, Source>, HeldOrdersNote> early_marks_;
  bool lists_held_orders_ = false;
  bool is_done_ = false;  // See kDoneNote.
  Result<> permission_;
  uint64_t reports_ = 0;
  uint64_t saved_reports_ = 0;
  uint64_t last_version_ = 0;  // of the store, after this client's last change
  // Once that version is saved, so are this many reports.
  std::pair<uint64_t, uint64_t> awaited_{0, 0};
};

}  // namespace toruscast
