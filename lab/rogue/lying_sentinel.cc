#include "lab/rogue/lying_sentinel.h"

namespace toruscast::lab {
namespace {

constexpr size_t kMaxRecorded = 256;

}  // namespace

std::vector<Bytes> LyingSentinel::twist(ByteSpan frame) {
  std::vector<Bytes> frames;
  const auto statement = decode_as<quorum::SignedStatement>(frame);
  const bool is_own = statement && settings_.sentinels[statement->sentinel].node == settings_.self;
  if (const auto heard = statement ? quorum::decode_statement(statement->statement) : std::nullopt)
    choices_.at(statement->sentinel) = heard->ballot.choice;
  if (is_own) {
    frames.push_back(forge(*statement));
  } else if (const auto acks = decode_as<quorum::Acks>(frame); acks && random_() % 4 != 0) {
    frames.push_back(forge(*acks));
  } else if (random_() % 4 != 0) {
    frames.emplace_back(frame.begin(), frame.end());
  }
  if (!recorded_.empty() && random_() % 4 == 0) {
    frames.push_back(recorded_[random_() % recorded_.size()]);
  }
  if (recorded_.size() < kMaxRecorded) recorded_.emplace_back();
  const size_t place = recorded_.back().empty() ? recorded_.size() - 1 : random_() % kMaxRecorded;
  recorded_[place].assign(frame.begin(), frame.end());
  return frames;
}

// The lie keeps the anchor, so the true heartbeats renew it. Its era is higher than the true one,
// so that the node inside replaces it as soon as it has been mended.
Bytes LyingSentinel::forge(const quorum::SignedStatement& own) {
  quorum::Statement statement = quorum::decode_statement(own.statement).value();
  ++statement.version.era;
  // It backs whichever draft of the manifest some sentinel does, and keeps its vote to itself.
  statement.ballot = {.choice = choices_[random_() % settings_.sentinels.size()]};
  statement.positions.clear();
  for (const Controller& controller : settings_.controllers) {
    const EntryPtr newest = newest_(controller.source);
    quorum::Position position{.source = controller.source,
                              .last = newest ? newest->id() : EntryId()};
    switch (random_() % 5) {
      case 0:  // it denies the whole stream, which helps a node that lacks entries to seem fresh
        continue;
      case 1:  // it names an entry that never comes
        position.last.index = position.last.index + 1 + random_() % 1000;
        break;
      case 2:
        position.last.digest[0] ^= 1;
        break;
      default:  // it claims what is not on its disk, which helps that to seem settled
        break;
    }
    position.held = position.last.index;
    statement.positions.push_back(position);
  }
  std::ranges::sort(statement.positions, {}, &quorum::Position::source);
  const Bytes bytes = quorum::encode_statement(statement);
  const Bytes signature =
      settings_.node_signer->sign(quorum::signed_text(settings_, own.sentinel, bytes));
  return encode_as_frame(quorum::SignedStatement{own.sentinel, bytes, signature});
}

// Each ack claims the newest entry, and all that came before it. The liar's own gets a true MAC,
// and may instead claim so short a run that it helps to settle entries and to acknowledge none.
Bytes LyingSentinel::forge(const quorum::Acks& acks) {
  Bytes lies;
  for (Reader in(acks.acks); !in.rest().empty();) {
    quorum::Ack ack = quorum::read_ack(in);
    const EntryPtr newest = newest_(ack.source);
    const Controller* controller = settings_.controller(ack.source);
    if (!newest || !controller) continue;
    ack.index = newest->index();
    ack.run_start = random_() % 4 == 0 ? newest->header().next_seq() : Seq(1);
    ack.has_state = true;
    if (settings_.sentinels[ack.sentinel].node == settings_.self)
      ack.mac = quorum::mac_of(ack, newest->digest(), *controller, settings_).value_or(ack.mac);
    quorum::append_ack(lies, ack);
  }
  return encode_as_frame(quorum::Acks{lies});
}

}  // namespace toruscast::lab
