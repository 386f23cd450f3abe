#include "lab/readers/final_table.h"

#include "lab/readers/state_check.h"
#include "toruscast/client.h"

namespace toruscast::lab {
namespace {

constexpr std::chrono::milliseconds kLongestSilence = 10s;

// The library would keep all the data, and the lab needs only to look at it.
Result<std::map<std::string, size_t>> read_topic(NodeId node, std::string_view topic,
                                                 const RunParts& run) try {
  std::map<std::string, size_t> messages;  // A key that changes meanwhile comes again.
  client::Connection connection(run.cluster.folder().socket(node));
  std::optional<Reply> reply =
      connection.ask(request::ReadKeys{.topic = topic, .with_data = true}, kLongestSilence);
  for (; reply; reply = connection.read(client::deadline_after(kLongestSilence))) {
    if (const auto* refused = std::get_if<reply::Refused>(&*reply))
      return fail("{}", refused->reason);
    if (std::holds_alternative<reply::KeysRead>(*reply)) return messages;
    const auto value = client::expect<reply::Delivery>(connection, *reply);
    if (run.ledger.is_compromised(value.source)) continue;
    if (const std::optional<size_t> message =
            identify_value(node, value.source, value.seq, value.message, run.ledger, run.payloads))
      messages[std::string(value.message.key)] = *message;
  }
  return fail("it has stopped sending its keys");
} catch (const client::Error& error) {
  return fail("{}", error.what());
}

}  // namespace

Result<FinalTable> read_final_table(NodeId node, std::string_view topic, const RunParts& run,
                                    RunTime give_up_at) {
  FinalTable table{node.value, std::string(topic), run.clock.now().count()};
  Heads last = run.watcher.heads(node);
  auto values = read_topic(node, topic, run);
  while (!values && run.clock.now() < give_up_at) {
    std::this_thread::sleep_for(200ms);
    values = read_topic(node, topic, run);
  }
  TRY(values);
  std::map<Source, uint64_t> sums;
  for (const auto& [key, message] : *values) {
    const Source source = run.scenario.messages[message].source;
    sums[source] += table_term(message);
    last[source] = std::max(last[source], run.ledger.seq_of(message));
  }
  for (NodeId controller : run.scenario.controllers) {
    const Source source(controller.value);
    if (!run.ledger.is_compromised(source))
      table.sources.push_back({source.value, last[source].value, sums[source]});
  }
  return table;
}

}  // namespace toruscast::lab
