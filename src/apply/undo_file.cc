#include "apply/undo_file.h"

#include <fcntl.h>

#include <cstring>

#include "base/fd.h"
#include "command/output.h"
#include "config/files.h"
#include "state/value.h"
#include "wire/codec.h"

namespace toruscast::cli {
namespace {

namespace fs = std::filesystem;

fs::path undo_folder(const fs::path& cursor) { return cursor.string() + ".undo"; }

fs::path file_of(const fs::path& cursor, const client::Message& message) {
  return undo_folder(cursor) / to_hex(state::slot_of(message.topic, message.key));
}

// A large value has a file of its own, so that it can be the program's standard input. That is
// named by its seq, so a crash never leaves one value's bytes with another's header.
fs::path value_file_of(const fs::path& file, const Undo& undo) {
  return file.string() + "." + std::to_string(undo.earlier.seq);
}

Digest checksum_of(const client::ValueFile& value) {
  Bytes digests;
  value.for_each_piece([&](std::string_view piece) { Writer{digests}(sha256(as_bytes(piece))); });
  return sha256(digests);
}

// The file has these, after their SHA-256. The checksum is zeros unless the value is large.
void undo_fields(auto&& io, auto& undo, auto& value_checksum) {
  auto& message = undo.earlier.message;
  io(undo.trial, undo.is_done, undo.earlier.source, undo.earlier.seq, message.topic, message.key,
     message.expires_unix_ms, message.data, value_checksum, undo.is_approved, undo.fence);
}

Result<Undo> load(const fs::path& file) try {
  const Result<std::string> bytes = read_small_file(file);
  TRY(bytes);
  Undo undo{.earlier = {.kind = client::Delivery::kState}};
  Digest digest{}, value_checksum{};
  Reader in(as_bytes(*bytes));
  in(digest);
  bool is_intact = sha256(in.rest()) == digest;
  undo_fields(in, undo, value_checksum);
  if (is_intact && value_checksum != Digest()) {
    undo.earlier.message.file = client::ValueFile::open(value_file_of(file, undo));
    is_intact = checksum_of(*undo.earlier.message.file) == value_checksum;
  }
  if (!is_intact || !in.done()) return fail("{} is damaged", file.string());
  return undo;
} catch (const client::Error& error) {
  return fail("{}", error.what());
}

Result<> save_value(const client::ValueFile& value, const fs::path& file) {
  const auto write = [&](int fd) -> Result<> {
    try {
      value.write_to(fd);
    } catch (const client::Error& error) {
      return fail("{}: {}", file.string(), error.what());
    }
    return {};
  };
  return replace_durably(file, write, 0600);
}

void remove_values_but(const fs::path& kept, const fs::path& file) {
  for (const auto& each : fs::directory_iterator(file.parent_path())) {
    if (each.path() != kept && each.path().native().starts_with(file.native() + "."))
      fs::remove(each);
  }
}

}  // namespace

Result<> save_undo(const fs::path& cursor, const Undo& undo) try {
  if (fs::create_directory(undo_folder(cursor))) TRY(sync_path(cursor.parent_path()));
  const fs::path file = file_of(cursor, undo.earlier.message);
  const auto& large = undo.earlier.message.file;
  if (large) TRY(save_value(*large, value_file_of(file, undo)));
  const Digest value_checksum = large ? checksum_of(*large) : Digest();
  Bytes fields;
  undo_fields(Writer(fields), undo, value_checksum);
  TRY(replace_durably(file, std::string(as_text(sha256(fields))).append(as_text(fields)), 0600));
  remove_values_but(value_file_of(file, undo), file);
  return {};
} catch (const std::runtime_error& error) {
  return fail("{}", error.what());
}

Result<> remove_undo(const fs::path& cursor, const client::Message& of_key) try {
  fs::remove(file_of(cursor, of_key));
  remove_values_but({}, file_of(cursor, of_key));
  return sync_path(undo_folder(cursor));
} catch (const fs::filesystem_error& error) {
  return fail("{}", error.what());
}

Result<Undo> load_undo(const fs::path& cursor, const client::Message& of_key) {
  return load(file_of(cursor, of_key));
}

std::vector<Undo> load_undos(const fs::path& cursor) {
  std::vector<Undo> undos;
  std::error_code ignored;
  for (const auto& each : fs::directory_iterator(undo_folder(cursor), ignored)) {
    if (each.path().has_extension()) continue;
    if (Result<Undo> undo = load(each.path())) {
      undos.push_back(std::move(*undo));
    } else {
      warn(undo.error() + ", so a value on trial may stay until this node is ready");
      fs::remove(each.path(), ignored);
    }
  }
  return undos;
}

}  // namespace toruscast::cli
