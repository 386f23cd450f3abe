#include "results/responder.h"

#include "wire/transaction.h"

namespace toruscast::results {
namespace {

constexpr Duration kWaitForDisk = 2ms;

void clear_bit(Bytes& bitmap, size_t bit) { bitmap[bit / 8] &= ~(1 << bit % 8); }

}  // namespace

size_t Responder::most_bytes(size_t nodes) {
  return kMaxQueries * (sizeof(Query) + 2 * kMaxTopicBytes + kMaxOperations * sizeof(KeyHash) +
                        2 * bitmap_bytes(nodes));
}

bool Responder::ReplayWindow::is_new(const ResultQuery& query) const {
  if (query.incarnation != incarnation_) return query.incarnation > incarnation_;
  if (query.number > highest_) return true;
  const uint64_t below = highest_ - query.number;
  return below < seen_.size() && !seen_[below];
}

void Responder::ReplayWindow::note(const ResultQuery& query) {
  if (query.incarnation != incarnation_) {
    *this = {};
    incarnation_ = query.incarnation;
  }
  if (query.number > highest_) {
    seen_ <<= query.number - highest_;
    highest_ = query.number;
  }
  seen_.set(highest_ - query.number);
}

bool Responder::receive(Port port, const Controller& controller, const ResultQuery& query,
                        Time now) {
  const Shape& shape = settings_.shape;
  if (query.wanted.size() != bitmap_bytes(shape.nodes()) ||
      query.order.topic.size() > kMaxTopicBytes ||
      query.order.earlier_keys.size() >= kMaxOperations ||
      query.signature.size() > kMaxSignatureBytes || !query.route.is_valid(shape) ||
      !query.route.allows_parent(shape, controller.node, settings_.self, port)) {
    return false;
  }
  Caller& caller = callers_[controller.source];
  RateLimit& bad_signatures = caller.bad_signatures[port.value];
  if (!caller.window.is_new(query) || now < caller.cost.available_at() ||
      now < bad_signatures.available_at()) {
    return true;
  }
  const Bytes statement = signed_statement(query, settings_.cluster);
  const ControllerKey* key = key_that_signed(controller, statement, query.signature);
  if (!key) {
    bad_signatures.spend(1, now);
    return true;
  }
  caller.window.note(query);
  caller.cost.spend(query_cost(query.wanted), now);
  outbox_.send_along(query.route, encode_as_frame(query), controller.node, settings_.self, port);

  make_room();
  const Bytes wanted(query.wanted.begin(), query.wanted.end());
  Query standing{.order = query.order,
                 .route = query.route,
                 .digest = sha256(statement),
                 .parent = port,
                 .awaits_interim = wanted,
                 .awaits_final = wanted};
  if (has_bit(wanted, settings_.self.value)) {
    if (!query.order.is_roll_call()) {
      standing.mac_key = key->mac_key;
    } else if (make_report && settings_.pair_key) {
      standing.mac_key = settings_.pair_key(controller.source, settings_.self);
    }
  }
  queries_ += caller.queries.insert_or_assign(query.number, std::move(standing)).second;
  wake_at_ = Time::min();
  return true;
}

// The busiest controller loses its oldest query. It asks again for what that has not brought.
void Responder::make_room() {
  if (queries_ < kMaxQueries) return;
  const auto count = [](const auto& each) { return each.second.queries.size(); };
  auto& queries = std::ranges::max_element(callers_, {}, count)->second.queries;
  queries.erase(queries.begin());
  --queries_;
}

bool Responder::receive(Port port, const Controller& controller, const ResultAnswers& frame) {
  auto& queries = callers_[controller.source].queries;
  const auto found = queries.find(frame.number);
  if (found == queries.end()) return true;
  Query& query = found->second;
  const NodeId child = settings_.shape.neighbour(settings_.self, port);
  for (Reader in(frame.answers); !in.rest().empty();) {
    const std::optional<Answer> answer = read_answer(in);
    if (!answer || answer->node.value >= settings_.shape.nodes()) return false;
    Bytes& awaited = is_final(answer->outcome) ? query.awaits_final : query.awaits_interim;
    if (!has_bit(awaited, answer->node.value)) continue;
    if (!query.route.allows_parent(settings_.shape, controller.node, child,
                                   settings_.shape.opposite(port)) ||
        !query.route.allows_answer(settings_.shape, controller.node, child, answer->node)) {
      return false;
    }
    clear_bit(awaited, answer->node.value);
    outbox_.send_answer(query.parent, frame.source, frame.number, answer->bytes);
  }
  return true;
}

std::optional<NodeResult> Responder::result_of(const Order& order, Time now) {
  if (!order.is_roll_call()) return local_.result_of(order);
  const auto report = make_report(*settings_.controller(order.source), order.seq, now);
  if (!report) return NodeResult{Outcome::kNotDelivered};
  return NodeResult{.outcome = Outcome::kSucceeded, .error = std::string(as_text(*report))};
}

void Responder::answer(uint64_t number, Query& query, Time now) {
  const std::optional<NodeResult> result = result_of(query.order, now);
  if (!result) {
    query.look_at = now + kWaitForDisk;
    return;
  }
  const bool is_last = is_final(result->outcome);
  if (!is_last && now < *query.began + kInterimAfter) {
    query.look_at = *query.began + kInterimAfter;
    return;
  }
  query.look_at = Time::max();
  if (!is_last && std::exchange(query.has_sent_interim, true)) return;
  outbox_.send_answer(query.parent, query.order.source, number,
                      make_answer(settings_.self, *result, *query.mac_key, query.digest));
  if (is_last) query.mac_key.reset();
}

Time Responder::step(Time now) {
  if (queries_ == 0) return Time::max();
  const bool has_news = std::exchange(local_version_, local_.version()) != local_.version();
  if (!has_news && now < wake_at_) return wake_at_;
  wake_at_ = Time::max();
  for (auto& [source, caller] : callers_) {
    queries_ -= std::erase_if(caller.queries, [&](const auto& each) {
      return now >= each.second.began.value_or(now) + kQueryLifetime;
    });
    for (auto& [number, query] : caller.queries) {
      if (!query.began) query.began = now;
      if (query.mac_key && (has_news || now >= query.look_at)) answer(number, query, now);
      if (query.mac_key) wake_at_ = std::min(wake_at_, query.look_at);
      wake_at_ = std::min(wake_at_, *query.began + kQueryLifetime);
    }
  }
  return wake_at_;
}

}  // namespace toruscast::results
