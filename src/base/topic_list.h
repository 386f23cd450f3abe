#pragma once

#include <algorithm>
#include <cstdint>
#include <numeric>
#include <span>
#include <string>
#include <vector>

#include "base/prefetch.h"

namespace toruscast {

// Topics in the order in which the operator listed them. Every node looks up the topic of every
// message, so that takes a binary search.
class TopicList {
 public:
  using value_type = std::string;
  using iterator = std::vector<std::string>::const_iterator;

  TopicList() = default;
  TopicList(std::initializer_list<std::string> topics) : TopicList(std::vector(topics)) {}
  TopicList(std::vector<std::string> topics) : topics_(std::move(topics)), sorted_(topics_.size()) {
    std::iota(sorted_.begin(), sorted_.end(), 0);
    std::ranges::sort(sorted_, {}, [this](uint32_t place) { return name(place); });
  }

  bool contains(std::string_view topic) const {
    return std::ranges::binary_search(sorted_, topic, {},
                                      [this](uint32_t place) { return name(place); });
  }

  operator const std::vector<std::string>&() const { return topics_; }
  iterator begin() const { return topics_.begin(); }
  iterator end() const { return topics_.end(); }
  bool empty() const { return topics_.empty(); }
  const std::string& front() const { return topics_.front(); }

  // It asks for all of a short list, and for the start of a long one.
  void prefetch() const {
    constexpr size_t kMostTopics = 8;
    prefetch_elements(std::span(topics_).first(std::min(topics_.size(), kMostTopics)));
    prefetch_elements(std::span(sorted_).first(std::min(sorted_.size(), kMostTopics)));
  }

 private:
  std::string_view name(uint32_t place) const { return topics_[place]; }

  std::vector<std::string> topics_;
  std::vector<uint32_t> sorted_;  // Places in topics_.
};

}  // namespace toruscast
