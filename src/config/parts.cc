#include "config/parts.h"

namespace toruscast {
namespace {

constexpr uint64_t kMaxRetainSeconds = 100ull * 365 * 24 * 3600;  // fits a count of nanoseconds

void read_log(Section log, LogLimits& limits) {
  if (log.has("segment_bytes")) {
    limits.segment_bytes = log.number("segment_bytes", kBlockBytes, 4096 * MiB);
  }
  if (log.has("retain_bytes")) limits.retain_bytes = log.number("retain_bytes");
  if (log.has("retain_age_s")) {
    limits.retain_age = std::chrono::seconds(log.number("retain_age_s", 0, kMaxRetainSeconds));
  }
  if (log.has("spare_bytes")) limits.spare_bytes = log.number("spare_bytes");
  if (log.has("scrub_bytes_per_s")) limits.scrub_bytes_per_s = log.number("scrub_bytes_per_s");
}

}  // namespace

void read_cluster(Section& top, Config& config) {
  config.cluster = top.text("cluster");
  if (top.has("epoch")) config.epoch = top.number("epoch", 1);
  if (const Result<Shape> shape = Shape::parse(top.text("shape"))) {
    config.shape = *shape;
  } else {
    top.reject("shape", "is wrong: " + shape.error());
  }
}

void read_tuning(Section& top, Config& config) {
  if (top.has("memory_bytes")) config.memory_bytes = top.number("memory_bytes", kMinMemoryBytes);
  if (top.has("prefer_pull")) config.prefer_pull = top.flag("prefer_pull");
  if (top.has("pace_us")) {
    config.pace = std::chrono::microseconds(top.number("pace_us", 0, 100'000));
  }
  if (top.has("retain_value_bytes")) {
    config.retain_value_bytes = top.number("retain_value_bytes", MiB, INT64_MAX);
  }
  if (top.has("skip_gaps")) config.skip_gaps = top.flag("skip_gaps");
  if (top.has("allow_volatile_log")) config.allow_volatile_log = top.flag("allow_volatile_log");
  if (top.has("log")) read_log(top.table("log"), config.log);

  // Written as 0o660. A decimal 660 would be other permissions than its author meant.
  const uint64_t mode = top.has("socket_mode") ? top.number("socket_mode") : config.socket_mode;
  if (mode > 0777) top.reject("socket_mode", "must be permissions in octal, such as 0o660");
  config.socket_mode = static_cast<uint32_t>(mode);
}

Grant read_grant(Section& section) {
  Grant grant;
  if (section.has("users")) grant.users = section.texts("users");
  if (section.has("groups")) grant.groups = section.texts("groups");
  if (section.has("publish")) grant.publish = section.texts("publish");
  if (section.has("apply")) grant.apply = section.texts("apply");
  if (section.has("operate")) grant.operate = section.flag("operate");
  if (grant.users.empty() && grant.groups.empty()) {
    section.reject("users", "must say whom the grant is for, unless `groups` does");
  }
  if (grant.publish.empty() && grant.apply.empty() && !grant.operate) {
    section.reject("publish", "must list topics, unless the grant has `apply` or `operate = true`");
  }
  return grant;
}

}  // namespace toruscast
