// The cursor file of `toruscast apply`: for each source, the last seq that has been dealt with.
#pragma once

#include <filesystem>
#include <map>
#include <set>

#include "base/fd.h"
#include "base/result.h"

namespace toruscast::cli {

class Bookmark {
 public:
  // Refuses a file that is in use, damaged, or that was kept for another cluster or other topics.
  static Result<Bookmark> open(const std::filesystem::path& file, const std::string& cluster,
                               const std::set<std::string>& topics);

  bool is_new() const { return is_new_; }
  const std::map<uint32_t, uint64_t>& after() const { return after_; }
  // The cursor never moves back.
  void advance(uint32_t source, uint64_t seq);
  // Power loss leaves the old file or the new.
  Result<> save();

 private:
  Result<> load();

  std::filesystem::path file_;
  Fd lock_;
  std::string cluster_;
  std::set<std::string> topics_;
  std::map<uint32_t, uint64_t> after_;
  bool is_new_ = true;
  bool saved_ = false;
};

}  // namespace toruscast::cli
