// Reading through views that cleaning may make stale.
#pragma once

#include <memory>

#include "host/disk/layer_view.h"
#include "runtime/base/probe.h"

namespace millpond::disk {

// Runs `use(view)` on `source.view()`, and again after `source.reload(view)` while that is stale.
template <class Source, class Use>
std::invoke_result_t<Use, const LayerView&> with_fresh_view(Env& env, Source& source, Use use) {
  // An address that is stale this often, in views that are each up to date, names data that is
  // gone.
  constexpr int kMostReloads = 10;
  bool retried = false;
  for (int reloads = 0;;) {
    const std::shared_ptr<const LayerView> view = source.view();
    try {
      co_return co_await use(*view);
    } catch (const Error& error) {
      if (error.code() != Code::kStale) throw;
      if (reloads == kMostReloads) throw Error(Code::kDamaged, "data is missing: {}", error.what());
    }
    probe("disk.stale_view");
    // A newer view usually cures it, at no cost. It does not if the chain is what is stale.
    if (source.view() != view && !std::exchange(retried, true)) continue;
    if (reloads > 0) co_await env.sleep(reloads * 10ms);
    ++reloads;
    co_await source.reload(view);
  }
}

}  // namespace millpond::disk
