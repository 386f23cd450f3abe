// A process of its own that asks for the status at each scrape, so that the daemon has no port or
// thread for it. Every label's values come from the config, and none from the traffic.
#include <netinet/in.h>
#include <prometheus/text_serializer.h>
#include <sys/signalfd.h>

#include "base/signals.h"
#include "cli/commands.h"
#include "cli/page_server.h"
#include "cli/torus_metrics.h"
#include "command/node_status.h"
#include "command/output.h"
#include "net/socket.h"
#include "toruscast/client.h"

namespace toruscast::cli {
namespace {

// A number in the status.
struct Field {
  std::string_view name;
  const char* pointer;
  std::string_view help;
  double scale = 1;
};

constexpr Field kOfNode[] = {
    {"controller", "/controller", "1 if this node is a controller."},
    {"fault_budget", "/fault_budget", "Faults that the cluster is configured to survive."},
    {"budget_left", "/budget_left_after_lies",
     "The fault budget less the faults that this node can see."},
    {"sentinels_needed", "/quorum/needed", "Sentinels that make a quorum."},
    {"sentinels_heard", "/quorum/heard", "Sentinels that this node has lately heard from."},
    {"sentinels_working", "/quorum/working", "Those of them that have caught up."},
    {"quorum_forced", "/quorum/forced", "1 while force-quorum lets this node do without a quorum."},
    {"quorum_signature_checks_total", "/quorum/signature_checks", "Sentinels' signatures checked."},
    {"crawling", "/crawls", "1 while this controller's messages reach the torus seconds late."},
    {"tally_bytes", "/tally_bytes", "Memory in undecided copies."},
    {"round_trip_seconds", "/round_trip_us", "The round trip to the neighbours, or 0 if idle.",
     1e-6},
    {"queueing_seconds", "/queueing_us", "The part of that round trip spent in queues.", 1e-6},
    {"delivered_bytes_total", "/payload_bytes_delivered", "Payload added to the log."},
    {"log_disk_bytes", "/log/disk_bytes", "Size of the log."},
    {"log_limited_by_disk", "/log/limited_by_disk", "1 if the disk is too small for retain_bytes."},
    {"disk_full", "/log/disk_full", "1 while a write finds no room on the disk."},
    {"disk_wait_seconds", "/log/disk_wait_ms", "How long a write has waited for the disk.", 0.001},
    {"log_has_holes", "/log/has_holes", "1 while damage to the log is not yet repaired."},
    {"log_damaged_entries_total", "/log/damaged_entries",
     "Entries that a read or the scrub found damaged."},
    {"log_damaged_segments", "/log/damaged_segments", "Files of the log with known damage."},
    {"log_scrubbed_bytes_total", "/log/scrubbed_bytes", "Bytes that the scrub has checked."},
    {"log_scrub_passes_total", "/log/scrub_passes",
     "Times that the scrub has checked the whole log."},
    {"log_skips_total", "/log/skips", "Times that it skipped what its neighbours no longer kept."},
};
constexpr Field kOfBackPressure[] = {
    {"held_back", "/held_back", "1 while this controller's publishers wait for distant nodes."},
    {"held_back_seconds_total", "/held_back_ms", "How long they have waited.", 0.001},
    {"back_pressure_window_bytes", "/window_bytes",
     "How much of this stream alone a node may lack."},
};
// Labels must be few, so only the slowest of the nodes that hold a controller back are named.
constexpr size_t kNamedSlowNodes = 8;
constexpr Field kOfLink[] = {
    {"link_up", "/up", "1 if the link is up."},
    {"link_connects_total", "/connects", "Times that the link came up."},
    {"link_received_bytes_total", "/bytes_received", "Bytes received."},
    {"link_sent_bytes_total", "/bytes_sent", "Bytes sent."},
    {"link_spare_copies_total", "/spare_copies", "Copies received in spare trees."},
    {"link_bad_copies_total", "/bad_copies", "Copies that were outvoted."},
    {"link_bad_frames_total", "/bad_frames", "Frames that no healthy neighbour sends."},
    {"link_damaged_records_total", "/damaged_records", "Records that the cable has damaged."},
};
constexpr Field kOfSource[] = {
    {"source_delivered_seq", "/delivered", "The source's last seq on disk."},
    {"source_settled_seq", "/settled", "The source's last seq that is known to be settled."},
    {"source_lag_entries", "/lag_entries", "How far the source's trees are ahead."},
    {"source_signature_checks_total", "/signature_checks", "Signatures checked for want of a MAC."},
    {"source_stuck_seconds", "/stuck_ms", "How long the source has been stuck, or 0.", 0.001},
};
constexpr Field kWorstOfSources[] = {
    {"lag_entries", "/lag_entries", "How far any source's trees are ahead."},
    {"undecided_entries", "/undecided", "The most open tallies of any source."},
    {"on_spares", "/on_spares", "1 if any source reaches this node by spare trees."},
    {"forgot", "/forgot", "1 if this node has lost its promises to a neighbouring controller."},
    {"stuck_seconds", "/stuck_ms", "How long any source has been stuck, or 0.", 0.001},
};

double value_of(const Field& field, const Json& object) {
  const Json& value = object.at(Json::json_pointer(field.pointer));
  return value.is_boolean() ? value.get<bool>() : value.get<double>() * field.scale;
}

class NodeScrape : public Scrape {
 public:
  void add_each(std::span<const Field> fields, const Json& objects, const char* label) {
    for (const Field& field : fields) {
      for (const Json& object : objects) {
        add(field.name, field.help, value_of(field, object), {{label, text(object, label)}});
      }
    }
  }

  // Both ends give a cable the same name, so that it can fire one alert.
  void add_links(const NodeStatus& node) {
    for (const Field& field : kOfLink) {
      for (const Json& link : node.json.at("links")) {
        if (!link.contains(Json::json_pointer(field.pointer))) continue;
        const NodeId neighbour(link.at("neighbour").get<uint32_t>());
        const std::string cable = node.hosts.name(std::min(node.self, neighbour)) + " to " +
                                  node.hosts.name(std::max(node.self, neighbour));
        add(field.name, field.help, value_of(field, link),
            {{"port", text(link, "port")}, {"cable", cable}});
      }
    }
  }

  // A cluster may have no other controller, whose roll call would miss the owner.
  void add_owners(const NodeStatus& node) {
    for (const auto& [topic, owners] : node.topic_owners()) {
      std::optional<bool> is_up;
      for (const NodeId owner : owners) {
        const std::optional<Port> port = node.shape.port_to(node.self, owner);
        if (!port && owner != node.self) continue;
        is_up = is_up == true || !port || node.json.at("links").at(port->value).at("up") == true;
      }
      if (!is_up) continue;
      add("owner_up", "On and beside a state topic's owners: 1 if one is this node or is linked.",
          *is_up, {{"topic", topic}});
    }
  }

  void add_back_pressure(const Json& pressure) {
    for (const Field& field : kOfBackPressure)
      add(field.name, field.help, value_of(field, pressure));
    add("back_pressure_left_out_nodes", "Nodes that are away or catching up, and not waited for.",
        double(pressure.at("left_out").size()));
    add("back_pressure_falling_behind_nodes",
        "Nodes that cannot take the load, and are left behind.",
        double(pressure.value("falling_behind", Json()).size()));
    const Json slow = pressure.value("slow", Json());
    add("back_pressure_slow_nodes", "Nodes that are at least halfway to making publishers wait.",
        double(slow.size()));
    add_slowest("slow_node", slow.empty() ? Json::array({-1}) : slow);  // An alert needs the name.
    add_slowest("held_back_by_node", pressure.at("held_back_by"));
  }

  void add_slowest(const char* name, const Json& nodes) {
    for (size_t rank = 0; rank < std::min(nodes.size(), kNamedSlowNodes); ++rank) {
      add(name, "The id of the node that is this far from being the slowest.",
          nodes[rank].get<double>(), {{"rank", std::to_string(rank)}});
    }
  }

  // A program's name is its own choice and is no label, so a topic's programs are added up.
  void add_appliers(const Json& appliers) {
    const auto is_unwell = [](const Json& applier) {
      return applier.at("state") != "well" && applier.at("state") != "starting";
    };
    add("appliers_unwell", "The programs that apply a topic here, and are failing, stuck or dead.",
        double(std::count_if(appliers.begin(), appliers.end(), is_unwell)));
    std::map<std::string, std::vector<const Json*>> by_topic;
    for (const Json& applier : appliers) by_topic[text(applier, "topic")].push_back(&applier);
    for (const auto& [topic, all] : by_topic) {
      for (const char* state : {"well", "starting", "failing", "stuck", "dead"}) {
        const auto is_so = [&](const Json* applier) { return applier->at("state") == state; };
        add("appliers", "The programs that apply this topic here, and are in this state.",
            double(std::ranges::count_if(all, is_so)), {{"topic", topic}, {"state", state}});
      }
    }
    for (const auto& [topic, all] : by_topic) {
      double running = 0;
      for (const Json* applier : all) running += applier->at("running").get<double>();
      add("apply_running", "Messages whose command is running.", running, {{"topic", topic}});
    }
    // A sum over the programs would fall when one of them left, and Prometheus takes any fall for a
    // reset.
    for (const std::string outcome : {"succeeded", "failed"}) {
      for (const auto& [topic, all] : by_topic) {
        add("apply_" + outcome + "_total", "Commands that have " + outcome + ".",
            all.front()->value("topic_" + outcome, 0.0), {{"topic", topic}});
      }
    }
    for (const auto& [topic, all] : by_topic) {
      add("apply_skipped_total",
          "Messages in gaps that were passed over, of which any may have been an order.",
          all.front()->value("topic_skipped", 0.0), {{"topic", topic}});
    }
  }

  void add_status(const Json& status, bool per_source) {
    for (const char* state : {"ready", "catching-up", "recovering", "behind-retention", "forked"}) {
      add("state", "1 for the state that the node is in.", status.at("state") == state,
          {{"state", state}});
    }
    for (const Field& field : kOfNode) {
      // During an upgrade the daemon may be older than this program, and lack a field.
      if (status.contains(Json::json_pointer(field.pointer)))
        add(field.name, field.help, value_of(field, status));
    }
    const Json& sources = status.at("sources");
    for (const Field& field : kWorstOfSources) {
      double worst = 0;
      for (const Json& source : sources) worst = std::max(worst, value_of(field, source));
      add(field.name, field.help, worst);
    }
    const Json left = status.value("retention_left_ms", Json());
    add("retention_left_seconds", "The time until retention passes this node, if its lag grows.",
        left.is_null() ? std::numeric_limits<double>::infinity() : left.get<double>() / 1000);
    add("alarms", "Sources with evidence of a compromised controller, or of too many liars.",
        std::count_if(sources.begin(), sources.end(),
                      [](const Json& source) { return source.at("alarm") != ""; }));
    const Json& kept = status.at("kept");
    add("state_missing", "Sources of whose current state this node lacks a part.",
        std::count_if(kept.begin(), kept.end(), lacks_state));
    add("large_values_lost_total", "Large orders whose values it never got.",
        status.value("/large_values/lost"_json_pointer, 0.0));
    if (const Json pressure = status.value("back_pressure", Json()); !pressure.is_null()) {
      add_back_pressure(pressure);
    }
    add_appliers(status.value("appliers", Json::array()));
    if (per_source) add_each(kOfSource, sources, "source");
  }
};

// A daemon that does not answer is itself a measurement.
std::string collect(const MetricsOptions& options) {
  NodeScrape scrape;
  std::optional<NodeStatus> node;
  try {
    scrape.add_status(node.emplace(options.socket).json, options.per_source);
    scrape.add_links(*node);
    scrape.add_owners(*node);
  } catch (const std::exception& error) {
    warn(error.what());
    scrape = {};
    node.reset();
  }
  scrape.add("up", "1 if the daemon answered.", node.has_value());
  try {
    if (node && node->json.at("controller")) add_torus_metrics(scrape, options.socket, *node);
  } catch (const client::Error& error) {
    warn(error.what());
  }
  return prometheus::TextSerializer().Serialize(scrape.families);
}

uint16_t port_of(const Fd& listener) {
  sockaddr_in6 address{};  // an IPv4 address has its port in the same place
  socklen_t size = sizeof address;
  ::getsockname(listener.get(), reinterpret_cast<sockaddr*>(&address), &size);
  return ntohs(address.sin6_port);
}

// A bare port is on every address of both families, or of IPv4 where the kernel has no IPv6.
std::string address_to_listen_on(const std::string& listen) {
  if (listen.find(':') != std::string::npos) return listen;
  const bool has_ipv6 = static_cast<bool>(Fd(::socket(AF_INET6, SOCK_STREAM | SOCK_CLOEXEC, 0)));
  return (has_ipv6 ? "[::]:" : "0.0.0.0:") + listen;
}

Result<> serve(const MetricsOptions& options) {
  const sigset_t stops = stop_signal_set();
  pthread_sigmask(SIG_BLOCK, &stops, nullptr);
  const Fd stop(::signalfd(-1, &stops, SFD_CLOEXEC));
  INVARIANT(stop);

  Result<Fd> listener = listen_on(address_to_listen_on(options.listen));
  if (!listener) return fail("cannot listen at {}; give a free PORT or IP:PORT", options.listen);
  print_line(fmt::format("serving /metrics on port {}", port_of(*listener)));
  TRY(flush_output());
  PageServer(std::move(*listener), "/metrics", [&] { return collect(options); }).run(stop.get());
  return {};
}

}  // namespace

Result<> metrics(const MetricsOptions& options) {
  if (!options.listen.empty()) return serve(options);
  fmt::print("{}", collect(options));
  return {};
}

}  // namespace toruscast::cli
