// The real folder in which a simulated `apply` keeps its cursor and the files beside it.
#pragma once

#include <filesystem>
#include <map>
#include <string>

namespace toruscast::lab {

class CursorFolder {
 public:
  using Snapshot = std::map<std::string, std::string>;  // the contents of each file

  CursorFolder();
  CursorFolder(const CursorFolder&) = delete;
  ~CursorFolder();

  std::string cursor() const { return path_ / "cursor"; }
  Snapshot snapshot() const;
  void restore(const Snapshot& files);

 private:
  std::filesystem::path path_;
};

}  // namespace toruscast::lab
