// The pieces from which commands are defined. A value of the wrong form is wrong usage.
#pragma once

#include <CLI/CLI.hpp>
#include <optional>
#include <string>
#include <vector>

#include "runtime/base/units.h"
#include "tools/cli/context.h"

namespace millpond::cli {

// Each example is a command line without the leading "millpond".
CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& summary,
                      const std::vector<std::string>& examples = {});
// A command that needs a subcommand.
CLI::App& add_family(CLI::App& parent, const std::string& name, const std::string& summary);

// Required, and positional.
void add_operand(CLI::App& command, const std::string& name, std::string& value,
                 const std::string& help);
void add_operands(CLI::App& command, const std::string& name, std::vector<std::string>& values,
                  const std::string& help);

CLI::Option* add_size(CLI::App& command, const std::string& flag, uint64_t& bytes,
                      const std::string& help);
CLI::Option* add_size(CLI::App& command, const std::string& flag, std::optional<uint64_t>& bytes,
                      const std::string& help);
CLI::Option* add_duration(CLI::App& command, const std::string& flag,
                          std::optional<Duration>& duration, const std::string& help);
// A decimal number from `least` to `most`.
CLI::Option* add_count(CLI::App& command, const std::string& flag, std::optional<int>& count,
                       int least, int most, const std::string& help);
void add_json(CLI::App& command, Context& context);

std::string examples_text(const std::vector<std::string>& examples);
// "millpond disk ls".
std::string full_name(const CLI::App& command);

}  // namespace millpond::cli
