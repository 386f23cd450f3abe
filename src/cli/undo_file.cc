#include "cli/undo_file.h"

#include "cli/cursor_file.h"
#include "cli/output.h"
#include "config/files.h"
#include "state/value.h"
#include "wire/codec.h"

namespace toruscast::cli {
namespace {

namespace fs = std::filesystem;

fs::path folder_of(const fs::path& cursor) { return cursor.string() + ".undo"; }

fs::path file_of(const fs::path& cursor, const client::Message& message) {
  return folder_of(cursor) / to_hex(state::slot_of(message.topic, message.key));
}

// The file has these, after their SHA-256.
void undo_fields(auto&& io, auto& undo) {
  auto& message = undo.earlier.message;
  io(undo.trial, undo.is_done, undo.earlier.source, undo.earlier.seq, message.topic, message.key,
     message.expires_unix_ms, message.data);
}

Result<Undo> load(const fs::path& file) {
  const Result<std::string> bytes = read_small_file(file);
  TRY(bytes);
  Undo undo{.earlier = {.kind = client::Delivery::kState}};
  Digest digest{};
  Reader in(as_bytes(*bytes));
  in(digest);
  const bool is_intact = sha256(in.rest()) == digest;
  undo_fields(in, undo);
  if (!is_intact || !in.done()) return fail("{} is damaged", file.string());
  return undo;
}

}  // namespace

Result<> save_undo(const fs::path& cursor, const Undo& undo) try {
  if (undo.earlier.message.file) return fail("the value before the trial is too large to be saved");
  Bytes fields;
  undo_fields(Writer(fields), undo);
  if (fs::create_directory(folder_of(cursor))) TRY(sync_path(cursor.parent_path()));
  return replace_durably(file_of(cursor, undo.earlier.message),
                         std::string(as_text(sha256(fields))).append(as_text(fields)), 0600);
} catch (const fs::filesystem_error& error) {
  return fail("{}", error.what());
}

Result<> remove_undo(const fs::path& cursor, const client::Message& of_key) try {
  fs::remove(file_of(cursor, of_key));
  return sync_path(folder_of(cursor));
} catch (const fs::filesystem_error& error) {
  return fail("{}", error.what());
}

std::vector<Undo> load_undos(const fs::path& cursor) {
  std::vector<Undo> undos;
  std::error_code ignored;
  for (const auto& each : fs::directory_iterator(folder_of(cursor), ignored)) {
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
