// The message with which a controller ends an epoch, and the receipt for it, which lets its source
// begin the next. See docs/guide/renumbering.md.
#pragma once

#include "wire/entry.h"

namespace toruscast {

// Every controller may publish it. Its key is the epoch, in decimal. It has no data and no publish
// id, and is the only message of its entry.
constexpr std::string_view kEndOfEpochTopic = "toruscast.end-of-epoch";

// The epoch that the entry ends, if it is such a message's.
std::optional<uint64_t> ended_epoch(const Entry& entry);

// EPOCH:SEQ:CHECKSUM, where the seq is that of the message. The checksum is no secret. It keeps a
// guessed or mistyped receipt, or another source's, from being taken.
std::string make_receipt(const ClusterId& cluster, Source source, uint64_t epoch, Seq seq);
// The seq, if this is a receipt of that source and epoch. It is never 0, which names no message.
std::optional<Seq> read_receipt(std::string_view receipt, const ClusterId& cluster, Source source,
                                uint64_t epoch);

}  // namespace toruscast
