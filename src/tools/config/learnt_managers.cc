#include "tools/config/learnt_managers.h"

#include <algorithm>
#include <fstream>

namespace millpond::config {
namespace {

std::string list_beside(const std::string& socket) { return socket + ".managers"; }

}  // namespace

void note_learnt_managers(const std::string& socket, const std::vector<std::string>& addresses) {
  const std::string file = list_beside(socket);
  std::error_code failure;
  if (addresses.empty()) {
    std::filesystem::remove(file, failure);
  } else {
    std::ofstream draft(file + ".new");
    for (const std::string& address : addresses) draft << address << '\n';
    if (!draft.flush()) throw Error(Code::kIo, "cannot write {}.new", file);
    std::filesystem::rename(file + ".new", file, failure);
  }
  if (failure) throw Error(Code::kIo, "cannot replace {}: {}", file, failure.message());
}

void add_learnt_managers(Config& config) {
  std::vector<std::string>& known = config.manager_addresses;
  for (const host::Options& host : config.hosts) {
    std::ifstream file(list_beside(host.socket));
    for (std::string address; file >> address;) {
      if (std::ranges::count(known, address) == 0) known.push_back(address);
    }
  }
}

}  // namespace millpond::config
