#pragma once

#include "wire/frames.h"

namespace toruscast::lab {

// A liar's answers about the current state. They are well formed, every liar gives the same ones,
// and they point into `scratch`.

// By `gang`: a key is withheld, rolled back, or moved on to a value that nobody published.
RowsSent falsify(RowsSent page, uint64_t gang, Bytes& scratch);
// The right key and seq, with other data.
ValueSent falsify(ValueSent sent, Bytes& scratch);

}  // namespace toruscast::lab
