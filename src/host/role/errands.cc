#include "host/role/errands.h"

#include <optional>

#include "protocol/cluster/methods.h"
#include "protocol/control/host_methods.h"
#include "runtime/base/outcome.h"
#include "runtime/base/probe.h"
#include "runtime/io/sync.h"
#include "runtime/io/task_group.h"

namespace millpond::host {
namespace {

constexpr Duration kDoubtLinkAfter = 1s;
constexpr Duration kCutRemembered = 10s;

template <class T>
bool is_an_answer(const Result<T>& result) {
  return result || result.error().code() != Code::kUnavailable;
}

}  // namespace

Task<Bytes> Messenger::call_bytes(std::string address, rpc::Procedure method, Rope order,
                                  Duration timeout) {
  Env& env = network_.env();
  if (address == cut_from_ && env.now() < cut_until_) {
    Result<Bytes> passed = co_await attempt(send_errand(address, method.id, order));
    if (is_an_answer(passed)) co_return unwrap(std::move(passed));
    cut_from_.clear();
  }
  std::optional<Result<Bytes>> direct;
  Condition answered;
  TaskGroup call(env);
  call.spawn(deliver(network_.peer(address).call_bytes(method, order, timeout), direct, answered));
  do {
    if (!direct) co_await answered.wait_until(env.now() + kDoubtLinkAfter);
    if (direct && is_an_answer(*direct)) break;
    if (co_await reaches(address) || (direct && is_an_answer(*direct))) continue;
    Result<Bytes> passed = co_await attempt(send_errand(address, method.id, order));
    if (!is_an_answer(passed)) continue;
    probe("host.order_passed_on");
    cut_from_ = address;
    cut_until_ = env.now() + kCutRemembered;
    co_return unwrap(std::move(passed));
  } while (!direct);
  co_return unwrap(std::move(*direct));
}

// Even a refusal shows that.
Task<bool> Messenger::reaches(std::string address) {
  co_return is_an_answer(co_await attempt(
      network_.peer(address, cluster::kQuietLane).call(cluster::kEcho, {}, kDoubtLinkAfter)));
}

Task<Bytes> Messenger::send_errand(std::string address, uint16_t method, Rope order) {
  pb::Errand errand;
  errand.set_address(std::move(address));
  errand.set_method(method);
  errand.set_order(std::string(flatten(order).text()));
  has_tried_errand_ = true;
  const auto answer = co_await attempt(uplink_.call(control::kRunErrand, std::move(errand)));
  // A manager of 0.9.0 runs none.
  if (!answer) throw Error(Code::kUnavailable, "{}", answer.error().what());
  if (answer->has_code()) throw Error(static_cast<Code>(answer->code()), "{}", answer->error());
  co_return Bytes::copy(answer->reply());
}

}  // namespace millpond::host
