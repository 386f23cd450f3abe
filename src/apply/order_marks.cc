#include "apply/order_marks.h"

namespace toruscast::cli {

void announce_order_marks(const std::vector<std::string>& topics, client::Reporter& reporter) {
  for (const std::string& topic : topics) reporter.holds_orders(0, topic, 0, {});
}

void report_order_marks(const std::vector<std::string>& topics, Source source, const Place& place,
                        bool is_giving_up, client::Reporter& reporter) {
  const Seq in_hand = place.unfinished.empty() ? place.after() : place.unfinished.rbegin()->first;
  if (in_hand == Seq()) return;
  for (const std::string& topic : topics) {
    std::vector<uint64_t> held;
    for (const auto& [seq, its_topic] : place.unfinished) {
      if ((its_topic.empty() || its_topic == topic) && !(is_giving_up && place.has_failed(seq)))
        held.push_back(seq.value);
    }
    reporter.holds_orders(source.value, topic, place.passed.value, held);
    // A daemon of release 0.4.0 knows only this mark.
    reporter.passed_orders(source.value, topic, place.after().value, in_hand.value);
  }
}

}  // namespace toruscast::cli
