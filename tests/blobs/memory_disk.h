// A node's disk and log, as far as its blobs see them.
#pragma once

#include "blobs/blob_store.h"
#include "lab/disk/memory_blob_disk.h"

namespace toruscast::blobs {

struct FakeHost final : BlobHost {
  bool has_trimmed(Source /*source*/, Seq seq) const override { return seq <= trimmed; }
  Seq delivered(Source /*source*/) const override { return delivered_seq; }
  Seq last_unread(const BlobId& /*id*/) const override { return unread_seq; }
  Seq newest_seq(Source source, const Digest& slot) const override {
    return rows.contains({source, slot}) ? rows.at({source, slot}) : Seq();
  }
  bool has_whole_table(Source /*source*/, Seq seq) const override { return seq <= table_at; }
  bool is_staged(const BlobId& /*id*/) const override { return false; }
  bool hears_quorum(Time /*now*/) const override { return is_quorum_heard; }
  LogRoom log_room() const override { return room; }
  void shrink_log(uint64_t /*free_bytes*/) override { ++shrink_requests; }
  void cap_log(uint64_t bytes) override { log_cap_bytes = bytes; }

  Seq trimmed;
  Seq delivered_seq;
  Seq unread_seq{UINT64_MAX};
  Seq table_at{UINT64_MAX};
  bool is_quorum_heard = true;
  std::map<std::pair<Source, Digest>, Seq> rows;
  LogRoom room;
  int shrink_requests = 0;
  uint64_t log_cap_bytes = UINT64_MAX;
};

}  // namespace toruscast::blobs
