// The one reader of the files and pipes that users publish.
#pragma once

#include "toruscast/client.h"

namespace toruscast::client {

// Makes `head` and all that is left of `fd` the message's value: its `data` if that is enough, and
// else its `file`. Throws Error if the input fails, or is a file that changes meanwhile.
void read_value(int fd, Message& message, std::string_view head = {});

}  // namespace toruscast::client
