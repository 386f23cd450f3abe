#include "site/archive.h"

#include <map>

#include "base/parse_number.h"
#include "config/config.h"
#include "config/files.h"
#include "manifest/encoding.h"

namespace toruscast {
namespace {

namespace fs = std::filesystem;

fs::path change_file(const fs::path& folder, ManifestVersion version) {
  return folder / fmt::format("{}.change", version);
}

// Each block begins with its label, and base64 has no hyphen.
std::vector<std::string_view> split_blocks(std::string_view text) {
  constexpr std::string_view kLabel = "toruscast-";
  std::vector<std::string_view> blocks;
  for (size_t at = text.find(kLabel); at != text.npos;) {
    const size_t next = text.find(kLabel, at + 1);
    blocks.push_back(text.substr(at, next - at));
    at = next;
  }
  return blocks;
}

Result<> check_related(const ManifestHistory& installed, const ManifestHistory& base) {
  if (installed.first()->digest != base.first()->digest)
    return fail("the file of --base is from another cluster than this folder's");
  const ManifestVersion common = std::min(installed.version(), base.version());
  if (installed.at(common)->digest == base.at(common)->digest) return {};
  return fail("the file of --base has another version {} than this folder has installed", common);
}

}  // namespace

ManifestArchive::ManifestArchive(ManifestHistory in_force)
    : in_force_(std::move(in_force)), is_fence_awaited_(in_force_.newest()->awaits_fence()) {
  std::optional<ManifestChange> revocation;
  if (is_fence_awaited_) {
    revocation = *in_force_.change_to(in_force_.version());
    in_force_ = in_force_.up_to(in_force_.version() - 1);
  }
  versions_.assign(in_force_.versions().begin(), in_force_.versions().end());
  if (revocation) INVARIANT(append(*std::move(revocation)));
}

Result<ManifestArchive> ManifestArchive::load(const fs::path& folder,
                                              const ManifestHistory& installed,
                                              const std::optional<ManifestHistory>& base) {
  if (base) TRY(check_related(installed, *base));
  ManifestArchive archive(base && base->version() > installed.version() ? *base : installed);
  for (;;) {
    const fs::path file = change_file(folder, archive.newest().version + 1);
    if (!fs::exists(file)) return archive;
    Result<ManifestChange> change = load_change(file);
    TRY(change);
    if (base && change->parent != archive.newest().digest) return archive;
    TRY(about_file(file, archive.append(*std::move(change))));
  }
}

Result<> ManifestArchive::save(const fs::path& folder) const {
  struct File {
    Digest id;
    std::string text;
  };
  std::map<ManifestVersion, File> missing;
  for (const ManifestPtr& manifest : versions_) {
    const ManifestChange* change = in_force_.change_to(manifest->version);
    if (change && !change->is_fence_step())
      missing[change->version] = {change->id(), change_to_text(*change)};
  }
  for (const ManifestChange& change : later_)
    missing[change.version] = {change.id(), to_text(change)};

  // The newest go first, so that a run which is cut short leaves a chain.
  std::map<ManifestVersion, fs::path, std::greater<>> present;
  for (const fs::path& file : fs::directory_iterator(folder)) {
    ManifestVersion version;
    if (file.extension() == ".change" && parse_number(file.stem().string(), version.value))
      present[version] = file;
  }
  for (const auto& [version, file] : present) {
    const ManifestChange saved = load_change(file).value_or(ManifestChange());
    const auto wanted = missing.find(version);
    if (wanted == missing.end() || wanted->second.id != saved.id()) {
      const Digest id = saved.id();
      fs::create_directories(folder / "discarded");
      fs::rename(file, folder / fmt::format("discarded/{}-{:02x}.change", version,
                                            fmt::join(std::span(id).first(4), "")));
    } else if (read_small_file(file, kMaxManifestFileBytes) == wanted->second.text) {
      missing.erase(wanted);
    }
  }
  for (const auto& [version, file] : missing)
    TRY(replace_durably(change_file(folder, version), file.text, 0644));
  return sync_path(folder);
}

const Manifest& ManifestArchive::parent_of(const ManifestChange& change) const {
  return *versions_.at(change.version - kFirstManifest - 1);
}

Result<> ManifestArchive::append(ManifestChange change) {
  if (change.is_fence_step()) return fail("only the sentinels can make a fence step");
  const Result<ManifestPtr> next = preview_change(newest(), change);
  TRY(next);
  versions_.push_back(*next);
  later_.push_back(std::move(change));
  if (!newest().awaits_fence()) return {};
  return preview_change(newest(), fence_step_after(newest())).map([this](ManifestPtr fenced) {
    versions_.push_back(std::move(fenced));
  });
}

Result<> ManifestArchive::discard_after(ManifestVersion version) {
  if (version < last_certain()) {
    return fail("--after must be {} or more, since that version is in force", last_certain());
  }
  if (version > newest().version) {
    return fail(
        "this folder has no version past {}. Run `toruscast config show --save FILE` on a node, "
        "and give that file to --base",
        newest().version);
  }
  if (versions_[version - kFirstManifest]->awaits_fence()) {
    return fail("version {} revokes a controller, which takes two versions; give --after {}",
                version, version + 1);
  }
  std::erase_if(versions_, [&](const ManifestPtr& each) { return each->version > version; });
  std::erase_if(later_, [&](const ManifestChange& each) { return each.version > version; });
  return {};
}

Result<> ManifestArchive::put_in_force(const std::vector<StreamEnd>& fences) {
  if (is_fence_awaited_ && (fences.empty() || later_.size() > 1)) {
    return fail(
        "version {} has revoked a controller, and waits for its fence. To set that, repeat its "
        "--revoke with --fence and --after {}",
        last_certain() - 1, last_certain());
  }
  is_fence_awaited_ = false;
  for (const ManifestChange& change : std::exchange(later_, {})) {
    if (change.revoked.empty() && in_force_.append(change)) continue;
    if (!fences.empty() && change.last_version() == newest().version) {
      TRY(in_force_.append(change));
      return in_force_.append(fence_step_after(*in_force_.newest(), fences));
    }
    return fail(
        "this folder lacks the {} of version {}. Run `toruscast config show --save FILE` on a "
        "node, and give that file to --base",
        change.revoked.empty() ? "other signatures" : "fence", change.last_version());
  }
  return {};
}

Result<> ManifestArchive::move_fences(const std::vector<StreamEnd>& fences) {
  ManifestHistory history(in_force_.first());
  while (history.version() + 1 < in_force_.version())
    TRY(history.append(*in_force_.change_to(history.version() + 1)));
  TRY(history.append(fence_step_after(*history.newest(), fences)));
  *this = ManifestArchive(std::move(history));
  return {};
}

std::string ManifestArchive::to_text(const ManifestChange& change) const {
  if (apply_change(parent_of(change), change)) return change_to_text(change);
  std::string text = change_to_text(change) + history_to_text(in_force_);
  for (const ManifestChange& earlier : later_) {
    if (earlier.version < change.version) text += change_to_text(earlier);
  }
  return text;
}

// The change names its parent's digest. So if the earlier versions were made up to mislead the
// holder, no node takes the change.
Result<ManifestArchive> ManifestArchive::from_draft_text(std::string_view text) {
  std::vector<std::string_view> blocks = split_blocks(text);
  TRY(change_from_text(blocks.empty() ? text : blocks.front()));
  if (blocks.size() < 2) {
    return fail(
        "it is not a draft that waits for signatures; push it. If an earlier release has left it "
        "in manifests/ with too few, run `toruscast config sign` there again, which mends it");
  }
  Result<ManifestHistory> history = history_from_text(blocks[1]);
  TRY(history);
  ManifestArchive archive(*std::move(history));
  blocks.push_back(blocks.front());
  for (const std::string_view block : std::span(blocks).subspan(2)) {
    Result<ManifestChange> change = change_from_text(block);
    TRY(change);
    TRY(archive.append(*std::move(change)));
  }
  return archive;
}

Result<ManifestChange> load_change(const fs::path& file) {
  const Result<std::string> text = read_small_file(file, kMaxManifestFileBytes);
  TRY(text);
  return about_file(file, change_from_text(*text));
}

}  // namespace toruscast
