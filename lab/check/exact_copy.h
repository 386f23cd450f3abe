#pragma once

#include "lab/load/ledger.h"
#include "lab/load/payloads.h"
#include "wire/entry.h"

namespace toruscast::lab {

// Whether it has the topic, key and data of that planned message. The first copy is compared byte
// for byte. Making its data again costs ten times as much as reading it, so a later copy passes if
// it has the checksum of one that has passed.
bool is_exact_copy(size_t message, const StoredMessage& copy, Ledger&, const Payloads&);

}  // namespace toruscast::lab
