#pragma once

#include "wire/frames.h"

namespace toruscast::lab {

// A liar's version of its answer to a roll call. Below it, whoever is silent or short of
// `delivered` has everything and is well, and everybody else has nothing, is stuck and accuses all
// around. The liar accuses its own neighbours too. Asked for positions, it makes itself and all
// below it look slow. The result points into `scratch`.
RollAnswer perjure(RollAnswer answer, Seq delivered, Bytes& scratch);

}  // namespace toruscast::lab
