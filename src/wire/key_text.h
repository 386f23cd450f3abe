// Keys as one line of text: "algorithm:base64".
#pragma once

#include <optional>

#include "base/bytes.h"

namespace toruscast {

std::string key_to_text(std::string_view algorithm, ByteSpan key);
// Nothing if the text is another algorithm's, or is not base64.
std::optional<Bytes> key_from_text(std::string_view algorithm, std::string_view text);

}  // namespace toruscast
