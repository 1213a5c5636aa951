#include "tools/cli/arguments.h"

#include <absl/strings/numbers.h>

#include "tools/config/quantities.h"

namespace millpond::cli {
namespace {

CLI::Option* add_parsed(CLI::App& command, const std::string& flag, const std::string& help,
                        const std::function<void(const std::string&)>& parse) {
  const auto take = [flag, parse](const std::string& text) {
    try {
      parse(text);
    } catch (const Error& error) {
      throw CLI::ValidationError(flag, error.what());
    }
  };
  return command.add_option_function<std::string>(flag, take, help);
}

template <class Value>
void add_required(CLI::App& command, const std::string& name, Value& value,
                  const std::string& help) {
  CHECK(!name.contains('='));  // CLI11 2.4 refuses it, and earlier ones do not
  command.add_option(name, value, help)->required()->type_name("");
}

}  // namespace

CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& summary,
                      const std::vector<std::string>& examples) {
  return *parent.add_subcommand(name, summary)->footer(examples_text(examples));
}

CLI::App& add_family(CLI::App& parent, const std::string& name, const std::string& summary) {
  return *add_command(parent, name, summary).require_subcommand(1);
}

void add_operand(CLI::App& command, const std::string& name, std::string& value,
                 const std::string& help) {
  add_required(command, name, value, help);
}

void add_operands(CLI::App& command, const std::string& name, std::vector<std::string>& values,
                  const std::string& help) {
  add_required(command, name, values, help);
}

CLI::Option* add_size(CLI::App& command, const std::string& flag, uint64_t& bytes,
                      const std::string& help) {
  const auto parse = [&bytes](const std::string& text) { bytes = config::parse_size(text); };
  return add_parsed(command, flag, help, parse)->type_name("SIZE");
}

CLI::Option* add_size(CLI::App& command, const std::string& flag, std::optional<uint64_t>& bytes,
                      const std::string& help) {
  const auto parse = [&bytes](const std::string& text) { bytes = config::parse_size(text); };
  return add_parsed(command, flag, help, parse)->type_name("SIZE");
}

CLI::Option* add_duration(CLI::App& command, const std::string& flag,
                          std::optional<Duration>& duration, const std::string& help) {
  const auto parse = [&duration](const std::string& text) {
    duration = config::parse_duration(text);
  };
  return add_parsed(command, flag, help, parse)->type_name("TIME");
}

CLI::Option* add_count(CLI::App& command, const std::string& flag, std::optional<int>& count,
                       int least, int most, const std::string& help) {
  const auto parse = [&count, least, most](const std::string& text) {
    if (!absl::SimpleAtoi(text, &count.emplace()) || *count < least || *count > most) {
      throw Error(Code::kInvalid, "'{}' is not a whole number from {} to {}", text, least, most);
    }
  };
  return add_parsed(command, flag, help, parse)->type_name("N");
}

void add_json(CLI::App& command, Context& context) {
  command.add_flag("--json", context.json, "Print the result as JSON");
}

std::string examples_text(const std::vector<std::string>& examples) {
  if (examples.empty()) return "";
  std::string text = "Examples:";
  for (const std::string& example : examples) text += "\n  millpond " + example;
  return text;
}

std::string full_name(const CLI::App& command) {
  const CLI::App* parent = command.get_parent();
  return parent == nullptr ? command.get_name() : full_name(*parent) + " " + command.get_name();
}

}  // namespace millpond::cli
