#pragma once

#include <cstring>
#include <memory>
#include <type_traits>
#include <vector>

#include "base/prefetch.h"

namespace toruscast {

// The cache lines that every turn of a node uses. Other programs run while the node rests, and push
// those lines out. To fetch them one by one, along a chain of pointers, takes ten times as long as
// to ask for all at once. See journal/cold-caches.md.
//
// It holds only addresses, and never reads through them after add(). So it may outlast the objects,
// and a list that is out of date costs nothing but time.
class WorkingSet {
 public:
  void clear() { lines_.clear(); }

  void add(const void* begin, size_t bytes) {
    for_each_line(begin, bytes, [this](uintptr_t line) {
      if (lines_.empty() || lines_.back() != line) lines_.push_back(line);
    });
  }
  // This takes in the start of its table of virtual functions, which each process has a copy of.
  template <class T>
  void add(const T& object) {
    static_assert(!std::is_pointer_v<T>);
    add(&object, sizeof(T));
    if constexpr (std::is_polymorphic_v<T>) {
      const void* table = nullptr;
      std::memcpy(&table, static_cast<const void*>(&object), sizeof table);
      add(table, kVirtualTableBytes);
    }
  }
  template <class T>
  void add(const std::unique_ptr<T>& object) {
    if (object) add(*object);
  }
  template <class T>
  void add(const std::vector<T>& elements) {
    add(elements.data(), elements.size() * sizeof(T));
  }
  void add_all(const auto&... objects) { (add(objects), ...); }

  const std::vector<uintptr_t>& lines() const { return lines_; }
  void prefetch() const {
    for (const uintptr_t line : lines_) prefetch_line(line);
  }

 private:
  static constexpr size_t kVirtualTableBytes = 2 * kCacheLineBytes;

  std::vector<uintptr_t> lines_;
};

}  // namespace toruscast
