#include "lab/readers/readings.h"

namespace toruscast::lab {

void Readings::add(const Readings& other) {
  const auto append = [](auto& to, const auto& more) {
    to.insert(to.end(), more.begin(), more.end());
  };
  append(gets, other.gets);
  append(tables, other.tables);
  append(order_waits_us, other.order_waits_us);
  append(value_waits_us, other.value_waits_us);
  if (first_refusal.empty()) first_refusal = other.first_refusal;
}

}  // namespace toruscast::lab
