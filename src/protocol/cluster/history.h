// What is said to a node's pool about its copy of the metadata's history: a checkpoint of the
// store, and every change since. Values are as all but managers see them, without checksums.
#pragma once

#include "protocol/meta/history.pb.h"
#include "protocol/meta/keys.h"
#include "runtime/base/units.h"
#include "runtime/rpc/method.h"

namespace millpond::cluster {

// It is there once nodes have had a whole copy. From then on, answers wait for the copy.
inline meta::Key<pb::Ticket> history_key() { return {"history"}; }

// A page, or a batch of changes, ends once it is this large.
inline constexpr size_t kHistoryPageBytes = 256 * kKiB;
inline std::string last_key_of(const pb::HistoryPage& page) {
  return page.entries().empty() ? "" : page.entries().rbegin()->key();
}

// With a `least_leap` the node first notes, durably, that it takes nothing more from an earlier
// leap. No revision of such a leap that its answer lacks can then come to count on it.
inline constexpr rpc::Method<pb::HistoryQuery, pb::HistoryState> kDescribeHistory{0x0b00};

// The next keys of the store at the copy's last revision. Throws kStale if that is not the one
// asked for, and kDamaged if the copy turns out to be.
inline constexpr rpc::Method<pb::HistoryRead, pb::HistoryPage> kReadHistory{0x0b01};

// These two are answered once durable. They throw kFenced for a leap that is shut out.
// Throws kStale if the changes do not reach the copy, and kInvalid if they contradict it.
inline constexpr rpc::Method<pb::HistoryAppend, pb::HistoryState> kAppendHistory{0x0b02};
// A checkpoint, page by page. With the last it replaces an earlier copy. Throws kBusy while another
// is under way, and kStale if the copy is as late already.
inline constexpr rpc::Method<pb::HistoryFill, pb::HistoryState> kFillHistory{0x0b03};

// That state counts on other nodes. An earlier copy that nobody has added to lately is dropped.
inline constexpr rpc::Method<pb::Sight, pb::HistoryState> kDropHistory{0x0b04};

}  // namespace millpond::cluster
