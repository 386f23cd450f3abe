#pragma once

#include <string>

#include "base/ids.h"

namespace toruscast {

// Why a controller did not admit a message.
struct Refusal {
  enum Kind {
    kBusy,       // back-pressure: offer it again after the next step()
    kNotReady,   // the controller is recovering
    kInvalid,    // it will never be admitted
    kForgotten,  // it may be a retry of a try that this controller does not remember
    kUnchecked,  // its id was used for `first_seq`, whose content only that message itself can tell
  };
  Kind kind;
  std::string reason;
  Seq first_seq;
  bool is_unapproved = false;   // with kInvalid: it lacks approvals, or they are out of date
  bool waits_for_disk = false;  // with kNotReady: no event will say when to offer it again
};

}  // namespace toruscast
