#include "apply/unsaved_results.h"

#include "command/output.h"
#include "wire/report_notes.h"

namespace toruscast::cli {
namespace {

// With the longest keys and errors these take 2 MiB of the cursor.
constexpr size_t kMostResults = 1024;

}  // namespace

void UnsavedResults::note_begun(const client::Delivery& order) {
  cursor_.places.at(Source(order.source)).begun[Seq(order.seq)] = {
      .topic = order.message.topic,
      .key = order.message.key,
      .exit_code = client::kInterrupted,
      .error = "apply was interrupted"};
}

void UnsavedResults::add(const client::Delivery& order, const std::optional<Exit>& exit) {
  size_t count = 0;
  for (const auto& [source, place] : cursor_.places) count += place.unsaved_results.size();
  if (count >= kMostResults) return;
  cursor_.places.at(Source(order.source)).unsaved_results[Seq(order.seq)] = {
      .topic = order.message.topic,
      .key = order.message.key,
      .has_expired = !exit,
      .exit_code = exit ? exit->code : 0,
      .error = exit && exit->code != 0 ? exit->error.substr(0, kMaxErrorBytes) : "",
      .report_number = reporter_.results_given()};
}

void UnsavedResults::report_leftovers(Source source) {
  for (auto& [seq, result] : cursor_.places.at(source).unsaved_results) {
    if (result.report_number != 0) continue;
    if (result.exit_code == client::kInterrupted) {
      warn(
          fmt::format("the order {}:{} was interrupted, and is not run again. It may have had all "
                      "of its effect, a part of it or none",
                      source, seq));
    }
    const client::Delivery order{
        .source = source.value, .seq = seq.value, .message = {result.topic, result.key}};
    result.has_expired ? reporter_.expired(order)
                       : reporter_.finished(order, result.exit_code, result.error);
    result.report_number = reporter_.results_given();
  }
}

void UnsavedResults::drop_saved() {
  const uint64_t saved = reporter_.results_given() - reporter_.results_pending();
  for (auto& [source, place] : cursor_.places) {
    std::erase_if(place.unsaved_results, [saved](const auto& each) {
      return each.second.report_number != 0 && each.second.report_number <= saved;
    });
  }
}

}  // namespace toruscast::cli
