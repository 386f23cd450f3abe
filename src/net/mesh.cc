#include "net/mesh.h"

#include <list>
#include <random>

#include "base/beat.h"
#include "net/channel.h"
#include "net/doorbell.h"
#include "net/link_report.h"
#include "net/pending_connections.h"
#include "net/socket.h"
#include "net/topology_validator.h"

namespace toruscast {
namespace {

// Patience is counted in ticks, not read off the clock. A pause of this process, however long, is
// then one tick, and is not blamed on its neighbours.
constexpr Duration kTick = 1s;
// A tick that was late, or off the beat, is not followed by an early one.
constexpr Duration kLeastTick = kTick * 3 / 4;
constexpr int kSilenceTicks = 5;
constexpr int kConnectTicks = 2;
// How long a connection outlasts its key, while its replacement is dialled.
constexpr Duration kOldKeyGrace = 2s;

constexpr Duration kFirstRedial = 50ms;
constexpr Duration kLastRedial = 500ms;
constexpr size_t kMaxStrangers = 4;
constexpr size_t kMaxVerdictShown = 400;
constexpr size_t kMaxReleaseShown = 32;

// A verdict is this byte alone, or any other followed by the reason for refusing.
constexpr std::string_view kWelcome = "+";
// A daemon knows by these words that it runs twice, so every release must use the same.
constexpr std::string_view kRunsTwice = "a duplicated id: two daemons are running";
constexpr char kKeyIsGone[] = "the manifest no longer has a key of this connection";

// One connection, from its first byte to its last.
struct Connection {
  enum class State { kAwaitingHello, kAwaitingVerdict, kRefused, kUp };

  std::optional<Channel> channel;
  int socket = -1;                   // the channel's, for as long as that is open
  std::optional<Doorbell> doorbell;  // if either end is a controller
  bool hears_rings = false;
  bool owes_ring = false;
  bool was_rung = false;  // since it was last written
  bool is_outgoing = false;
  std::optional<Port> knock;  // whose limit an incoming connection was let in on
  Port port;                  // of an incoming connection, known from its Hello on
  State state = State::kAwaitingHello;
  Hello peer;  // once it has come
  // Versions of the manifest may still be on their way, so after a refusal the peer hangs up first.
  bool has_handed_over = false;
  bool has_sent_false_version = false;

  int ticks = 0;
  std::optional<Time> closes_at;  // set once a key of this connection has been replaced
  int silent_ticks = 0;
  uint64_t heard_at_tick = 0;
  Time last_sent;
  uint64_t sent_by_then = 0;
};

struct Link {
  LinkReport report;
  std::string address;
  bool leads_to_controller = false;
  Connection* current = nullptr;
  WorkAccount account;

  // If we dial.
  std::optional<Destination> destination;
  Time dial_at = Time::max();
  Duration backoff = kFirstRedial;

  // If we answer.
  std::future<Lookup> caller{};
  RateLimit handshakes{100ms, 8};
  std::optional<uint64_t> ousted_run;
};

class TlsMesh final : public Mesh {
 public:
  TlsMesh(const MeshOptions& options, TopologyValidator validator, TlsContext tls, Fd listener,
          EventLoop& loop)
      : loop_(loop),
        manifests_(options.manifests),
        level_(options.level),
        validator_(std::move(validator)),
        tls_(std::move(tls)),
        listens_on_loopback_(is_loopback(own_address(listener.get()))),
        pending_(loop, std::move(listener), std::bind_front(&TlsMesh::answer, this)) {
    for (Port port; port.value < options.shape.links(); ++port) add_link(options, port);
  }

  void set_listener(LinkListener& listener) override { listener_ = &listener; }

  void send(Port port, const Frame& frame) override {
    Connection* connection = links_[port.value].current;
    if (!connection) return;
    connection->channel->queue(frame);
    connection->owes_ring |=
        std::holds_alternative<Accept>(frame) ||
        (rings_for_certificates_ && std::holds_alternative<Certificate>(frame));
  }

  bool has_room(Port port) const override {
    const Connection* connection = links_[port.value].current;
    return connection && connection->channel->has_room();
  }

  Duration path_round_trip(Port port) const override {
    const Connection* connection = links_[port.value].current;
    return connection ? connection->channel->path_round_trip() : Duration();
  }

  void reset(Port port) override {
    if (Connection* connection = links_[port.value].current)
      connection->channel->close("this end reset the link");
  }

  Result<> adopt(const MeshOptions& options, PortSet cut_off) override {
    const Result<NodeKeyBytes> secret_key = parse_node_key(options.secret_key);
    TRY(secret_key);
    const Result<PortSet> changed = validator_.set_keys(options, *secret_key);
    TRY(changed);
    if (changed->any()) TRY(TlsContext::create(*secret_key).map([&](auto tls) { tls_ = tls; }));
    level_ = options.level;
    for (Connection& connection : connections_) {
      const bool has_hello = connection.state != Connection::State::kAwaitingHello;
      if (has_hello && connection.state != Connection::State::kRefused) {
        if (const Result<> fit = validator_.check_level(level_, connection.peer); !fit)
          connection.channel->close(fit.error());
      }
      const bool has_port = connection.is_outgoing || has_hello;
      if (has_port ? !(*changed | cut_off)[connection.port.value] : changed->none()) continue;
      if (connection.state != Connection::State::kUp || cut_off[connection.port.value]) {
        connection.channel->close(kKeyIsGone);
      } else if (!connection.closes_at) {
        connection.closes_at = now_ + kOldKeyGrace;
      }
    }
    for (size_t port = 0; port < links_.size(); ++port) {
      Link& link = links_[port];
      link.leads_to_controller = options.neighbours[port].is_controller;
      if (link.leads_to_controller && link.current && link.current->channel->is_open() &&
          !link.current->hears_rings)
        listen_for_rings(*link.current);
      if (!(*changed)[port] || !link.destination) continue;
      link.backoff = kFirstRedial;  // the other end needs about as long to adopt the same version
      dial_later(link);
    }
    return {};
  }

  LinkStatus status(Port port) const override {
    const Link& link = links_[port.value];
    LinkStatus status = link.report.status();
    status.overdrafts = link.account.overdrafts();
    if (link.current) {
      status.bytes_received += link.current->channel->bytes_received();
      status.bytes_sent += link.current->channel->bytes_sent();
      status.release = printable(link.current->peer.release, kMaxReleaseShown);
    }
    return status;
  }

  void add_to(WorkingSet& set) const override {
    set.add_all(*this, links_);
    for (const Link& link : links_) {
      if (!link.current) continue;
      set.add(*link.current);
      link.current->channel->add_to(set);
    }
  }

  void set_urgent(PortSet ports) override {
    for (size_t port = 0; port < links_.size(); ++port) {
      if (Connection* up = links_[port].current)
        up->channel->set_urgent(ports[port] || up->was_rung);
    }
  }

  void ring_for_certificates(bool rings) override { rings_for_certificates_ = rings; }

  void earn_for_entry(size_t entry_bytes) override {
    for (Link& link : links_) link.account.earn_for_entry(entry_bytes);
  }

  Time step(Time now, PortSet ports) override {
    now_ = now;
    Time next = Time::max();
    listener_has_news_ = false;
    if (now >= next_tick_) tick();
    for (auto connection = connections_.begin(); connection != connections_.end();) {
      if (connection->closes_at) {
        if (now >= *connection->closes_at) connection->channel->close(kKeyIsGone);
        next = std::min(next, *connection->closes_at);
      }
      if (connection->state != Connection::State::kUp || ports[connection->port.value]) {
        next = std::min(next, flush(*connection));
      } else if (connection->channel->needs_flush()) {
        next = now;
      }
      if (connection->channel->is_open()) {
        ++connection;
      } else {
        end(*connection);
        connection = connections_.erase(connection);
      }
    }
    for (Port port; port.value < links_.size(); ++port) {
      if (now >= links_[port.value].dial_at) dial(port);
      next = std::min(next, links_[port.value].dial_at);
    }
    return listener_has_news_ ? now : std::min(next, next_tick_);
  }

 private:
  void add_link(const MeshOptions& options, Port port) {
    const NodeId peer = options.shape.neighbour(options.self, port);
    const bool we_dial = dials(options.shape, options.self, port);
    const std::string& address = options.neighbours[port.value].address;
    Link& link = links_.emplace_back(Link{
        .report{fmt::format("link {} to node {}", options.shape.port_name(port), peer),
                we_dial ? "dialling " + address : fmt::format("waiting for node {} to dial", peer)},
        .address = address,
        .leads_to_controller = options.neighbours[port.value].is_controller});
    if (const Result<> distinct = validator_.check_keys_are_distinct(port); !distinct) {
      link.report.refused(distinct.error(), now_);
    }
    if (we_dial) {
      link.destination.emplace(address);
      link.dial_at = Time::min();
    } else {
      link.caller = look_up(address);
      expect_caller(port);
    }
  }

  // Does nothing until the neighbour's name has been looked up, or once the neighbour has called.
  void expect_caller(Port port) {
    Link& link = links_[port.value];
    if (!link.caller.valid() || link.caller.wait_for(0s) != std::future_status::ready) return;
    const Lookup found = link.caller.get();
    if (!found || link.report.status().connects > 0) return;
    pending_.expect(port, found->front());
    // Debian gives a host's own name the address 127.0.1.1.
    if (listens_on_loopback_ && !is_loopback(found->front())) {
      link.report.failed(
          fmt::format("{} cannot reach this node, which listens on a loopback address; mend "
                      "/etc/hosts, or give `addresses` in the inventory",
                      link.address),
          now_);
    }
  }

  Connection& add_connection(Fd socket, std::optional<Port> port) {
    Connection& connection = connections_.emplace_back();
    connection.socket = socket.get();
    connection.channel.emplace(
        loop_, tls_, std::move(socket),
        [this, &connection](ByteSpan frame) { receive(connection, frame); }, &send_pool_);
    connection.channel->charge_to(port ? links_[port->value].account : strangers_account_);
    return connection;
  }

  void dial(Port port) {
    Link& link = links_[port.value];
    link.dial_at = Time::max();
    const auto will_do = [port](const Connection& each) {
      return each.is_outgoing && each.port == port && !each.closes_at;
    };
    if (std::ranges::any_of(connections_, will_do)) return;
    Result<Fd> socket = link.destination->dial(now_);
    if (!socket) {
      link.report.failed(socket.error(), now_);
      return dial_later(link);
    }
    Connection& connection = add_connection(std::move(*socket), port);
    connection.is_outgoing = true;
    connection.port = port;
    connection.channel->call(validator_.server_name(port));
    connection.channel->queue_bytes(hello_on(port));
  }

  Bytes hello_on(Port port) const {
    Hello hello = validator_.hello(port);
    if (manifests_) hello.manifest = manifests_->newest_version();
    hello.answered_links.value = std::ranges::count_if(
        links_, [](const Link& link) { return link.current && !link.destination; });
    return encode_hello(hello);
  }

  void dial_later(Link& link) {
    link.dial_at = now_ + link.backoff * std::uniform_int_distribution(70, 100)(random_) / 100;
    link.backoff = std::min(2 * link.backoff, kLastRedial);
  }

  // Each neighbour has its own limit and its own place, and all strangers share another, so
  // nobody's flood keeps out anybody else. A newer call takes the place of the oldest.
  void answer(Fd socket, ByteSpan first_bytes) {
    const std::optional<Port> knock = validator_.port_knocked(first_bytes);
    RateLimit& limit = knock ? links_[knock->value].handshakes : strangers_handshakes_;
    if (!limit.try_spend(now_)) return;

    const auto is_rival = [&](const Connection& connection) {
      return !connection.is_outgoing && connection.knock == knock &&
             connection.state != Connection::State::kUp && connection.channel->is_open();
    };
    if (std::ranges::count_if(connections_, is_rival) >=
        std::ptrdiff_t(knock ? 1 : kMaxStrangers)) {
      std::ranges::find_if(connections_, is_rival)->channel->close("a newer call took its place");
    }
    Connection& connection = add_connection(std::move(socket), knock);
    connection.knock = knock;
    connection.channel->answer(first_bytes);
  }

  void receive(Connection& connection, ByteSpan frame) {
    switch (connection.state) {
      case Connection::State::kUp:
        if (!frame.empty()) listener_->receive(connection.port, frame);
        return;
      case Connection::State::kAwaitingHello:
        return receive_hello(connection, frame);
      case Connection::State::kAwaitingVerdict:
      case Connection::State::kRefused:
        if (!frame.empty() && kManifestRange.contains(frame[0]))
          return take_over(connection, frame);
        if (connection.state == Connection::State::kRefused) return end_refused(connection);
        return receive_verdict(connection, as_text(frame));
    }
  }

  void end_refused(Connection& connection) {
    connection.state = Connection::State::kRefused;
    if (connection.has_handed_over) return;
    connection.channel->flush(now_);  // our verdict, if theirs came in the same read as their Hello
    connection.channel->close("refused");
  }

  // They go between the Hello and the verdict, whatever that is.
  void hand_over(Connection& connection, const Hello& hello) {
    if (!manifests_ || !hello.is_compatible()) return;
    Channel& channel = *connection.channel;
    for (const Bytes& frame :
         manifests_->hand_over(hello.from, channel.peer_key(), hello.manifest)) {
      channel.queue_bytes(frame);
      connection.has_handed_over = true;
    }
  }

  // So a forger gets one certificate checked for each handshake, and those are limited.
  void take_over(Connection& connection, ByteSpan frame) {
    if (!manifests_ || connection.has_sent_false_version) return;
    connection.has_sent_false_version = !manifests_->take_over(frame);
  }

  void receive_hello(Connection& connection, ByteSpan frame) {
    const std::optional<Hello> hello = decode_hello(frame);
    if (!hello) return connection.channel->close("its first frame was not a Hello");
    const std::optional<Port> key_port = validator_.port_of_key(connection.channel->peer_key());
    if (!connection.is_outgoing) {
      const std::optional<Port> port = key_port ? key_port : validator_.port_claimed(*hello);
      if (!port) return connection.channel->close("it belongs on no port");
      connection.port = *port;
      connection.channel->queue_bytes(hello_on(*port));
    }
    connection.peer = *hello;
    connection.silent_ticks = 0;

    hand_over(connection, *hello);
    const Result<> verdict = judge(connection, *hello);
    connection.state = verdict ? Connection::State::kAwaitingVerdict : Connection::State::kRefused;
    connection.channel->queue_bytes(
        as_bytes(verdict ? std::string(kWelcome) : "-" + verdict.error()));
    if (verdict) return;
    LinkReport& report = links_[connection.port.value].report;
    if (!connection.is_outgoing && !key_port) {
      return report.failed(verdict.error() + " (on the word of a caller whose key is not listed)",
                           now_);
    }
    report.refused(verdict.error(), now_);
    // The port that the caller meant would otherwise go on saying that nobody has dialled.
    if (const auto meant = validator_.port_claimed(*hello); meant && !connection.is_outgoing) {
      if (Link& link = links_[meant->value]; !link.destination)
        link.report.failed(verdict.error(), now_);
    }
  }

  Result<> judge(const Connection& connection, const Hello& hello) const {
    TRY(validator_.check(connection.port, connection.channel->peer_key(), hello));
    TRY(validator_.check_level(level_, hello));
    const Link& link = links_[connection.port.value];
    if (link.destination && !connection.is_outgoing) {
      return fail("node {} dialled a link that it should answer", hello.from);
    }
    if (yields_to_twin(link, hello))
      return fail("{} as node {} with its key; stop one", kRunsTwice, hello.from);
    return {};
  }

  // A restart ousts the old run for good. One that comes back is running beside the new one, and
  // the link then goes to the copy that more neighbours reach. The holder's count grows stale, so
  // after a while it has to call again to defend the link.
  static bool yields_to_twin(const Link& link, const Hello& hello) {
    const Connection* holder = link.current;
    if (!holder || holder->peer.run == hello.run || link.ousted_run != hello.run) return false;
    const int to_beat = holder->ticks < kSilenceTicks ? holder->peer.answered_links.value : 0;
    return hello.answered_links.value <= to_beat;
  }

  void receive_verdict(Connection& connection, std::string_view verdict) {
    Link& link = links_[connection.port.value];
    if (verdict != kWelcome) {
      if (!verdict.empty()) verdict.remove_prefix(1);
      link.report.refused("the other end refuses: " + printable(verdict, kMaxVerdictShown), now_);
      if (verdict.starts_with(kRunsTwice)) listener_->link_held_by_twin(connection.port);
      return end_refused(connection);
    }
    if (Connection* old = link.current) {
      if (old->peer.run != connection.peer.run) link.ousted_run = old->peer.run;
      old->channel->close("the other end connected again");
      take_down(link);
    }
    connection.state = Connection::State::kUp;
    connection.silent_ticks = 0;
    connection.channel->charge_to(link.account);
    link.current = &connection;
    // A host with several addresses may call from another than the one at which it listens.
    if (const auto caller = connection.is_outgoing ? std::nullopt : peer_address(connection.socket))
      pending_.expect(connection.port, *caller);
    if (link.leads_to_controller) listen_for_rings(connection);
    link.report.up(now_);
    listener_->link_up(connection.port);
  }

  // A ring may overtake its proposal, so the link then stays urgent until it is next written.
  void listen_for_rings(Connection& connection) {
    connection.hears_rings = true;
    connection.doorbell.emplace(loop_, connection.socket, [&connection] {
      connection.was_rung = true;
      connection.channel->read();
    });
  }

  void ring(Connection& connection) {
    if (!connection.doorbell) connection.doorbell.emplace(loop_, connection.socket, nullptr);
    connection.doorbell->ring();
  }

  void take_down(Link& link) {
    const Connection& connection = *std::exchange(link.current, nullptr);
    link.report.count_bytes(connection.channel->bytes_received(), connection.channel->bytes_sent());
    link.report.down(connection.channel->failure(), now_);
    // A link that falls as soon as it is up must not be redialled at full speed.
    if (connection.ticks >= 2) link.backoff = kFirstRedial;
    listener_has_news_ = true;
    if (connection.channel->has_read_damage()) listener_->link_damaged(connection.port);
    listener_->link_down(connection.port);
  }

  void end(const Connection& connection) {
    const std::optional<Port> port =
        connection.is_outgoing || connection.state == Connection::State::kUp ? connection.port
                                                                             : connection.knock;
    if (!port) return;
    Link& link = links_[port->value];
    if (link.current == &connection) {
      take_down(link);
    } else if (connection.state != Connection::State::kUp) {
      link.report.failed(
          fmt::format("no link with {}: {}", link.address, connection.channel->failure()), now_);
    }
    if (connection.is_outgoing) dial_later(link);
  }

  Time flush(Connection& connection) {
    Channel& channel = *connection.channel;
    const bool was_full = !channel.has_room();
    const Time next = channel.flush(now_);
    connection.was_rung = false;
    if (std::exchange(connection.owes_ring, false) && channel.is_open()) ring(connection);
    if (std::exchange(connection.sent_by_then, channel.bytes_sent()) != channel.bytes_sent()) {
      connection.last_sent = now_;
    }
    return was_full && channel.has_room() ? now_ : next;
  }

  // All links share one tick, so an idle node sets one timer a second.
  void tick() {
    next_tick_ = beat_.next_after(now_ + kLeastTick);
    pending_.tick();
    for (Port port; port.value < links_.size(); ++port) expect_caller(port);
    for (Link& link : links_) link.report.tick(now_);
    for (Connection& connection : connections_) {
      ++connection.ticks;
      mind_silence(connection);
      const bool is_idle =
          connection.channel->queued_bytes() == 0 && now_ - connection.last_sent >= kTick / 2;
      if (connection.state == Connection::State::kUp && is_idle) {
        connection.channel->release_memory();
        connection.channel->queue_bytes({});
      }
    }
  }

  void mind_silence(Connection& connection) {
    Channel& channel = *connection.channel;
    if (++connection.silent_ticks >= kSilenceTicks) {
      channel.read();  // its last chance, in case it is we who have not been listening
      listener_has_news_ = true;
    }
    // Before it is up, only a step of the handshake counts, or a trickle would hold a place.
    const uint64_t heard = channel.plain_bytes_received();
    if (std::exchange(connection.heard_at_tick, heard) != heard &&
        connection.state == Connection::State::kUp) {
      connection.silent_ticks = 1;
    }
    if (connection.silent_ticks > (channel.is_connecting() ? kConnectTicks : kSilenceTicks - 1)) {
      channel.close(connection.state == Connection::State::kUp
                        ? "the other end has been silent for 4 s"
                        : "no answer in time");
    }
  }

  EventLoop& loop_;
  ManifestExchange* const manifests_;
  Level level_;
  TopologyValidator validator_;
  TlsContext tls_;
  const bool listens_on_loopback_;
  LinkListener* listener_ = nullptr;
  bool listener_has_news_ = false;  // from within this step
  bool rings_for_certificates_ = false;
  SendPool send_pool_;
  WorkAccount strangers_account_;
  std::vector<Link> links_;            // by port
  std::list<Connection> connections_;  // oldest first
  PendingConnections pending_;
  RateLimit strangers_handshakes_{200ms, 8};
  Time now_ = std::chrono::steady_clock::now();  // as of the last step
  const Beat beat_ = Beat::of_this_machine();
  Time next_tick_;
  std::minstd_rand random_{std::random_device()()};
};

}  // namespace

bool dials(const Shape& shape, NodeId node, Port port) {
  const Direction direction = shape.direction(port);
  return shape.side(direction.axis) == 2 ? node < shape.neighbour(node, port) : direction.sign > 0;
}

Result<std::unique_ptr<Mesh>> Mesh::open(MeshOptions options, EventLoop& loop) {
  const Result<NodeKeyBytes> secret_key = parse_node_key(options.secret_key);
  if (!secret_key) return fail("this node's secret key is bad: {}", secret_key.error());
  Result<TopologyValidator> validator = TopologyValidator::create(options, *secret_key);
  TRY(validator);
  Result<TlsContext> tls = TlsContext::create(*secret_key);
  TRY(tls);
  Result<Fd> listener = listen_on(options.listen);
  TRY(listener);
  return std::make_unique<TlsMesh>(options, std::move(*validator), std::move(*tls),
                                   std::move(*listener), loop);
}

}  // namespace toruscast
