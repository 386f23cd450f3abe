// How a client gets the file of a large value that a Delivery has named.
#pragma once

#include "client/connection.h"
#include "toruscast/client.h"
#include "wire/blob_ref.h"

namespace toruscast::client {

struct OpenedValue {
  std::shared_ptr<const ValueFile> file;
  // Without a file: whether the node is still fetching the value, and what it has said.
  bool is_coming = false;
  std::string reason;

  std::shared_ptr<const ValueFile> file_or_throw() const {
    if (!file) throw Error(reason);
    return file;
  }
};

// The two halves of open_value(), for a caller that cannot wait until the node has read the value.
Connection begin_opening(const std::string& socket, Source source, const BlobRef& blob,
                         std::chrono::milliseconds patience);
OpenedValue finish_opening(const std::string& socket, Connection& connection, const Reply& reply);

// It waits so long for a value that the node is fetching. Throws Error if the node has gone.
OpenedValue open_value(const std::string& socket, Source source, const BlobRef& blob,
                       std::chrono::milliseconds patience);

}  // namespace toruscast::client
