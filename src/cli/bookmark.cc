#include "cli/bookmark.h"

#include <fcntl.h>
#include <sys/file.h>

#include <cstring>
#include <nlohmann/json.hpp>

#include "config/files.h"

namespace toruscast::cli {
namespace {

namespace fs = std::filesystem;

Result<> sync(const fs::path& path) {
  const Fd fd(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (fd && ::fsync(fd.get()) == 0) return {};
  return fail("cannot sync {}: {}", path.string(), std::strerror(errno));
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
  if (::flock(bookmark.lock_.get(), LOCK_EX | LOCK_NB) != 0) {
    return fail("another `toruscast apply` uses {}; give each its own cursor", file.string());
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

Result<> Bookmark::save() {
  if (saved_) return {};
  nlohmann::json json{
      {"cluster", cluster_}, {"topics", topics_}, {"after", nlohmann::json::array()}};
  for (const auto& [source, seq] : after_)
    json["after"].push_back({{"source", source}, {"seq", seq}});

  const fs::path draft = file_.string() + ".next";
  TRY(write_small_file(draft, json.dump() + "\n", 0644));
  TRY(sync(draft));
  fs::rename(draft, file_);
  TRY(sync(file_.parent_path()));
  saved_ = true;
  return {};
}

}  // namespace toruscast::cli
