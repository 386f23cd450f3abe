#include "lab/fleet/bulletin.h"

namespace toruscast::lab {

Bulletin::Bulletin(const Scenario& scenario, const Roster& roster, Books& books)
    : scenario_(scenario), roster_(roster), books_(books), notices_(scenario.controllers.size()) {}

void Bulletin::post() {
  Heads heads = books_.ledger.acknowledged_heads();
  const Outages outages = books_.health.outages();
  for (size_t i = 0; i < notices_.size(); ++i) {
    const NodeId node = scenario_.controllers[i];
    if (!roster_.has_here(node)) continue;
    const Source source(node.value);
    Notice& notice = notices_[i];
    notice.written = books_.clock.now();
    if (const std::optional<size_t> message = books_.ledger.holder(source, heads[source])) {
      notice.acknowledged = heads[source];
      notice.message = *message;
    }
    if (outages.contains(node)) notice.outage = outages.at(node).back().whole();
  }
}

void Bulletin::read(std::span<const Notice> notices) {
  for (size_t i = 0; i < notices_.size(); ++i) {
    const Notice& news = notices[i];
    if (news.written <= notices_[i].written) continue;
    const NodeId node = scenario_.controllers[i];
    if (news.acknowledged > notices_[i].acknowledged && news.message < scenario_.messages.size()) {
      books_.ledger.note_acknowledged(news.message, Source(node.value), news.acknowledged);
    }
    if (news.outage.from != kNever && !roster_.has_here(node)) {
      books_.health.overhear(node, news.outage);
    }
    notices_[i] = news;
  }
}

}  // namespace toruscast::lab
