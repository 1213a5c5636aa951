#include "tools/config/etcd_room.h"

#include <filesystem>
#include <mutex>
#include <thread>

#include "runtime/base/address.h"
#include "runtime/base/units.h"

namespace millpond::config {
namespace {

// A member sets aside each file of its log whole.
constexpr uint64_t kLeastRoom = 64 * kMiB;

struct Watch {
  std::vector<etcd::MemberOptions> members;
  std::mutex mutex;
  bool is_looking = false;
  std::vector<std::string> full;
};

void look(const std::shared_ptr<Watch>& watch) {
  std::vector<std::string> full;
  for (const etcd::MemberOptions& member : watch->members) {
    std::error_code unknown;
    const uint64_t room = std::filesystem::space(member.directory, unknown).available;
    if (!unknown && room < kLeastRoom) full.push_back(member.self().client);
  }
  const std::scoped_lock lock(watch->mutex);
  watch->full = std::move(full);
  watch->is_looking = false;
}

// A look cannot be cancelled, so nothing waits for its thread.
std::vector<std::string> recall_and_look(const std::shared_ptr<Watch>& watch) {
  const std::scoped_lock lock(watch->mutex);
  try {
    if (!std::exchange(watch->is_looking, true)) std::thread(look, watch).detach();
  } catch (const std::system_error&) {
    watch->is_looking = false;
  }
  return watch->full;
}

}  // namespace

std::function<std::vector<std::string>()> full_members_beside(
    const std::string& manager, std::vector<etcd::MemberOptions> members) {
  std::erase_if(members, [&](const etcd::MemberOptions& member) {
    return host_of(member.self().client) != host_of(manager);
  });
  if (members.empty()) return [] { return std::vector<std::string>(); };
  const auto watch = std::make_shared<Watch>();
  watch->members = std::move(members);
  return std::bind_front(recall_and_look, watch);
}

}  // namespace millpond::config
