// The controllers' clients. They publish every kind of message that `apply` treats differently.
#pragma once

#include "lab/sim/world.h"
#include "wire/prerequisites.h"

namespace toruscast::lab {

class OrderSource {
 public:
  OrderSource(World& world, std::vector<NodeId> appliers, size_t largest_data, uint64_t seed)
      : world_(world), appliers_(std::move(appliers)), largest_data_(largest_data), random_(seed) {}

  // One message on any controller. Nothing is tried again if that is down or refuses.
  void publish_any();
  // An order for every node, which waits for nothing, on that controller or on any.
  void publish_plain_order(std::optional<Source> source);
  // The same with an id, and the last order with an id once more.
  void publish_with_id(Source source);
  void publish_again(Source source) { publish(source, last_with_id_.value()); }
  // Orders that turn a short log over, and are for no `apply`. It takes time.
  void publish_filler(Source source);
  // A value, and then more orders than `apply` can hold in its queue. It takes time.
  void publish_backlog(Source source);
  // Whether all that the controller has admitted is decided, or has been lost with its process.
  bool is_decided(Source source);

 private:
  struct Draft {
    std::string_view topic;
    std::string key{};
    std::string id{};
    uint64_t expires_unix_ms = 0;
    Bytes targets{};
    Bytes after{};
    std::string data{};
  };

  Draft draft_order();
  Bytes pick_prerequisites();
  bool is_change_of_manifest(Source source, Seq seq) const;
  void publish(Source source, const Draft& draft);
  std::string next_data();

  World& world_;
  const std::vector<NodeId> appliers_;
  const size_t largest_data_;
  Random random_;
  uint64_t drafts_ = 0;
  // The last seq that each controller has admitted, and the nonce of that process.
  std::map<Source, std::pair<Seq, uint64_t>> admitted_;
  std::optional<Draft> last_with_id_;
};

}  // namespace toruscast::lab
