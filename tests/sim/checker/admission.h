// Who may open a disk, and who must be let in: the rules of attachments.
#pragma once

#include <vector>

#include "sim/checker/checker.h"

namespace millpond::sim {

// Whether force, a reset or a rollback had surely ended it by then.
bool was_ended_by_command(const History& history, const History::Attachment& attachment, Tick by);

// Openings that should have been refused, and connections that should have been closed.
std::vector<Violation> check_openings(const History& history);
// Refusals of a client that nothing can have been in the way of.
std::vector<Violation> check_refusals(const History& history);
// Resumed VMs whose disk was not as their memory has it.
std::vector<Violation> check_resumes(const History& history);

}  // namespace millpond::sim
