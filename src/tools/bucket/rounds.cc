#include "tools/bucket/rounds.h"

#include <algorithm>

#include "runtime/base/checksum.h"
#include "tools/bucket/names.h"

namespace millpond::bucket {
namespace {

// More than one stays, since a listing may miss both the one that comes and the one that goes.
constexpr uint64_t kRoundsKept = 8;

uint32_t round_checksum(const std::string& name, ByteSpan state) {
  return checksum(state, checksum(bytes_in(name)));
}

Round append_round(Store& store, Round round, bool is_open) {
  const std::string name = round_name(++round.number);
  round.state.set_is_open(is_open);
  round.state.set_token(random_id());
  const Bytes state = Bytes::copy(round.state.SerializeAsString());
  const Bytes content = flatten({Bytes::copy(bytes_of(round_checksum(name, state))), state});
  const bool is_ours = store.create(name, content) || store.get(name, {}) == content;
  // The name may have been free only because it is so old.
  const auto all = list_rounds(store);
  if (!is_ours || all.empty() || all.back().first != round.number) {
    throw Error(Code::kBusy, "another command has taken over freeing the bucket's room");
  }
  round.began = all.back().second.modified;
  for (const auto& [number, object] : all) {
    if (number + kRoundsKept <= round.number) store.remove(object.name);
  }
  return round;
}

}  // namespace

bool Round::counts(uint64_t earlier) const {
  return earlier == 0 ||
         (earlier < number && !std::ranges::binary_search(state.given_up(), earlier));
}

Round latest_round(Store& store) {
  for (std::string gone;;) {
    const auto all = list_rounds(store);
    if (all.empty()) return {};
    const auto& [number, object] = all.back();
    if (object.name == gone) throw missing_object(gone);
    const std::optional<Bytes> content = store.get(object.name, {});
    gone = object.name;
    if (!content) continue;
    if (content->size() <= sizeof(uint32_t)) throw damaged_object(object.name);
    const Bytes state = content->slice(sizeof(uint32_t));
    Round round{.number = number, .began = object.modified};
    if (load<uint32_t>(*content) != round_checksum(object.name, state) ||
        !round.state.ParseFromArray(state.data(), static_cast<int>(state.size()))) {
      throw damaged_object(object.name);
    }
    return round;
  }
}

Round begin_round(Store& store) {
  Round last = latest_round(store);
  if (last.state.is_open()) last.state.add_given_up(last.number);
  return append_round(store, std::move(last), true);
}

void commit_round(Store& store, const Round& round) { append_round(store, round, false); }

}  // namespace millpond::bucket
