#include "site/key_files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cstring>

#include "base/fd.h"
#include "config/files.h"
#include "config/section.h"
#include "wire/signing.h"

namespace toruscast {

namespace fs = std::filesystem;

Result<KeyRecord> load_key_record(const fs::path& file) {
  KeyRecord record;
  if (!fs::exists(file)) return record;
  const Result<std::string> text = read_small_file(file);
  TRY(text);
  Result<Section> top = about_file(file, Section::parse(*text));
  TRY(top);
  // This is what `ssh HOST toruscast key make ... > FILE` leaves of a host that is down.
  if (!top->has("node") && !top->has("signing"))
    top->reject("node", "must be the line that `toruscast key make` has printed on that host");
  if (top->is_text("node")) {
    const Result<NodeKeyBytes> key = parse_node_key(top->text("node"));
    if (!key) top->reject("node", "is wrong: " + key.error());
    record.node = key.value_or(NodeKeyBytes());
  }
  if (top->is_text("signing")) {
    record.signing = top->text("signing");
    if (const auto key = parse_verifier(record.signing); !key)
      top->reject("signing", "is wrong: " + key.error());
  }
  for (const char* key : kObsoleteRecordKeys) {
    if (top->contains(key)) top->has(key);
  }
  TRY(about_file(file, top->verdict()));
  return record;
}

Result<> save_key_record(const KeyRecord& record, const fs::path& file) {
  std::string text;
  if (record.node) text += fmt::format("node = \"{}\"\n", node_key_text(*record.node));
  if (!record.signing.empty()) text += fmt::format("signing = \"{}\"\n", record.signing);
  fs::create_directories(file.parent_path());
  return write_small_file(file, text, 0644);
}

// The file is not replaced, so that it keeps its owner when root does this for the daemon's user.
Result<> add_secret_key(const fs::path& file, const std::string& secret) {
  if (file.has_parent_path()) fs::create_directories(file.parent_path());
  if (!fs::exists(file)) return write_small_file(file, secret + "\n", 0600);
  const Result<std::string> earlier = read_small_file(file);
  TRY(earlier);
  const std::string line = (earlier->ends_with('\n') ? "" : "\n") + secret + "\n";
  const Fd fd(::open(file.c_str(), O_WRONLY | O_APPEND | O_DSYNC | O_CLOEXEC));
  if (fd && ::write(fd.get(), line.data(), line.size()) == std::ssize(line)) return {};
  return fail("cannot write {}: {}", file.string(), std::strerror(errno));
}

bool is_secret_of(const KeyRecord& record, const std::string& secret) {
  const Result<NodeKeyBytes> node_secret = parse_node_key(secret);
  if (node_secret && record.node == node_public_key(*node_secret)) return true;
  const auto signer = parse_signer(secret);
  const auto verifier = parse_verifier(record.signing);
  const ByteSpan statement = as_bytes("toruscast key test");
  return signer && verifier && (*verifier)->verify(statement, (*signer)->sign(statement));
}

}  // namespace toruscast
