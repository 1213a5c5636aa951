#include "tools/setup/new_members.h"

#include <spdlog/spdlog.h>

#include "manager/etcd/membership.h"
#include "tools/setup/machine.h"

namespace millpond::setup {
namespace {

constexpr Duration kBetweenLooks = 1s;

// Each has answered, so a member that is lost, and whose table was deleted, does not come back.
Task<std::vector<config::Member>> find_unlisted(Env& env, const config::Config& config,
                                                etcd::Membership& own) {
  const etcd::Membership::List list = co_await own.list();
  const std::vector<etcd::MemberAddress>& listed = config.etcd_members.front().members;
  std::vector<config::Member> found;
  for (const etcd::Membership::Member& member : list.members) {
    if (member.is_learner || member.client.empty() ||
        std::ranges::count(listed, member.name, &etcd::MemberAddress::name) != 0 ||
        std::ranges::count(listed, member.client, &etcd::MemberAddress::client) != 0) {
      continue;
    }
    etcd::Membership other(env, member.client, config.etcd.credentials);
    if (!co_await attempt(other.list())) continue;
    Place place = Place::parse(member.client);
    place.first_port -= static_cast<int>(Port::kEtcd);
    found.push_back({{member.name, member.client, member.peer}, place.address(Port::kManager)});
  }
  co_return found;
}

// A note that made the configuration invalid would keep every role from starting.
void note(const config::Config& config, const std::vector<config::Member>& members) {
  config::Draft trial(config.file, config.text);
  for (const config::Member& member : members) config::add_member(trial, member);
  config::parse(trial.text(), config.file, {.drives = false, .caches = false});
  config::note_learnt_members(config.file, members);
}

}  // namespace

Task<> await_new_members(Env& env, const config::Config& config, bool& has_grown) {
  const auto self =
      std::ranges::find(config.etcd_members, config.machine, &etcd::MemberOptions::name);
  if (self == config.etcd_members.end()) co_await env.sleep_until(kNever);
  etcd::Membership own(env, self->self().client, config.etcd.credentials);
  for (bool has_warned = false;; co_await env.sleep(kBetweenLooks)) {
    const auto found = co_await attempt(find_unlisted(env, config, own));
    if (!found || found->empty()) continue;
    const Result<> noted = co_await attempt(env.offload(std::bind_front(note, config, *found)));
    if (noted) break;
    if (std::exchange(has_warned, true)) continue;
    spdlog::error("{} is a new member of etcd, and cannot be noted ({}): add its tables to {}",
                  found->front().etcd.name, noted.error().what(), config.file.string());
  }
  spdlog::info("etcd has a new member, so this manager starts again");
  has_grown = true;
}

}  // namespace millpond::setup
