// Keeps the repeat of an attach from undoing a detach that came after its first attempt. Hosts make
// both commits, and leave no receipts. But each has its command's entry for the audit log.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "manager/commands/context.h"

namespace millpond::manager {

// What the first attempt would have answered.
struct UndoneAttach {
  std::string host;
  std::string export_name;
};

// It reads nothing unless the attempt is a repeat, and the disk has changed since the command
// began. `is_as_wanted` is only for an attach that makes no attachment, and so may make no commit.
Task<std::optional<UndoneAttach>> find_undone_attach(
    Context& context, meta::Versioned<pb::Disk> present,
    std::function<bool(const pb::Disk&)> is_as_wanted);

}  // namespace millpond::manager
