#pragma once

#include "config/section.h"
#include "site/inventory.h"

namespace toruscast {

// Reads the part of an inventory that goes into the manifest, and the grants, which refer to it.
// The cluster and its hosts must have been read.
void read_policy(Section& top, Inventory& inventory);

}  // namespace toruscast
