// The cursor file of `toruscast apply`: for each source, the last seq that has been dealt with.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>

#include "base/fd.h"
#include "base/result.h"
#include "wire/entry.h"

namespace toruscast::cli {

class Bookmark {
 public:
  // Refuses a file that is in use, damaged, or that was kept for another cluster or other topics.
  static Result<Bookmark> open(const std::filesystem::path& file, const std::string& cluster,
                               const std::set<std::string>& topics,
                               const std::set<uint32_t>& sources);

  bool is_new() const { return is_new_; }
  const std::map<uint32_t, uint64_t>& after() const { return after_; }
  Seq after(Source source) const;
  // Does nothing if the cursor is there already.
  void advance(uint32_t source, uint64_t seq);
  // Back to before seq 1, for a stream that is not the one that the cursor was kept for.
  void forget(Source source);

  // An entry that is no older than the message at the cursor. Its digest covers all before it, and
  // so tells this stream from another with the same seqs. It is missing if there is nothing to
  // check, and has index 0 in the file of an earlier release, which did not record it.
  std::optional<EntryId> anchor(Source source) const;
  void set_anchor(Source source, const EntryId& entry);

  // Whether the source's messages on this topic were being handed over in order.
  bool was_ordered(Source source, const std::string& topic) const {
    return ordered_.contains({source.value, topic}) ||
           (!sources_.contains(source.value) && ordered_for_new_sources_.contains(topic));
  }
  void set_ordered(Source source, const std::string& topic, bool is_ordered);
  // Whether the source had no right to this topic, which others kept as state. It may have been
  // given the right since, and have sent orders. A source that the cursor has yet to meet counts,
  // and so does one whose dropped state the cursor has yet to pass.
  bool was_barred(Source source, const std::string& topic) const;
  void set_barred(Source source, const std::string& topic, bool is_barred);
  bool may_have_orders(Source source, const std::string& topic) const {
    return was_ordered(source, topic) || was_barred(source, topic);
  }
  // The entry and the seq at which the source's messages on this topic last were no orders to this
  // cursor. Orders may lie after that seq if the topic turns out to be kept from a later entry,
  // or retired.
  std::optional<std::pair<Index, Seq>> no_orders_at(Source source, const std::string& topic) const;
  void set_no_orders_at(Source source, const std::string& topic, Index index, Seq seq);
  // A controller may be added while the cursor is not in use. Until add_sources(), was_ordered()
  // answers for it by what was last set here.
  void set_ordered_for_new_sources(const std::string& topic, bool is_ordered);
  void add_sources(const std::set<uint32_t>& sources);
  // The last seq of those orders, once that is known. It is not saved.
  std::optional<Seq> orders_end(Source source, const std::string& topic) const;
  void set_orders_end(Source source, const std::string& topic, std::optional<Seq> end);

  // Power loss leaves the old file or the new.
  Result<> save();

 private:
  using SourceAndTopic = std::pair<uint32_t, std::string>;

  Result<> load(std::set<uint32_t> sources);

  std::filesystem::path file_;
  Fd lock_;
  std::string cluster_;
  std::set<std::string> topics_;
  std::map<uint32_t, uint64_t> after_;
  std::map<uint32_t, EntryId> anchors_;
  std::set<SourceAndTopic> ordered_;
  std::set<SourceAndTopic> barred_;
  std::map<SourceAndTopic, std::pair<uint64_t, uint64_t>> no_orders_at_;
  std::map<SourceAndTopic, Seq> orders_ends_;
  std::set<uint32_t> sources_;
  std::set<std::string> ordered_for_new_sources_;
  bool is_new_ = true;
  bool saved_ = false;
};

}  // namespace toruscast::cli
