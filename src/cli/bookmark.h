// The cursor file of `toruscast apply`: for each source, the last seq that has been dealt with.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>

#include "base/fd.h"
#include "base/result.h"

namespace toruscast::cli {

class Bookmark {
 public:
  // A message that the program has had. It tells this stream from another with the same seqs.
  struct Handed {
    uint64_t seq = 0;
    std::string fingerprint;
  };

  // Refuses a file that is in use, damaged, or that was kept for another cluster or other topics.
  static Result<Bookmark> open(const std::filesystem::path& file, const std::string& cluster,
                               const std::set<std::string>& topics);

  bool is_new() const { return is_new_; }
  const std::map<uint32_t, uint64_t>& after() const { return after_; }
  // The cursor never moves back.
  void advance(uint32_t source, uint64_t seq);
  // Advances to it, too.
  void note_handed(uint32_t source, Handed handed);
  std::optional<Handed> last_handed(uint32_t source) const;
  // Power loss leaves the old file or the new.
  Result<> save();

 private:
  Result<> load();

  std::filesystem::path file_;
  Fd lock_;
  std::string cluster_;
  std::set<std::string> topics_;
  std::map<uint32_t, uint64_t> after_;
  std::map<uint32_t, Handed> last_handed_;
  bool is_new_ = true;
  bool saved_ = false;
};

}  // namespace toruscast::cli
