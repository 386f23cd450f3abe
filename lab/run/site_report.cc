#include "lab/run/site_report.h"

#include <nlohmann/json.hpp>

#include "lab/run/latency_report.h"
#include "lab/run/work_meter.h"

namespace toruscast::lab {
namespace {

nlohmann::ordered_json figures_of_micros(const std::vector<int64_t>& micros) {
  return figures_of(std::vector<RunTime>(micros.begin(), micros.end()));
}

nlohmann::ordered_json mean_work(const std::vector<HostUse>& hosts) {
  auto json = nlohmann::ordered_json::object();
  for (const std::string_view name : WorkMeter::kNames) {
    double sum = 0, count = 0;
    for (const HostUse& host : hosts) {
      const auto figure = host.figures.find(WorkMeter::figure_name(name));
      if (figure == host.figures.end()) continue;
      sum += figure->second;
      ++count;
    }
    if (count > 0) json[name] = std::round(10 * sum / count) / 10;
  }
  return json;
}

}  // namespace

nlohmann::ordered_json site_json(const Report& report, const Scenario& scenario) {
  const Readings& readings = report.readings;
  std::vector<int64_t> answered;
  for (const GetAnswer& answer : readings.gets) {
    if (answer.given != GetAnswer::kRefused) answered.push_back(answer.took_us);
  }
  return {{"state", scenario.has_state},
          {"tables_checked", readings.tables.size()},
          {"get_ms", figures_of_micros(answered)},
          {"gets_denied", std::ranges::count(readings.gets, GetAnswer::kDenied, &GetAnswer::given)},
          {"gets_refused", readings.gets.size() - answered.size()},
          {"first_refusal", readings.first_refusal},
          {"order_start_ms", figures_of_micros(readings.order_waits_us)},
          {"value_installed_ms", figures_of_micros(readings.value_waits_us)},
          {"per_node_and_s", mean_work(report.hosts)}};
}

}  // namespace toruscast::lab
