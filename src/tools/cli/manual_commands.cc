// The man page and shell completion, both derived from the definition of the commands.
#include <absl/strings/str_replace.h>

#include "runtime/io/task_group.h"
#include "tools/cli/commands.h"

namespace millpond::cli {
namespace {

constexpr std::string_view kIntroduction = R"(.SH NAME
millpond \- a shared, log-structured pool of virtual disks
.SH SYNOPSIS
.B millpond
[\fB\-\-config\fR \fIFILE\fR] \fICOMMAND\fR [\fIARGUMENTS\fR]
.SH DESCRIPTION
Millpond keeps thin virtual disks, with snapshots and clones, on a cluster of storage nodes,
and serves them over NBD on each machine that runs VMs.
.PP
Sizes are written as for
.BR qemu\-img (1):
512, 64K, 40G or 1T, in powers of 1024.
Results go to standard output, and progress and errors to standard error.
)";

constexpr std::string_view kConclusion = R"(.SH EXIT STATUS
0 if done, 1 if refused or failed, 2 for wrong usage, and 3 if the command may have been carried out.
.SH ENVIRONMENT
.TP
.B MILLPOND_CONFIG
The cluster's configuration, where \fB\-\-config\fR is not given.
.TP
.B MILLPOND_IO
\fBio_uring\fR or \fBepoll\fR. By default io_uring, unless it is blocked.
.TP
.B SPDLOG_LEVEL
How much is logged: \fBdebug\fR, \fBinfo\fR, \fBwarn\fR or \fBerror\fR.
.SH FILES
.TP
.I /etc/millpond/millpond.toml
The default configuration.
.SH SEE ALSO
.BR qemu\-img (1),
.BR nbdinfo (1)
)";

constexpr std::string_view kBashScript = R"sh(_millpond() {
  local words
  # Bash would split NAME@SNAP, so take the words from the line itself.
  read -ra words <<<"${COMP_LINE:0:COMP_POINT}"
  [[ ${COMP_LINE:COMP_POINT-1:1} == " " ]] && words+=("")
  words=("${words[@]/#/+}")
  mapfile -t COMPREPLY < <("$1" complete "${words[@]:1}" 2>/dev/null)
}
complete -o default -F _millpond millpond
)sh";

constexpr std::string_view kZshScript = R"sh(#compdef millpond
local -a found
found=(${(f)"$("$words[1]" complete "+${(@)^words[2,CURRENT]}" 2>/dev/null)"})
if (($#found)); then compadd -a found; else _files; fi
)sh";

std::vector<const CLI::App*> listed_commands(const CLI::App& parent) {
  return parent.get_subcommands(
      [](const CLI::App* command) { return !command->get_group().empty(); });
}

std::vector<const CLI::Option*> operands_of(const CLI::App& command) {
  return command.get_options([](const CLI::Option* option) { return option->get_positional(); });
}

std::string roff(const std::string& text) {
  return "\\&" +
         absl::StrReplaceAll(text, {{"\\", "\\e"}, {"-", "\\-"}, {"`", "\\(ga"}, {"\n", "\n\\&"}});
}

void print_options(const CLI::App& command) {
  for (const CLI::Option* option : command.get_options()) {
    if (option == command.get_help_ptr()) continue;
    const bool takes_value = !option->get_positional() && option->get_expected_min() > 0;
    fmt::print(".TP\n\\fB{}\\fR{}\n{}.\n",
               roff(option->get_name(option->get_positional(), !option->get_positional())),
               takes_value ? " \\fI" + roff(option->get_type_name()) + "\\fR" : "",
               roff(option->get_description()));
  }
}

void print_commands(const CLI::App& parent) {
  for (const CLI::App* command : listed_commands(parent)) {
    if (command->get_require_subcommand_min() == 0) {
      std::string usage = full_name(*command);
      for (const CLI::Option* operand : operands_of(*command))
        usage += " " + CLI::Formatter().make_option_usage(operand);
      fmt::print(".SS \"{}\"\n{}.\n", roff(usage), roff(command->get_description()));
      print_options(*command);
      if (!command->get_footer().empty())
        fmt::print(".PP\n.EX\n{}\n.EE\n", roff(command->get_footer()));
    }
    print_commands(*command);
  }
}

void print_manual(const CLI::App& app) {
  fmt::print(".TH MILLPOND 1 \"\" \"millpond " MILLPOND_VERSION "\"\n{}.SH OPTIONS\n",
             kIntroduction);
  print_options(app);
  fmt::print(".SH COMMANDS\n");
  print_commands(app);
  fmt::print("{}", kConclusion);
}

Task<> list_disks(rpc::Network& network, const config::Config& config, std::string prefix,
                  std::vector<std::string>& names) {
  admin::Client client(network, config.manager_addresses, 0s);
  pb::ListDisksRequest request;
  request.set_prefix(prefix);
  const pb::DiskList list =
      co_await with_timeout(network.env(), 1s, client.call(admin::kListDisks, request));
  for (const pb::DiskInfo& disk : list.disks()) names.push_back(disk.name());
}

bool starts_with_a_disk(const CLI::App& command) {
  const std::string name = full_name(command);
  if (name == "millpond disk create" || name == "millpond disk import") return false;
  return name.starts_with("millpond disk ") || name.starts_with("millpond snapshot ") ||
         name == "millpond clone";
}

// What may stand in place of the last of `words`. With none, the shell offers files.
std::vector<std::string> candidates(const CLI::App& app, Context& context,
                                    const std::vector<std::string>& words) {
  const CLI::App* command = &app;
  size_t operands = 0;
  for (size_t i = 0; i + 1 < words.size(); ++i) {
    const auto inner =
        command->get_subcommands([&](const CLI::App* each) { return each->check_name(words[i]); });
    const CLI::Option* option =
        (words[i] == "--config" ? app : *command).get_option_no_throw(words[i]);
    if (!inner.empty()) {
      command = inner.front();
    } else if (!words[i].starts_with('-')) {
      ++operands;
    } else if (option != nullptr && option->get_expected_min() > 0) {
      if (++i + 1 == words.size()) return {};
      if (words[i - 1] == "--config") context.config_flag = words[i];
    }
  }

  std::vector<std::string> found;
  if (words.back().starts_with('-')) {
    for (const CLI::Option* option : command->get_options()) {
      for (const std::string& name : option->get_lnames()) found.push_back("--" + name);
    }
  } else if (starts_with_a_disk(*command) &&
             (operands == 0 || operands_of(*command).front()->get_expected_max() > 1)) {
    context.run([&](rpc::Network& network) {
      return list_disks(network, context.config(), words.back(), found);
    });
  } else {
    for (const CLI::App* inner : listed_commands(*command)) found.push_back(inner->get_name());
  }
  std::erase_if(found, [&](const std::string& word) { return !word.starts_with(words.back()); });
  return found;
}

}  // namespace

void add_manual_commands(CLI::App& app, Context& context) {
  add_command(app, "manual", "Print the man page", {"manual | man -l -"}).callback([&] {
    print_manual(app);
  });

  auto& shell = context.make<std::string>();
  CLI::App& script =
      add_command(app, "completion", "Print a shell's completion script",
                  {"completion bash > ~/.local/share/bash-completion/completions/millpond"});
  script.add_option("SHELL", shell, "The shell")
      ->required()
      ->check(CLI::IsMember({"bash", "zsh"}))
      ->type_name("NAME");
  script.callback([&] { fmt::print("{}", shell == "bash" ? kBashScript : kZshScript); });

  auto& words = context.make<std::vector<std::string>>();
  CLI::App& complete = *add_command(app, "complete", "What the completion scripts call").group("");
  add_operands(complete, "WORD", words, "The command line so far, each word after a '+'");
  complete.callback([&] {
    for (std::string& word : words) word.erase(0, 1);
    for (const std::string& word : candidates(app, context, words)) fmt::print("{}\n", word);
  });
}

}  // namespace millpond::cli
