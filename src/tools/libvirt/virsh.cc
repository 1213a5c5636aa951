#include "tools/libvirt/virsh.h"

#include "runtime/base/error.h"
#include "runtime/base/units.h"

namespace millpond::libvirt {

process::Command virsh(std::initializer_list<std::string> words) {
  process::Command command{"env", "LC_ALL=C", "virsh", "--quiet"};
  command.insert(command.end(), words);
  return command;
}

std::string ask(std::initializer_list<std::string> words) {
  // libvirt waits for a frozen QEMU.
  const auto deadline = std::chrono::steady_clock::now() + 30s;
  std::string answer;
  process::run(virsh(words), [&](std::string_view piece) {
    answer += piece;
    if (std::chrono::steady_clock::now() > deadline) {
      throw Error(Code::kUnavailable, "libvirt does not answer");
    }
  });
  return answer;
}

void ask_patiently(std::initializer_list<std::string> words, const std::stop_token& stop) {
  process::run(virsh(words), [&](std::string_view /*piece*/) {
    if (stop.stop_requested()) throw Error(Code::kUnavailable, "the work was stopped");
  });
}

}  // namespace millpond::libvirt
