// What imports and exports share. They work under a temporary name, through a host on this machine,
// and clean up when they fail or are interrupted.
#pragma once

#include <filesystem>

#include "protocol/meta/catalog.h"
#include "runtime/process/interrupts.h"
#include "tools/cli/context.h"
#include "tools/cli/progress.h"

namespace millpond::cli {

// In place of a file: standard input or output.
inline constexpr std::string_view kPipe = "-";
// Throws kInvalid if it is a terminal.
std::ostream& binary_output();

// Shows the share that is done, and throws if interrupted.
std::function<void(double)> shown_on(Progress& progress, std::string activity);

std::string temporary_name(std::string_view purpose);
// One whose socket this process can use.
std::string local_host(Context& context);
// Gives a name and a URI that open only the disk or snapshot which has `name` now.
pb::Outcome attach_as_tool(Context& context, const std::string& name, const std::string& host);
// A client that has just left may count as present for a moment.
void call_once_idle(const std::function<pb::Outcomes()>& call);

// These leave out what takes a scan of the site, and throw kNotFound.
pb::DiskInfo disk_info(Context& context, const std::string& name);
pb::SnapshotList snapshots_of(Context& context, const std::string& disk);
pb::SnapshotInfo snapshot_info(Context& context, const meta::Path& path);
// Nothing if there is no such disk.
std::optional<pb::DiskInfo> find_disk(Context& context, const std::string& name);
// For whoever has looked a snapshot up, and then opened it by its name.
void require_same_snapshot(Context& context, const meta::Path& path, uint64_t identity);
// Calls `read`. If that cannot open its snapshot, `check` may throw the cause.
void explain_refusal(const std::function<void()>& check, const std::function<void()>& read);

void require_free_name(Context& context, const std::string& name);
void require_writable(const std::filesystem::path& file, bool overwrite);
// Makes durable what `write` puts in `file`, which it must not replace.
void write_durably(const std::filesystem::path& file, const std::function<void()>& write);
// Replaces `file`, durably, with what `write` puts at the path that it is given, if
// require_writable still allows it by then. Only its owner may read it, unless it replaces one
// that others could.
void write_whole(const std::filesystem::path& file, bool overwrite,
                 const std::function<void(const std::filesystem::path&)>& write);

}  // namespace millpond::cli
