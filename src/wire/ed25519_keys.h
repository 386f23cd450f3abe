// Tells the two halves of an Ed25519 key apart, which have the same size and the same text.
#pragma once

#include "base/bytes.h"

namespace toruscast {

// True for every public key, and for one in sixteen of all other strings of 32 bytes.
bool could_be_public_key(ByteSpan key);
// A new secret, for which could_be_public_key() is false.
Bytes generate_ed25519_secret();

}  // namespace toruscast
