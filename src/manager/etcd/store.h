// The metadata store, in etcd. It belongs to the thread of its Env, which must come from os::run.
//
// Requests that wait at the same time share one etcd transaction, so unrelated commits may get the
// same revision. The store also compacts etcd's history, keeping the last few minutes.
#pragma once

#include <memory>

#include "manager/etcd/options.h"
#include "protocol/meta/store.h"
#include "runtime/io/env.h"

namespace millpond::etcd {

// Connects on first use. Throws if the credentials cannot be read.
std::unique_ptr<meta::Store> open_store(Env& env, const Options& options);

}  // namespace millpond::etcd
