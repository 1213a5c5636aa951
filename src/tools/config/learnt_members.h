// The machines that were given a member of etcd and a manager after this one's file was written.
// A manager may not write that file, so they are noted in certs/members, and read as part of it.
#pragma once

#include "tools/config/draft.h"

namespace millpond::config {

struct Member {
  etcd::MemberAddress etcd;
  std::string manager;  // its address; empty for none
};

// Adds those of its tables that `draft` lacks.
void add_member(Draft& draft, const Member& member);

// `file` is the configuration's, and `text` what it holds. Its own tables outrank a note.
void note_learnt_members(const std::filesystem::path& file, const std::vector<Member>& members);
std::string with_learnt_members(const std::filesystem::path& file, std::string text);

}  // namespace millpond::config
