#include "daemon/boot_id.h"

#include <fstream>
#include <sstream>

#include "wire/codec.h"
#include "wire/hash.h"

namespace toruscast {
namespace {

// The kernel gives the host's own namespace this fixed number.
constexpr std::string_view kHostPidNamespace = "pid:[4026531836]";

// The start time is the 20th field after the command's name, which may hold any character.
std::string read_start_time(const std::filesystem::path& stat_file) {
  std::string text;
  std::getline(std::ifstream(stat_file), text, '\0');
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  std::string field;
  for (int count = 0; count < 20; ++count) fields >> field;
  return fields ? field : "";
}

}  // namespace

// A container has its host's boot id, but a process 1 of its own. The host's process 1 is not
// needed, and the packaged unit hides it.
uint64_t read_boot_id(const std::filesystem::path& proc) {
  std::string id;
  std::ifstream(proc / "sys/kernel/random/boot_id") >> id;
  if (id.empty()) return 0;
  if (std::error_code error; read_symlink(proc / "self/ns/pid", error) != kHostPidNamespace) {
    const std::string start_time = read_start_time(proc / "1/stat");
    if (start_time.empty()) return 0;
    id += start_time;
  }
  const Digest digest = sha256(as_bytes(id));
  uint64_t number = 0;
  Reader{digest}(number);
  return number;
}

}  // namespace toruscast
