// `audit`: who changed what, and when.
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <unistd.h>

#include <fstream>
#include <thread>

#include "protocol/admin/audit.h"
#include "tools/api/call.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"

namespace millpond::cli {
namespace {

struct AuditArguments {
  std::string disk;
  std::optional<Duration> since;
  std::optional<uint64_t> after;
  bool follow = false;
};

// From the file, since a directory service that hangs must not hold up every command.
std::string user_name(uid_t id) {
  std::ifstream users("/etc/passwd");
  for (std::string line; std::getline(users, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, ':');
    if (fields.size() > 2 && fields[2] == std::to_string(id)) return fields[0];
  }
  return std::to_string(id);
}

void print_audit_entry(const Context& context, const pb::AuditEntry& entry) {
  const api::Json json = api::audit_json(entry, context.scope.tenant);
  if (context.json) return fmt::print("{}", api::json_text(json));
  const std::vector<std::string> subjects = json.at("subjects");
  fmt::print("{:>7}  {}  {}{}{}  {}  {}{}{}\n", entry.number(), date_text(entry.time()),
             or_dash(entry.actor()), entry.source().empty() ? "" : " from ", entry.source(),
             entry.operation(), fmt::join(subjects, " "), entry.details().empty() ? "" : "  ",
             entry.details());
}

void print_audit_log(Context& context, const AuditArguments& arguments) {
  pb::AuditQuery query;
  query.set_disk(arguments.disk);
  query.set_after(arguments.after.value_or(0));
  if (arguments.since || (!arguments.after && arguments.disk.empty())) {
    query.set_since(std::time(nullptr) - (arguments.since.value_or(24h) / 1s));
  }
  for (;;) {
    const pb::AuditReply reply = context.call(admin::kReadAuditLog, query);
    if (query.after() != 0 && query.after() + 1 < reply.oldest()) {
      complain(fmt::format("entries {} to {} have been dropped from the log", query.after() + 1,
                           reply.oldest() - 1));
      context.exit_status = 1;
    }
    for (const pb::AuditEntry& entry : reply.entries()) print_audit_entry(context, entry);
    query.set_after(reply.through());
    if (std::fflush(stdout) != 0) throw Error(Code::kIo, "cannot write the entries");
    if (reply.more()) continue;
    if (!arguments.follow) return;
    std::this_thread::sleep_for(1s);
  }
}

}  // namespace

void introduce_user() {
  std::string actor = "user " + user_name(getuid());
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no thread has started
  if (const char* user = std::getenv("SUDO_USER")) actor += fmt::format(" (sudo by {:.64})", user);
  admin::set_own_identity(absl::CHexEscape(actor), absl::CHexEscape(config::machine_name()));
}

void add_audit_command(CLI::App& app, Context& context) {
  auto& arguments = context.make<AuditArguments>();
  CLI::App& command =
      add_command(app, "audit", "Show who changed what, and when. As JSON, each entry is a line",
                  {"audit", "audit desk-0001", "audit --after 0 --follow --json"});
  command.add_option("NAME", arguments.disk, "Only this disk and its snapshots")->type_name("");
  add_duration(command, "--since", arguments.since,
               "Go back this far; by default a day, unless NAME or --after is given");
  command.add_option("--after", arguments.after, "Begin after the entry with this number")
      ->check(CLI::NonNegativeNumber)
      ->type_name("NUMBER");
  command.add_flag("--follow", arguments.follow, "Keep printing new entries");
  add_json(command, context);
  command.callback([&] { print_audit_log(context, arguments); });
}

}  // namespace millpond::cli
