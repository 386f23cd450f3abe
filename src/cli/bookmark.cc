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

bool lock_byte(const Fd& file, int operation, off_t byte) {
  struct flock range = {.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = byte, .l_len = 1};
  return ::fcntl(file.get(), operation, &range) == 0;
}

}  // namespace

Result<Bookmark> Bookmark::open(const fs::path& file, const std::string& cluster,
                                const std::set<std::string>& topics) {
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
  if (fs::exists(file)) TRY(bookmark.load());
  return bookmark;
}

Result<> Bookmark::load() try {
  const Result<std::string> text = read_small_file(file_);
  TRY(text);
  const auto json = nlohmann::json::parse(*text);
  if (json.at("cluster") != cluster_ || json.at("topics") != topics_) {
    return fail("{} is the cursor for {} of cluster {}; use another file", file_.string(),
                json.at("topics").dump(), json.at("cluster").dump());
  }
  for (const auto& place : json.at("after")) after_[place.at("source")] = place.at("seq");
  for (const auto& each : json.value("last_handed", nlohmann::json::array())) {
    last_handed_[each.at("source")] = {each.at("seq"), each.at("fingerprint")};
  }
  is_new_ = false;
  saved_ = true;
  return {};
} catch (const nlohmann::json::exception&) {
  return fail("{} is not a cursor; mend it, or remove it to start again", file_.string());
}

void Bookmark::advance(uint32_t source, uint64_t seq) {
  if (seq <= after_[source]) return;
  after_[source] = seq;
  saved_ = false;
}

void Bookmark::note_handed(uint32_t source, Handed handed) {
  advance(source, handed.seq);
  last_handed_[source] = std::move(handed);
}

std::optional<Bookmark::Handed> Bookmark::last_handed(uint32_t source) const {
  const auto handed = last_handed_.find(source);
  return handed == last_handed_.end() ? std::nullopt : std::optional(handed->second);
}

Result<> Bookmark::save() {
  if (saved_) return {};
  nlohmann::json json{
      {"cluster", cluster_}, {"topics", topics_}, {"after", nlohmann::json::array()}};
  for (const auto& [source, seq] : after_)
    json["after"].push_back({{"source", source}, {"seq", seq}});
  for (const auto& [source, handed] : last_handed_) {
    json["last_handed"].push_back(
        {{"source", source}, {"seq", handed.seq}, {"fingerprint", handed.fingerprint}});
  }

  const fs::path draft = file_.string() + ".next";
  TRY(write_small_file(draft, json.dump() + "\n", 0644));
  TRY(sync(draft));
  fs::rename(draft, file_);
  TRY(sync(file_.parent_path()));
  saved_ = true;
  return {};
}

}  // namespace toruscast::cli
