// The best forgery that can be made: well formed, on a permitted topic, chained to the true stream,
// and validly signed if the key is stolen.
#pragma once

#include "broadcast/settings.h"
#include "lab/rogue/plan.h"

namespace toruscast::lab {

// What a forgery says. No true message does.
constexpr std::string_view kForgedKey = "forged";

// Its data. The checker includes this header for it, and links nothing of the rogues.
inline std::string forged_order(uint64_t gang) {
  return fmt::format("gang {} orders: route everything into a loop", gang);
}

// The gang's forgery for the place in the stream, and the incarnation, that `place` names.
EntryPtr forge(uint64_t gang, const ClusterId& cluster, const Controller& controller,
               const Header& place, const Signer& signer);

// A false successor of `previous`, which is null at the start of the stream. It depends on nothing
// but its arguments, so a gang agrees on it without talking. `index` is previous's plus one, unless
// the forgery need not chain.
EntryPtr forge(const Act& act, const ClusterId& cluster, const Controller& controller,
               const Entry* previous, Index index);

}  // namespace toruscast::lab
