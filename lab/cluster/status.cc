#include "lab/cluster/status.h"

#include <nlohmann/json.hpp>

#include "client/connection.h"
#include "toruscast/client.h"

namespace toruscast::lab {

Result<NodeStatus> ask_state(const Path& socket, std::chrono::milliseconds timeout) {
  try {
    client::Connection connection(socket);
    const Reply reply = connection.ask(request::Status{.is_brief = {true}}, timeout);
    const auto json = nlohmann::json::parse(client::expect<reply::Status>(connection, reply).json);
    return NodeStatus{json.at("state"), json.at("reason")};
  } catch (const std::exception& error) {
    return fail("{}", error.what());
  }
}

Result<NodeStatus> ask_status(const Path& socket, std::chrono::milliseconds timeout) {
  try {
    const auto json = nlohmann::json::parse(client::status(socket, timeout));
    NodeStatus status{json.at("state"), json.value("reason", ""),
                      json.at("payload_bytes_delivered")};
    status.log_bytes_committed = json.at("log").value("committed_bytes", uint64_t{0});
    status.skips = json.at("log").value("skips", uint64_t{0});
    status.log_findings = json.at("log").at("findings").size();
    status.held_back_ms = json.value("/back_pressure/held_back_ms"_json_pointer, uint64_t{0});
    status.statements_checked = json.value("/quorum/statements_checked"_json_pointer, uint64_t{0});
    status.challenges = json.value("/quorum/challenges"_json_pointer, uint64_t{0});
    for (const auto& source : json.at("sources")) {
      status.delivered[Source(source.at("source").get<uint32_t>())] =
          Seq(source.at("delivered").get<uint64_t>());
      status.undecided += source.at("undecided").get<uint64_t>();
      status.signature_checks += source.value("signature_checks", uint64_t{0});
      status.on_spares |= source.at("on_spares").get<bool>();
    }
    for (const auto& link : json.at("links")) {
      if (link.at("up") == false)
        status.links_down.emplace_back(link.at("neighbour").get<uint32_t>());
      status.bytes_received += link.at("bytes_received").get<uint64_t>();
      status.spare_copies += link.at("spare_copies").get<uint64_t>();
      status.bad_copies += link.at("bad_copies").get<uint64_t>();
      status.bad_frames += link.at("bad_frames").get<uint64_t>();
      status.overdrafts += link.value("overdrafts", uint64_t{0});
      status.reconnects += std::max<uint64_t>(link.at("connects").get<uint64_t>(), 1) - 1;
    }
    return status;
  } catch (const std::exception& error) {
    return fail("{}", error.what());
  }
}

}  // namespace toruscast::lab
