#include "tools/config/learnt_members.h"

#include <fstream>

#include "runtime/os/files.h"

namespace millpond::config {
namespace {

namespace fs = std::filesystem;

fs::path notes_beside(const fs::path& file) {
  return fs::weakly_canonical(fs::absolute(file)).parent_path() / "certs" / "members";
}

// None for a user who cannot read them.
std::vector<Member> learnt_members(const fs::path& file) {
  std::vector<Member> members;
  std::ifstream notes(notes_beside(file));
  for (Member each; notes >> each.etcd.name >> each.etcd.client >> each.etcd.peer >> each.manager;)
    members.push_back(each);
  return members;
}

}  // namespace

void add_member(Draft& draft, const Member& member) {
  const auto& [name, client, peer] = member.etcd;
  if (!draft.has("etcd", name)) {
    draft.add("etcd", name,
              {{"address", client},
               {"peer_address", peer},
               {"dir", (fs::path(kUsualData) / "etcd").string()}});
  }
  if (!member.manager.empty() && !draft.has("manager", name)) {
    draft.add("manager", name, {{"address", member.manager}});
  }
}

void note_learnt_members(const fs::path& file, const std::vector<Member>& members) {
  std::vector<Member> all = learnt_members(file);
  all.insert(all.end(), members.begin(), members.end());
  std::string text;
  for (const auto& [etcd, manager] : all) {
    text += fmt::format("{} {} {} {}\n", etcd.name, etcd.client, etcd.peer, manager);
  }
  const fs::path notes = notes_beside(file);
  const fs::path next = notes.string() + ".new";
  std::error_code failure;
  fs::remove(next, failure);
  os::write_private_file(next, text);
  fs::rename(next, notes, failure);
  if (failure) throw Error(Code::kIo, "cannot replace {}: {}", notes.string(), failure.message());
  os::sync_parent(notes);
}

std::string with_learnt_members(const fs::path& file, std::string text) {
  const std::vector<Member> members = learnt_members(file);
  if (members.empty()) return text;
  // So that a mistake in the file is reported as such.
  parse(text, file, {.drives = false, .caches = false});
  Draft draft(file, text);
  for (const Member& member : members) add_member(draft, member);
  return draft.text();
}

}  // namespace millpond::config
