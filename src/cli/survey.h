#pragma once

#include "client/connection.h"
#include "command/node_status.h"
#include "rollcall/findings.h"

namespace toruscast::cli {

// Each node's newest report since the connection's first call, after one more round.
std::vector<rollcall::Report> call_roll(client::Connection& connection, const NodeStatus& node);

// Calls the roll until every tree has spoken for every node, or the time is up. Throws if the node
// is no controller.
std::vector<rollcall::Report> hear_all(const std::string& socket, const NodeStatus& node,
                                       double timeout_s);
// What those reports come to.
rollcall::Findings survey(const std::string& socket, const NodeStatus& node, double timeout_s);

Json ids(const std::vector<NodeId>& nodes);

// One phrase for each thing that is wrong, worst first: "dead: cn[07-08]".
std::vector<std::string> describe(const rollcall::Findings& findings, const Hosts& hosts);

// For each state topic, whether no controller that may change it answers.
std::map<std::string, bool> find_owners_down(const NodeStatus& node,
                                             const rollcall::Findings& findings);

}  // namespace toruscast::cli
