// A disk or a snapshot that a command makes for its own use, and that does not outlive it.
#pragma once

#include "tools/cli/context.h"

namespace millpond::cli {

struct Temporary {
  // `prefix` is "importing", or "DISK@exporting".
  explicit Temporary(std::string_view prefix);
  // The disk that an import fills, in the tenant of `disk`.
  static Temporary for_import(std::string_view disk);

  // Makes `request` the one that creates it.
  template <class Request>
  Request creating(Request request) const {
    request.mutable_intent()->set_id(intent);
    request.set_temporary(true);
    return request;
  }

  const std::string name;
  const uint64_t intent;  // tells it from anything else of that name: give it as `made_by`
};

// As a clone of `base`, or if that is empty, as a disk of that size.
void create_staged(Context& context, const Temporary& staged, const std::string& base,
                   uint64_t size);

// Calls `create` and `use`, with interrupts deferred, and keeps the temporary from being reaped
// meanwhile. Then removes it, unless it is a disk and `use` has succeeded in giving it away.
void with_temporary(Context& context, const Temporary& temporary,
                    const std::function<void()>& create, const std::function<void()>& use);

// Calls `write` with an attachment on `host` that opens the temporary disk, and no other of its
// name.
void fill(Context& context, const Temporary& disk, const std::string& host,
          const std::function<void(const pb::Outcome&)>& write);

}  // namespace millpond::cli
