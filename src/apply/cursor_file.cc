#include "apply/cursor_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>
#include <nlohmann/json.hpp>

#include "client/env.h"
#include "command/json.h"
#include "command/message_line.h"
#include "command/output.h"
#include "config/files.h"

namespace toruscast::cli {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;

// The results of 900 running orders and 1,024 unsaved ones take 4 MiB if their keys are long, and
// the seqs of the orders that wait take 1 MiB more.
constexpr size_t kMaxCursorBytes = 16 * MiB;

std::string checksum_of(const Json& json) { return to_hex(sha256(as_bytes(json.dump()))); }

bool lock_byte(const Fd& file, int operation, off_t byte) {
  struct flock range = {.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = byte, .l_len = 1};
  return ::fcntl(file.get(), operation, &range) == 0;
}

fs::path canonical_cursor_path(const fs::path& file) {
  std::error_code error;
  const fs::path folder = fs::weakly_canonical(fs::absolute(file).parent_path(), error);
  return error ? fs::absolute(file) : folder / file.filename();
}

// Root would replace the cursor and the files beside it with its own, which the cursor's user
// cannot read. Some file systems give root's files another owner, so a new file is compared.
Result<> check_not_another_users(const fs::path& file) {
  struct stat cursor, own;
  if (::geteuid() != 0 || ::stat(file.c_str(), &cursor) != 0 || cursor.st_uid == 0) return {};
  std::string probe_name = file.string() + ".XXXXXX";
  const Fd probe(::mkostemp(probe_name.data(), O_CLOEXEC));
  if (probe) ::unlink(probe_name.c_str());
  if (!probe || ::fstat(probe.get(), &own) != 0 || own.st_uid == cursor.st_uid) return {};
  return fail(
      "{} belongs to the user {}, whom a run as root would lock out; run `apply` as that user, or "
      "chown the cursor's files",
      file.string(), cursor.st_uid);
}

// As the file has them: by source and topic, an index and a seq.
using NoOrdersList = std::map<std::pair<uint32_t, std::string>, std::pair<uint64_t, uint64_t>>;

Source source_of(const Json& item) { return Source(item.at("source").get<uint32_t>()); }

std::string bytes_of(const Json& base64) {
  return from_base64(base64.get<std::string>(), "").value_or("");
}

void load_outcomes(const Json& json, CursorFile& cursor) {
  for (const Json& each : json.value("failed", Json::array()))
    cursor.places[source_of(each)].failed.emplace(each.at("seq").get<uint64_t>());
  for (const Json& each : json.value("results", Json::array())) {
    cursor.places[source_of(each)].unsaved_results[Seq(each.at("seq").get<uint64_t>())] = {
        each.at("topic"), bytes_of(each.at("key")), each.at("expired"), each.at("exit_code"),
        bytes_of(each.at("error"))};
  }
}

void save_outcomes(Source source, const Place& place, Json& json) {
  for (const Seq seq : place.failed) {
    if (place.has_failed(seq))
      json["failed"].push_back({{"source", source.value}, {"seq", seq.value}});
  }
  for (const auto& [seq, result] : place.unsaved_results) {
    json["results"].push_back({{"source", source.value},
                               {"seq", seq.value},
                               {"topic", result.topic},
                               {"key", to_base64(result.key)},
                               {"expired", result.has_expired},
                               {"exit_code", result.exit_code},
                               {"error", to_base64(result.error)}});
  }
}

// The place as the next process is to find it, if this one dies now.
Place after_a_crash(Place place) {
  for (auto& [seq, result] : std::exchange(place.begun, {})) {
    place.finish(seq);
    place.unsaved_results[seq] = std::move(result);
  }
  return place;
}

// The first release listed the sources that it knew of, and the topics that it followed in order.
void convert_first_release(const Json& json, CursorFile& cursor) {
  cursor.exclusive = json.at("topics").get<std::set<std::string>>();
  std::set<Source> ordered;
  for (const Json& each : json.at("ordered")) {
    ordered.insert(source_of(each));
    cursor.exclusive.erase(each.at("topic").get<std::string>());
  }
  cursor.with_unlisted_keys = json.at("topics").get<std::set<std::string>>();
  for (const uint32_t source : json.at("sources")) {
    Place& place = cursor.places[Source(source)];
    if (place.passed == Seq() && place.no_orders.empty() && !ordered.contains(Source(source)))
      place.begin = Place::Begin::kFromStart;
  }
}

}  // namespace

void Place::finish(Seq seq) {
  unfinished.erase(seq);
  failed.erase(seq);
  begun.erase(seq);
  last_finished = std::max(last_finished, seq);
}

Result<Fd> lock_cursor(const fs::path& file) {
  TRY(check_not_another_users(file));
  const std::string lock = file.string() + ".lock";
  Fd fd(::open(lock.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!fd) return fail("cannot create {}: {}", lock, std::strerror(errno));
  // The first lock is this process's alone. The second is inherited by the guards of its programs.
  if (!lock_byte(fd, F_SETLK, 0)) {
    return fail("another `toruscast apply` uses {}; give each its own cursor", file.string());
  }
  if (!lock_byte(fd, F_OFD_SETLK, 1)) {
    warn("waiting until the program of a killed `toruscast apply` has ended");
    if (!lock_byte(fd, F_OFD_SETLKW, 1)) {
      return fail("cannot lock {}: {}", lock, std::strerror(errno));
    }
  }
  return fd;
}

std::string name_of_cursor(const fs::path& file) try {
  const Json json = Json::parse(read_small_file(file, kMaxCursorBytes).value_or(""));
  const std::string name = CursorName::decode(json.value("names", "")).text;
  return name.empty() ? canonical_cursor_path(file).native() : name;
} catch (const Json::exception&) {
  return canonical_cursor_path(file);
}

Result<CursorFile> CursorFile::open(const fs::path& file, const Owner& owner,
                                    const std::set<std::string>& topics) {
  CursorFile cursor;
  cursor.file_ = canonical_cursor_path(file);
  cursor.name_.text = cursor.file_;
  cursor.owner_ = owner;
  cursor.topics_ = topics;
  Result<Fd> lock = lock_cursor(file);
  TRY(lock);
  cursor.lock_ = std::move(*lock);
  if (fs::exists(file)) TRY(cursor.load());
  return cursor;
}

Result<> CursorFile::load() try {
  const Result<std::string> text = read_small_file(file_, kMaxCursorBytes);
  TRY(text);
  Json json = Json::parse(*text);
  const std::string checksum = json.value("checksum", "");
  if (json.erase("checksum") > 0 && checksum != checksum_of(json)) {
    return fail(
        "{} does not match its checksum. If its seqs are right, take the checksum out; or remove "
        "the file to begin a new cursor",
        file_.string());
  }
  if (json.at("cluster") != owner_.cluster || json.at("topics") != topics_) {
    return fail(
        "{} is the cursor for {} of cluster {}; use another file, with --from-now unless the old "
        "orders are to run again",
        file_.string(), json.at("topics").dump(), json.at("cluster").dump());
  }
  is_of_earlier_release_ = !json.contains("names");
  // A renumbering gives the same host another id.
  const bool is_foreign =
      json.value("epoch", uint64_t{0}) == owner_.epoch && json.at("node") != owner_.node;
  origin_ = is_foreign ? Origin::kOfAnotherNode : Origin::kLoaded;
  if (is_foreign) return {};
  if (json.value("restored", false)) origin_ = Origin::kRestored;
  // Whoever has taken the checksum out means the cursor to stand where it does.
  if (checksum.empty()) origin_ = Origin::kEdited;
  is_of_earlier_epoch_ = json.value("epoch", owner_.first_epoch) != owner_.epoch;
  secret_ = json.value("secret", "");
  version = saved_version_ = json.value("version", version);
  generation = saved_generation_ = json.value("generation", generation);
  const CursorName stored = CursorName::decode(json.value("names", ""));
  if (!stored.text.empty()) name_ = stored;
  if (has_secret() && (stored.text.empty() || !json.contains("keeps_its_name")))
    name_.add_name_of_converted_files();
  is_witnessed = json.value("witnessed_as", "") == witnessed_as();
  // Release 0.3.0 had yet to tell the witnesses of a former secret. This outdates its backups too.
  if (json.contains("parting_mark") && !is_witnessed) ++generation;
  for (const Json& each : json.value("in_doubt", Json::array()))
    places[source_of(each)].in_doubt_until.value = each.at("seq");
  for (const Json& each : json.value("unread_ids", Json::array()))
    places[source_of(each)].unread_ids_until.value = each.at("seq");
  for (const Json& each : json.value("past_fences", Json::array()))
    places[source_of(each)].past_fences[each.at("number")].value = each.at("seq");
  for (const Json& each : json.value("passed_entries", Json::array())) {
    auto& [index, seq] = places[source_of(each)].passed_entry;
    index.value = each.at("index");
    seq.value = each.at("seq");
  }
  for (const Json& each : json.value("retired", Json::array())) {
    auto& [retired_in, last_seq] = places[source_of(each)].retirements[each.at("topic")];
    retired_in.value = each.at("in");
    last_seq.value = each.at("seq");
  }
  for (const Json& each : json.at("after")) places[source_of(each)].passed.value = each.at("seq");
  for (const Json& each : json.at("anchors")) {
    places[source_of(each)].anchor =
        parse_entry_id(each.at("entry").get<std::string>()).value_or(EntryId{});
  }
  for (const auto& [pair, at] : json.at("no_orders_at").get<NoOrdersList>())
    places[Source(pair.first)].no_orders[pair.second] = {Index(at.first), Seq(at.second)};
  if (json.contains("ordered")) {
    convert_first_release(json, *this);
    return {};
  }
  for (const Json& each : json.at("ahead")) {
    Place& place = places[source_of(each)];
    for (const uint64_t seq : each.at("unfinished")) {
      if (Seq(seq) > place.passed) place.unfinished.try_emplace(Seq(seq));
    }
    place.last_finished.value = each.at("seq");
    place.passed = std::max(place.passed, place.last_finished);
  }
  for (const Json& each : json.at("not_begun"))
    places[source_of(each)].begin =
        each.at("from_start") ? Place::Begin::kFromStart : Place::Begin::kFromNow;
  json.at("exclusive").get_to(exclusive);
  with_unlisted_keys = json.value("with_unlisted_keys", with_unlisted_keys);
  load_outcomes(json, *this);
  // Release 0.2.0 gave it no name, so nobody can be asked whether this is a backup from elsewhere.
  if (stored.text.empty() && !is_of_earlier_epoch_ && !is_witnessed &&
      !json.value("witnessed_as", "").empty()) {
    doubt_all();
  }
  return {};
} catch (const Json::exception&) {
  return fail("{} is not a cursor; mend it, or remove it to begin a new one", file_.string());
}

Result<> CursorFile::save() {
  Json json{{"cluster", owner_.cluster},
            {"epoch", owner_.epoch},
            {"node", owner_.node},
            {"topics", topics_},
            {"secret", secret_},
            {"generation", generation},
            {"restored", origin_ == Origin::kRestored},
            {"witnessed_as", is_witnessed ? witnessed_as() : ""},
            {"version", version},
            {"names", name_.encode()},
            {"keeps_its_name", true},
            {"exclusive", exclusive}};
  json["after"] = json["ahead"] = json["anchors"] = json["not_begun"] = json["in_doubt"] =
      Json::array();
  if (!with_unlisted_keys.empty()) json["with_unlisted_keys"] = with_unlisted_keys;
  NoOrdersList no_orders;
  for (const auto& [source, present] : places) {
    std::optional<Place> changed;
    const Place& place = present.begun.empty() ? present : changed.emplace(after_a_crash(present));
    const auto add = [&json, id = source.value](const char* list, Json item) {
      item["source"] = id;
      json[list].push_back(std::move(item));
    };
    if (place.begin != Place::Begin::kBegun)
      add("not_begun", {{"from_start", place.begin == Place::Begin::kFromStart}});
    if (place.after() > Seq()) add("after", {{"seq", place.after().value}});
    if (place.in_doubt_until > place.after())
      add("in_doubt", {{"seq", place.in_doubt_until.value}});
    if (place.passes_over_messages() && place.anchor.index > Index())
      add("anchors", {{"entry", to_string(place.anchor)}});
    if (const auto [index, seq] = place.passed_entry; index > Index())
      add("passed_entries", {{"index", index.value}, {"seq", seq.value}});
    for (const auto& [number, seq] : place.past_fences)
      add("past_fences", {{"number", number}, {"seq", seq.value}});
    if (place.unread_ids_until > Seq()) add("unread_ids", {{"seq", place.unread_ids_until.value}});
    // Orders have finished behind one that has not, and must not run again with it.
    if (place.last_finished > place.after()) {
      std::vector<uint64_t> unfinished;
      for (const auto& [seq, topic] : place.unfinished) {
        if (seq <= place.last_finished) unfinished.push_back(seq.value);
      }
      add("ahead", {{"seq", place.last_finished.value}, {"unfinished", unfinished}});
    }
    save_outcomes(source, place, json);
    for (const auto& [topic, at] : place.retirements)
      add("retired", {{"topic", topic}, {"in", at.first.value}, {"seq", at.second.value}});
    for (const auto& [topic, at] : place.no_orders)
      no_orders[{source.value, topic}] = {at.index.value, at.seq.value};
  }
  json["no_orders_at"] = no_orders;
  json["checksum"] = checksum_of(json);
  std::string text = json.dump() + "\n";
  if (text == saved_) return {};

  TRY(replace_durably(file_, text, 0600));
  saved_ = std::move(text);
  saved_version_ = version;
  saved_generation_ = generation;
  return {};
}

request::RegisterCursor CursorFile::registration() const {
  request::RegisterCursor request{sha256(as_bytes(name_.text)),
                                  has_secret() ? sha256(as_bytes(secret_)) : Digest(),
                                  saved_version_, saved_generation_, is_witnessed};
  for (const Digest& former : name_.former_digests)
    request.known_as.value.emplace_back(former, saved_version_);
  return request;
}

// The witnesses know a cursor by its name and its user, and a renumbering brings other witnesses.
std::string CursorFile::witnessed_as() const {
  return to_hex(sha256(as_bytes(fmt::format("{} {} {}", owner_.epoch, ::geteuid(), name_.text))));
}

void CursorFile::rename(std::string name) {
  name_.text = std::move(name);
  is_witnessed = false;
}

void CursorFile::make_secret() {
  while (secret_.size() < 32) secret_ += fmt::format("{:08x}", client::env().random());
}

bool CursorFile::set_digest(const Digest& digest) {
  if (!has_secret()) name_.digest = {};  // It has never been reported.
  return name_.set_digest(digest);
}

void CursorFile::doubt_all() {
  for (auto& [source, place] : places) place.in_doubt_until = Place::kThePresent;
}

void CursorFile::discard_restored() {
  if (has_secret()) origin_ = Origin::kRestored;
  for (auto& [source, place] : places) place = {.begin = Place::Begin::kFromNow};
}

}  // namespace toruscast::cli
