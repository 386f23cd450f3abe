#pragma once

#include "base/ids.h"

namespace toruscast::lab {

// Messages that a node has told its subscriber that it cannot show.
struct Gap {
  Source source;
  Seq first;
  Seq last;
};

}  // namespace toruscast::lab
