#include "manager/etcd/fresh_start.h"

#include <algorithm>

#include "manager/etcd/comparison.h"
#include "manager/etcd/membership.h"
#include "manager/etcd/shelf.h"

namespace millpond::etcd {
namespace {

Task<bool> is_there(Env& env, std::string address) {
  co_return (co_await attempt(with_timeout(env, 1s, env.connect(address)))).has_value();
}

Task<bool> is_in_quorum(Env& env, std::string address, Credentials credentials) {
  Membership membership(env, address, std::move(credentials));
  co_return (co_await attempt(membership.list())).has_value();
}

Task<bool> is_damaged_beyond_a_vote(Env& env, const MemberOptions& options) {
  Options all{.credentials = options.credentials};
  for (const MemberAddress& member : options.members) all.endpoints.push_back(member.client);
  Comparison comparison(env, std::move(all));
  const Result<Comparison::Finding> finding = co_await attempt(comparison.run());
  co_return finding && !finding->dispute.empty() && finding->majority.empty();
}

}  // namespace

Task<bool> is_fresh_start_due(Env& env, MemberOptions options, uint64_t id,
                              std::vector<MemberAddress> judges) {
  if (Shelf(options.directory).was_set_aside_for(id)) co_return false;
  std::vector<Task<bool>> others;
  for (const MemberAddress& member : options.members) {
    if (member.name != options.name) others.push_back(is_there(env, member.peer));
  }
  const auto present = 1 + std::ranges::count(co_await gather(env, std::move(others)), true);
  if (2 * present <= std::ssize(options.members)) co_return false;
  std::vector<Task<bool>> questions;
  questions.reserve(judges.size());
  for (const MemberAddress& member : judges) {
    questions.push_back(is_in_quorum(env, member.client, options.credentials));
  }
  if (std::ranges::count(co_await gather(env, std::move(questions)), true) == 0) co_return true;
  co_return co_await is_damaged_beyond_a_vote(env, options);
}

}  // namespace millpond::etcd
