// Reading through views that cleaning may make stale.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "host/disk/layer_view.h"
#include "protocol/pool/absent_keepers.h"
#include "runtime/base/probe.h"
#include "runtime/io/task_group.h"

namespace millpond::disk {

// A disk may have been flattened since a view was made, and its image's key then erased.
inline bool may_pass(const Error& error) {
  return error.code() == Code::kStale || error.code() == Code::kNoKey || pool::may_come_back(error);
}

// Runs `use(view)` on `source.view()`, and again after `source.reload(view)` while that is stale.
template <class Source, class Use>
std::invoke_result_t<Use, const LayerView&> with_fresh_view(Env& env, Source& source, Use use) {
  // A segment that is missed this often, in views that are each up to date, is gone. To miss a new
  // one each time only shows that the cleaner is at work.
  constexpr int kMostReloads = 10;
  std::map<std::string, int> reloads_for;  // by the error, which names the segment or key
  for (bool retried = false;;) {
    const std::shared_ptr<const LayerView> view = source.view();
    std::string missed;
    bool is_awaited = false;
    try {
      co_return co_await use(*view);
    } catch (const Error& error) {
      if (!may_pass(error)) throw;
      missed = error.what();
      is_awaited = pool::may_come_back(error);
      if (error.code() == Code::kNoKey && reloads_for[missed] == kMostReloads) throw;
    }
    probe("disk.stale_view");
    // A newer view usually cures it, at no cost. It does not if the chain is what is stale.
    if (source.view() != view && !std::exchange(retried, true)) continue;
    const int reloads = reloads_for[missed]++;
    if (reloads == kMostReloads && !is_awaited) {
      throw Error(Code::kDamaged, "data is missing: {}", missed);
    }
    if (reloads > 0) co_await env.sleep(std::min(reloads, 100) * 10ms);
    co_await source.reload(view);
  }
}

inline constexpr uint64_t kOvertakenPieceBytes = 256 * kKiB;

// The same for `read(view, offset, length)`. A long read that is overtaken goes on in pieces, since
// as a whole it might be overtaken for as long as the cleaner or destage has work.
template <class Source, class Read>
Task<Rope> read_with_fresh_views(Env& env, Source& source, uint64_t offset, uint64_t length,
                                 Read read) {
  constexpr size_t kPiecesAtOnce = 4;
  const auto read_piece = [&](uint64_t at, uint64_t bytes) {
    return with_fresh_view(
        env, source, [&read, at, bytes](const LayerView& view) { return read(view, at, bytes); });
  };
  if (length <= kOvertakenPieceBytes) co_return co_await read_piece(offset, length);
  try {
    // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): the source's may be replaced
    const std::shared_ptr<const LayerView> view = source.view();
    co_return co_await read(*view, offset, length);
  } catch (const Error& error) {
    if (!may_pass(error)) throw;
  }
  probe("disk.long_read_overtaken");
  std::vector<Task<Rope>> pieces;
  for (uint64_t done = 0; done < length; done += kOvertakenPieceBytes) {
    pieces.push_back(read_piece(offset + done, std::min(kOvertakenPieceBytes, length - done)));
  }
  Rope whole;
  for (const Rope& piece : co_await gather(env, std::move(pieces), kPiecesAtOnce)) {
    whole.insert(whole.end(), piece.begin(), piece.end());
  }
  co_return whole;
}

}  // namespace millpond::disk
