// Controllers that depend on one rack more than the fault budget allows.
#pragma once

#include "site/inventory.h"

namespace toruscast {

// One warning for each controller and rack where the rack holds more of the controller's
// neighbours than the trees can outvote.
std::vector<std::string> rack_warnings(const Inventory& inventory);

}  // namespace toruscast
