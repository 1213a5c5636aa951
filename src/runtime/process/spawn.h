// Running other programs, never through a shell. These calls block.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

namespace millpond::process {

// A program, looked up in $PATH, and its arguments. It starts with default signal handling, reads
// /dev/null, and inherits no descriptors. One that cannot be started throws kNotFound or kIo.
using Command = std::vector<std::string>;

// Undoes what a parent may have left to this process, and it cannot work with. Call it first.
void reset_inheritance();

// In this session it still has a process group of its own, which a terminal's signals do not reach.
// But if it is stopped when this process ends, the kernel sends it SIGHUP and SIGCONT.
enum class Session : bool { kOwn, kThis };

// Starts `command` with its output appended to `log`.
pid_t start_detached(const Command& command, const std::filesystem::path& log, Session session);

// Runs `command` to its end, passing on its standard output as it comes. `on_output` is also called
// with nothing a few times a second; if it throws, or this process dies, the program is killed.
// Throws kIo, with what the program wrote to standard error, unless it exits with zero. If it
// does, that is returned.
std::string run(const Command& command, const std::function<void(std::string_view)>& on_output);
std::string output_of(const Command& command);

// Turns this process into `command`.
[[noreturn]] void become(const Command& command);

// "exited with status 1", from a status of waitpid().
std::string describe_end(int status);

}  // namespace millpond::process
