#include "reconfig/stop_exchange.h"

namespace toruscast::reconfig {
namespace {

// A neighbour signs no more statements than the gossip relays.
constexpr Duration kBetweenStatements = 100ms;
// Serials are not saved, so a statement from before a restart may have the same one as the present
// statement. Signing it again under the next serial replaces that.
constexpr Duration kRepeatInterval = 1s;

std::vector<Source> stopping_sources(const Manifest& manifest) {
  std::vector<Source> sources;
  for (const auto& record : manifest.controllers) {
    if (record->revocation) sources.push_back(record->revocation->source);
  }
  return sources;
}

}  // namespace

StopExchange::StopExchange(const Settings& settings, const ManifestStore& store, Links& links,
                           const StoppingStreams& streams)
    : settings_(settings),
      streams_(streams),
      manifest_(store.history().newest()),
      sources_(stopping_sources(*manifest_)),
      gossip_(settings, links, keys_of_authors(store.checker())) {}

StopExchange::Gossip::Author StopExchange::author(size_t stream, Port port) const {
  return static_cast<Gossip::Author>(stream * settings_.shape.links() + port.value);
}

std::vector<StopExchange::Gossip::Keys> StopExchange::keys_of_authors(
    const VoteChecker& checker) const {
  std::vector<Gossip::Keys> keys(sources_.size() * settings_.shape.links());
  for (size_t stream = 0; stream < sources_.size(); ++stream) {
    const NodeId controller = settings_.controller(sources_[stream])->node;
    for (Port port; port.value < settings_.shape.links(); ++port) {
      if (auto key = checker.key_of(settings_.shape.neighbour(controller, port)))
        keys[author(stream, port)].push_back(std::move(key));
    }
  }
  return keys;
}

std::vector<StopPosition> StopExchange::positions(size_t stream) const {
  std::vector<StopPosition> all;
  for (Port port; port.value < settings_.shape.links(); ++port)
    all.push_back(gossip_.ballot_of(author(stream, port)).position);
  return all;
}

Time StopExchange::step(PortSet links_up, Time now) {
  const bool speaks = now >= speak_at_;
  const bool repeats = speaks && now >= repeat_at_;
  Time wake = Time::max();
  for (size_t stream = 0; stream < sources_.size(); ++stream) {
    StoppedAcceptor* acceptor = streams_.find_acceptor(sources_[stream]);
    if (!acceptor) continue;
    if (speaks) {
      speak(stream, *acceptor, repeats);
      speak_at_ = now + kBetweenStatements;
    }
    if (repeats) {
      fetch_lacking(stream, *acceptor);
      repeat_at_ = now + kRepeatInterval;
    }
    wake = speak_at_;
  }
  return std::min(wake, gossip_.step(links_up, now));
}

StopExchange::Gossip::Author StopExchange::own_author(size_t stream) const {
  const NodeId controller = settings_.controller(sources_[stream])->node;
  return author(stream, *settings_.shape.port_to(controller, settings_.self));
}

void StopExchange::speak(size_t stream, const StoppedAcceptor& acceptor, bool must_repeat) {
  const StopStatement& before = gossip_.ballot_of(own_author(stream));
  std::optional<StopPosition> position = acceptor.position();
  if (!position) return;
  Index& good = position->good_state_up_to = before.position.good_state_up_to;
  const bool has_moved = position != before.position;
  if (!has_moved && !must_repeat) return;
  if (has_moved || good == Index()) {
    const Revocation& revocation = *manifest_->controller(sources_[stream])->revocation;
    good = streams_.last_good_staged(revocation);
  }
  gossip_.publish(own_author(stream),
                  {settings_.manifest, before.serial + 1, *std::move(position)});
}

// A majority have staged any entry that got a vote. But if some of them have died since, too few
// are left to show that it can be had, and so the others take it over.
void StopExchange::fetch_lacking(size_t stream, StoppedAcceptor& acceptor) const {
  const std::vector<StopPosition> all = positions(stream);
  const StopPosition& own = gossip_.ballot_of(own_author(stream)).position;
  EntryId wanted = own.logged;
  for (const StopPosition& each : all) {
    const std::optional<EntryId> vote = each.last_vote();
    if (!vote || vote->index <= wanted.index || own.holds(*vote)) continue;
    const size_t holders =
        std::ranges::count_if(all, [&](const StopPosition& other) { return other.holds(*vote); });
    if (holders >= settings_.confirmations() && holders <= settings_.fault_budget) wanted = *vote;
  }
  // planted: too-few-hold-the-last-vote
  if (wanted != own.logged) acceptor.fetch(wanted);
}

}  // namespace toruscast::reconfig
