// Changes one field of a frame, however deep: in an entry that it carries, in that entry's
// signature, in a proof, or in the frame inside a Detour.
#pragma once

#include "lab/sim/random.h"
#include "wire/entry.h"
#include "wire/frames.h"

namespace toruscast::lab {

// The result is encoded, and is still a frame of the same kind.
Bytes mutate_frame(Frame frame, Random& random);
Header mutate_header(Header header, Random& random);

// The entry with its signature written in another way that a lax verifier would accept.
Bytes respell_signature(const Entry& entry);
// The authenticator with some of its MACs spoilt, so that it convinces only some readers.
Bytes spoil_some_macs(ByteSpan proof, Random& random);

}  // namespace toruscast::lab
