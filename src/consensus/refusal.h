#pragma once

#include <string>

namespace toruscast {

// Why a controller did not admit a message.
struct Refusal {
  enum Kind {
    kBusy,       // back-pressure: offer it again after the next step()
    kNotReady,   // the controller is recovering
    kInvalid,    // it will never be admitted
    kForgotten,  // it may be a retry of a try that this controller does not remember
  };
  Kind kind;
  std::string reason;
};

}  // namespace toruscast
