#pragma once

#include <random>

#include "wire/entry.h"

namespace toruscast {

// A controller's stream of random one-message entries.
struct SampleStream {
  EntryPtr next(size_t data_bytes) {
    Bytes data(data_bytes);
    for (uint8_t& byte : data) byte = static_cast<uint8_t>(random());
    Bytes body;
    append_message(body, {.topic = "routes", .key = "table", .data = data});
    Header header{Source{7}, Index{1}, Incarnation{1}, Seq{1}, 1};
    if (last) {
      header.index = last->index() + 1;
      header.first_seq = last->header().next_seq();
      header.previous = last->digest();
    }
    return last = Entry::seal(header, body, cluster, *signer);
  }

  ClusterId cluster = cluster_id("test");
  SigningKeyPair keys = generate_signing_key();
  std::shared_ptr<const Signer> signer = *parse_signer(keys.secret_key);
  std::shared_ptr<const Verifier> verifier = *parse_verifier(keys.public_key);
  std::mt19937 random{1};
  EntryPtr last;
};

}  // namespace toruscast
