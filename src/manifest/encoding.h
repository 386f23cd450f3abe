// The bytes of manifests and changes. Each value has one encoding, and any bytes are safe to
// decode. See docs/reference/wire-format.md.
#pragma once

#include "manifest/history.h"

namespace toruscast {

// Of version 1. Later ones are stored and sent as changes.
Bytes encode_manifest(const Manifest& first);
Result<ManifestPtr> decode_manifest(ByteSpan bytes);

Bytes encode_change(const ManifestChange& change);
// The result is well formed. Only apply_change() says whether it is valid.
Result<ManifestChange> decode_change(ByteSpan bytes);

// The files that operators copy are text: a line that says what follows, and then base64 with a
// checksum. White space and line ends do not matter, and one file may hold a block of each kind.
// The errors do not name the file.
std::string to_text_block(std::string_view label, Bytes bytes);
Result<Bytes> from_text_block(std::string_view label, std::string_view text);

std::string change_to_text(const ManifestChange& change);
Result<ManifestChange> change_from_text(std::string_view text);

// The manifest file holds the first version, and after a renumbering the changes up to it. It is
// the root of trust, so those need no certificates.
std::string history_to_text(const ManifestHistory& history);
Result<ManifestHistory> history_from_text(std::string_view text);

}  // namespace toruscast
