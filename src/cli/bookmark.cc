#include "cli/bookmark.h"

#include <fcntl.h>

#include <cstring>
#include <nlohmann/json.hpp>

#include "cli/output.h"
#include "config/files.h"

namespace toruscast::cli {
namespace {

namespace fs = std::filesystem;

Result<> sync(const fs::path& path) {
  const Fd fd(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (fd && ::fsync(fd.get()) == 0) return {};
  return fail("cannot sync {}: {}", path.string(), std::strerror(errno));
}

std::string checksum_of(const nlohmann::json& json) {
  return to_hex(sha256(as_bytes(json.dump())));
}

bool lock_byte(const Fd& file, int operation, off_t byte) {
  struct flock range = {.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = byte, .l_len = 1};
  return ::fcntl(file.get(), operation, &range) == 0;
}

}  // namespace

Result<Bookmark> Bookmark::open(const fs::path& file, const std::string& cluster,
                                const std::set<std::string>& topics,
                                const std::set<uint32_t>& sources) {
  Bookmark bookmark;
  bookmark.file_ = fs::absolute(file);
  bookmark.cluster_ = cluster;
  bookmark.topics_ = topics;
  const std::string lock = file.string() + ".lock";
  bookmark.lock_ = Fd(::open(lock.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!bookmark.lock_) return fail("cannot create {}: {}", lock, std::strerror(errno));
  // The first lock is this process's alone. The second is inherited by the guard of its program.
  if (!lock_byte(bookmark.lock_, F_SETLK, 0)) {
    return fail("another `toruscast apply` uses {}; give each its own cursor", file.string());
  }
  if (!lock_byte(bookmark.lock_, F_OFD_SETLK, 1)) {
    warn("waiting until the program of a killed `toruscast apply` has ended");
    if (!lock_byte(bookmark.lock_, F_OFD_SETLKW, 1)) {
      return fail("cannot lock {}: {}", lock, std::strerror(errno));
    }
  }
  if (fs::exists(file)) TRY(bookmark.load(sources));
  return bookmark;
}

Result<> Bookmark::load(std::set<uint32_t> sources) try {
  const Result<std::string> text = read_small_file(file_);
  TRY(text);
  auto json = nlohmann::json::parse(*text);
  // The file of an earlier release has none.
  const std::string checksum = json.value("checksum", "");
  if (json.erase("checksum") > 0 && checksum != checksum_of(json)) {
    return fail(
        "{} does not match its checksum. If its seqs are right, take the checksum out; or remove "
        "the file to start again",
        file_.string());
  }
  if (json.at("cluster") != cluster_ || json.at("topics") != topics_) {
    return fail("{} is the cursor for {} of cluster {}; use another file", file_.string(),
                json.at("topics").dump(), json.at("cluster").dump());
  }
  for (const auto& place : json.at("after")) after_[place.at("source")] = place.at("seq");
  if (!json.contains("anchors")) {
    // The file of an earlier release does not say which topics were ordered, so any may have been.
    for (const auto& [source, seq] : after_) {
      anchors_[source] = {};
      sources.insert(source);
    }
    for (const uint32_t source : sources) {
      for (const std::string& topic : topics_) ordered_.insert({source, topic});
    }
  }
  for (const auto& each : json.value("anchors", nlohmann::json::array())) {
    const auto entry = parse_entry_id(each.at("entry").get<std::string>());
    anchors_[each.at("source")] = entry.value_or(EntryId{});
  }
  for (const auto& each : json.value("ordered", nlohmann::json::array())) {
    ordered_.insert({each.at("source").get<uint32_t>(), each.at("topic").get<std::string>()});
  }
  barred_ = json.value("barred", barred_);
  // The file of an earlier release has no such places, so the cursor's own stands in for them.
  for (const auto& [source, entry] : anchors_) {
    for (const std::string& topic : topics_) {
      if (!json.contains("no_orders_at") && !ordered_.contains({source, topic}))
        set_no_orders_at(Source(source), topic, entry.index, after(Source(source)));
    }
  }
  no_orders_at_ = json.value("no_orders_at", no_orders_at_);
  sources_ = json.value("sources", sources_);
  ordered_for_new_sources_ = json.value("ordered_for_new_sources", ordered_for_new_sources_);
  is_new_ = false;
  saved_ = true;
  return {};
} catch (const nlohmann::json::exception&) {
  return fail("{} is not a cursor; mend it, or remove it to start again", file_.string());
}

Seq Bookmark::after(Source source) const {
  return Seq(after_.contains(source.value) ? after_.at(source.value) : 0);
}

void Bookmark::advance(uint32_t source, uint64_t seq) {
  if (seq <= after_[source]) return;
  after_[source] = seq;
  saved_ = false;
}

void Bookmark::forget(Source source) {
  after_.erase(source.value);
  anchors_.erase(source.value);
  for (const std::string& topic : topics_) no_orders_at_.erase({source.value, topic});
  saved_ = false;
}

std::optional<EntryId> Bookmark::anchor(Source source) const {
  if (after(source) == Seq() || !anchors_.contains(source.value)) return std::nullopt;
  return anchors_.at(source.value);
}

void Bookmark::set_anchor(Source source, const EntryId& entry) {
  if (std::exchange(anchors_[source.value], entry) != entry) saved_ = false;
}

void Bookmark::set_ordered(Source source, const std::string& topic, bool is_ordered) {
  if (is_ordered == was_ordered(source, topic)) return;
  if (is_ordered) {
    ordered_.insert({source.value, topic});
    no_orders_at_.erase({source.value, topic});
  } else {
    ordered_.erase({source.value, topic});
  }
  saved_ = false;
}

void Bookmark::set_ordered_for_new_sources(const std::string& topic, bool is_ordered) {
  if (is_ordered ? ordered_for_new_sources_.insert(topic).second
                 : ordered_for_new_sources_.erase(topic) > 0) {
    saved_ = false;
  }
}

bool Bookmark::was_barred(Source source, const std::string& topic) const {
  return barred_.contains({source.value, topic}) ||
         (!sources_.empty() && !sources_.contains(source.value));
}

void Bookmark::set_barred(Source source, const std::string& topic, bool is_barred) {
  if (is_barred ? barred_.insert({source.value, topic}).second
                : barred_.erase({source.value, topic}) > 0) {
    saved_ = false;
  }
}

std::optional<std::pair<Index, Seq>> Bookmark::no_orders_at(Source source,
                                                            const std::string& topic) const {
  const auto found = no_orders_at_.find({source.value, topic});
  if (found == no_orders_at_.end()) return std::nullopt;
  return std::pair(Index(found->second.first), Seq(found->second.second));
}

void Bookmark::set_no_orders_at(Source source, const std::string& topic, Index index, Seq seq) {
  const std::pair place(index.value, seq.value);
  const auto [found, is_new] = no_orders_at_.emplace(std::pair(source.value, topic), place);
  if (std::exchange(found->second, place) != place || is_new) saved_ = false;
}

void Bookmark::add_sources(const std::set<uint32_t>& sources) {
  const bool has_been_used = !sources_.empty();
  for (const uint32_t source : sources) {
    if (!sources_.insert(source).second) continue;
    for (const std::string& topic : topics_) {
      if (ordered_for_new_sources_.contains(topic)) ordered_.insert({source, topic});
      if (has_been_used) barred_.insert({source, topic});
    }
    saved_ = false;
  }
}

std::optional<Seq> Bookmark::orders_end(Source source, const std::string& topic) const {
  const auto found = orders_ends_.find({source.value, topic});
  return found == orders_ends_.end() ? std::nullopt : std::optional(found->second);
}

void Bookmark::set_orders_end(Source source, const std::string& topic, std::optional<Seq> end) {
  if (end) {
    orders_ends_[{source.value, topic}] = *end;
  } else {
    orders_ends_.erase({source.value, topic});
  }
}

Result<> Bookmark::save() {
  if (saved_) return {};
  nlohmann::json json{{"cluster", cluster_}, {"topics", topics_}};
  json["sources"] = sources_;
  json["barred"] = barred_;
  json["no_orders_at"] = no_orders_at_;
  json["ordered_for_new_sources"] = ordered_for_new_sources_;
  json["after"] = json["anchors"] = json["ordered"] = nlohmann::json::array();
  for (const auto& [source, seq] : after_) {
    json["after"].push_back({{"source", source}, {"seq", seq}});
    if (const std::optional<EntryId> entry = anchor(Source(source))) {
      json["anchors"].push_back({{"source", source}, {"entry", to_string(*entry)}});
    }
  }
  for (const auto& [source, topic] : ordered_) {
    json["ordered"].push_back({{"source", source}, {"topic", topic}});
  }
  json["checksum"] = checksum_of(json);

  const fs::path draft = file_.string() + ".next";
  TRY(write_small_file(draft, json.dump() + "\n", 0644));
  TRY(sync(draft));
  fs::rename(draft, file_);
  TRY(sync(file_.parent_path()));
  saved_ = true;
  return {};
}

}  // namespace toruscast::cli
