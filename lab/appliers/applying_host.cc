#include "lab/appliers/applying_host.h"

namespace toruscast::lab {
namespace {

cli::ApplyOptions pick_apply_options(Random& random, std::string cursor) {
  cli::ApplyOptions options{.socket = "the socket",
                            .topics = {std::string(kOrderTopic), std::string(kValueTopic)},
                            .cursor = std::move(cursor),
                            .name = random.one_in(4) ? "launcher" : "",
                            .command = {"the program"}};
  if (random.one_in(3)) (random.one_in(2) ? options.serial : options.parallel) = true;
  if (random.one_in(4)) options.jobs = 2;
  options.repeat_interrupted = random.one_in(6);
  return options;
}

}  // namespace

ApplyingHost::ApplyingHost(World& world, NodeId node, uint64_t seed)
    : world_(world),
      random_(seed),
      options_(pick_apply_options(random_, folder_.cursor())),
      audit_(world, node, options_),
      daemon_(world.machine(node), world.clock(), folder_.cursor()),
      host_{node, world.clock(), daemon_, folder_, audit_} {
  daemon_.on_output = [this] {
    if (process_) process_->look_at_descriptors();
  };
  daemon_.on_report = std::bind_front(&ApplyAudit::note_report, &audit_);
  if (seed % 3 == 0) {
    daemon_.keep_few_results(256 << seed / 3 % 4);
    audit_.note_few_results();
  }
}

std::string ApplyingHost::describe() const {
  return fmt::format("n{} --jobs {}{}{}{}{}", node(), options_.jobs,
                     options_.name.empty() ? "" : " --name", options_.serial ? " --serial" : "",
                     options_.parallel ? " --parallel" : "",
                     options_.repeat_interrupted ? " --repeat-interrupted" : "");
}

void ApplyingHost::keep_running() {
  if (process_ && !process_->outcome()) return;
  if (process_ && !*process_->outcome()) follow_advice(process_->outcome()->error());
  process_ = std::make_shared<ApplyProcess>(host_, random_.next());
  process_->begin(options_);
}

void ApplyingHost::follow_advice(const std::string& error) {
  world_.clock().trace("apply on n{} has exited: {}", node(), error);
  const auto says = [&](std::string_view words) { return error.find(words) != error.npos; };
  const bool is_repeated = options_.repeat_interrupted && says("the next start hands over again");
  if (says("--accept-gaps") && machine().log_limits().retain_bytes != 0) {
    audit_.note_exit_at_gap(error);
    options_.accept_gaps = true;
  } else if (!is_repeated && !says(options_.socket)) {
    world_.ledger().violate("apply on n{} has given up: {}", node(), error);
  }
}

void ApplyingHost::lose_power() {
  machine().lose_power();
  process_->kill();
}

// The process is between two writes, or it would not be the simulator's turn.
ApplyingHost::Backup ApplyingHost::back_up() {
  world_.clock().trace("n{} is backed up", node());
  return {folder_.snapshot(), machine().disk().snapshot(), daemon_.registry};
}

void ApplyingHost::restore(const Backup& backup, bool whole_host) {
  whole_host ? lose_power() : process_->kill();
  world_.clock().trace("{}n{} is {}", whole_host ? "" : "the cursor of ", node(),
                       backup.disk.empty() ? "erased" : "restored");
  folder_.restore(backup.cursor);
  audit_.note_other_cursor();
  if (!whole_host) return;
  machine().damage_disk().restore(backup.disk);
  daemon_.registry = backup.registry;
}

}  // namespace toruscast::lab
