#pragma once

#include <prometheus/metric_family.h>

#include <string_view>

namespace toruscast::cli {

// The samples that answer one request of Prometheus.
struct Scrape {
  using Labels = std::vector<prometheus::ClientMetric::Label>;

  // The samples of one name come one after the other. Names that end in _total are counters.
  void add(std::string_view name, std::string_view help, double value, Labels labels = {}) {
    const std::string full_name = "toruscast_" + std::string(name);
    if (families.empty() || families.back().name != full_name) {
      using enum prometheus::MetricType;
      families.push_back(
          {full_name, std::string(help), name.ends_with("_total") ? Counter : Gauge});
    }
    families.back().metric.push_back({std::move(labels), {value}, {value}});
  }

  std::vector<prometheus::MetricFamily> families;
};

}  // namespace toruscast::cli
