// Starting processes of a cluster on one machine, and seeing them come up.
#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "protocol/admin/admin.pb.h"
#include "tools/dev/layout.h"

namespace millpond::dev {

// Is told, a few times a second, what is being waited for.
using OnWait = std::function<void(const std::string&)>;

// Lays the cluster out, starts what is not running, and returns its status once it serves. Throws,
// naming the process and its last words, if one ends meanwhile. A new cluster is then stopped.
pb::ClusterStatus up(const std::filesystem::path& dir, const Layout& layout, const OnWait& on_wait);

// Starts one process unless it runs, and waits until it has joined the cluster. If it cannot do so
// soon, because others are stopped or frozen, leaves it trying and returns false.
bool start(const std::filesystem::path& dir, const std::string& name, const OnWait& on_wait);

void down(const std::filesystem::path& dir);

}  // namespace millpond::dev
