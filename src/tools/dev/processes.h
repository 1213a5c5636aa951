// The processes of a cluster on one machine, as `millpond dev` keeps them.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "runtime/process/spawn.h"
#include "tools/config/config.h"

namespace millpond::dev {

struct Process {
  std::string name;
  std::string role;           // etcd, manager, node or host
  std::filesystem::path dir;  // holds all that it stores
  std::filesystem::path log;  // its standard output and error
  std::filesystem::path pid_file;
  std::vector<std::string> addresses;  // on which it listens
  std::optional<pid_t> pid;            // none when stopped
};

// Every process that `config` lists, in the order in which they start. Only those that
// `millpond dev` started have a pid.
std::vector<Process> processes(const config::Config& config);

// Starts `process`, detached, with this program.
void launch(const config::Config& config, Process& process, process::Session session);

// Why a process that this one launched has ended, with its last words. Nothing while it runs.
std::optional<std::string> cause_of_death(const Process& process);

// Has the nodes that run take their drives from the configuration again.
void reload_nodes(const std::vector<Process>& processes);

// Asks each to stop, hosts first and etcd last, and kills those that take too long.
void stop(const std::vector<Process>& processes);

}  // namespace millpond::dev
