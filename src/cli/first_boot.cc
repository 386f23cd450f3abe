#include <sys/stat.h>
#include <unistd.h>

#include "cli/commands.h"
#include "config/cursor_registry.h"
#include "config/log_storage.h"

namespace toruscast::cli {

Result<> first_boot(const FirstBootOptions& options) {
  const Result<Config> config = load_config(options.config);
  TRY(config);
  struct stat folder;
  if (::stat(config->data_dir.c_str(), &folder) == 0 && folder.st_uid != ::geteuid()) {
    return fail("the daemon could not write this log; run this as the owner of {}",
                config->data_dir.string());
  }
  const auto disk = open_directory(config->data_dir, Access::kReadWrite);
  TRY(disk);
  TRY(check_log_storage(*config));
  TRY(Log::found(**disk, cluster_id(config->cluster), config->node,
                 std::chrono::system_clock::now()));
  return CursorRegistry::create(config->data_dir, config->node, config->epoch);
}

}  // namespace toruscast::cli
