// Approvals as text and as messages. No bytes crash a parser, and no made-up proof gives a root.
#include "tests/fuzz/choices.h"
#include "wire/approval_tree.h"
#include "wire/reserved_keys.h"

using namespace toruscast;

static void parse(std::string_view text) {
  for (const Approval& each : approvals_from_text(text).value_or(std::vector<Approval>()))
    INVARIANT(approvals_from_text(approval_to_text(each)) == std::vector{each});
}

FUZZ(input) {
  parse(as_text(input));
  fuzz::Choices choose(input);
  const std::string text = approval_to_text({"halvard", "routes", "table"});
  parse(as_text(choose.near(Bytes(text.begin(), text.end()))));

  ApprovalTree tree;
  ApprovalRecord record{.content = {1}, .signatures = {{{}, 1}}};
  for (const uint8_t first : {0x00, 0x01, 0x80}) {
    record.subject = {first};
    tree.set(record.subject, std::make_shared<const ApprovalRecord>(record));
  }
  const ApprovalProof real = tree.prove(record.subject);
  Bytes data = choose.near(ApprovalMessage{record, real}.encode());
  choose.scribble(data);
  const std::string key = approval_key(as_text(record.subject));
  const auto decoded = ApprovalMessage::decode(uncompressed({"routes", key, "", 0, data}));
  if (!decoded) return;
  INVARIANT(decoded->encode() == data);
  std::ignore = decoded->proof.root_with(decoded->record.leaf());
  if (decoded->proof.root(record.subject) == tree.root())
    INVARIANT(decoded->proof.end == real.end && decoded->proof.siblings == real.siblings);
}
