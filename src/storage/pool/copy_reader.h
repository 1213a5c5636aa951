// Reads blocks from whichever copy gives good ones first, on one thread.
//
// Each stretch of a segment has a first choice that all readers agree on, so one node caches it.
// The next copy is asked at once after a bad answer, and after a few milliseconds without one.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>

#include "runtime/io/task_group.h"
#include "storage/pool/group_records.h"
#include "storage/pool/peers.h"
#include "storage/pool/steps.h"

namespace millpond::pool {

// The most that a request on the lane of small reads asks for.
inline constexpr uint32_t kSmallBlocks = 16;

// Whose steps may share a request.
enum class Sharers : bool { kOneRead, kManyReads };

// One kReadSteps. A step that has a bad or missing block gives an empty run.
Task<std::vector<SealedRun>> read_steps(Peers& peers, NodeId node, std::vector<Step> steps,
                                        Lane lane, Duration timeout);

class CopyReader {
 public:
  // What one round of asking found out about the blocks that it could not get.
  struct Answers {
    SealedRun whole;  // set instead of the blocks, if one copy gave them all
    Nodes missing;    // they do not have the segment
    Nodes damaged;
    Nodes unreadable;  // those of the damaged that could not read a block, and so may have it
    bool all_answered = false;
    bool proved_absent = false;  // it is missing from a node that has every committed segment
  };

  CopyReader(Peers& peers, GroupRecords& groups)
      : peers_(peers), groups_(groups), hints_(peers.env()) {}

  // Checked blocks, with the waits and errors of BlockSource::read.
  Task<SealedRun> read(Address address, uint32_t count, Purpose purpose);

  // Asks each of `nodes` at most once, until no block in `blocks` is empty.
  Task<Answers> ask(Nodes nodes, Address address, SealedBlocks& blocks, Purpose purpose) {
    return ask(std::move(nodes), address, static_cast<uint32_t>(blocks.size()), blocks, purpose);
  }

  // These two are for guests. They ask each copy once at most, throw nothing, and give an empty run
  // for what is a job for read.
  Task<SealedRun> try_read(Address address, uint32_t count);
  // With few requests, which it adds to `requests`. As each ends, `take` gets the indices of its
  // steps, and all steps' runs. A step of a group that is not known is in none.
  using Taker = absl::FunctionRef<Task<>(std::span<const size_t>, std::span<SealedRun>)>;
  Task<> try_read_all(std::span<const Step> steps, Sharers sharers, uint64_t& requests, Taker take);

  // In the order in which read would ask them. None if the group is not known.
  Nodes choices(Address address);

 private:
  // What decides how a request travels, and when it is late.
  struct Ask {
    Lane lane() const;
    int64_t long_blocks() const { return lane() == Lane::kLongRead ? count : 0; }

    Address address;
    uint32_t count;
    Purpose purpose;
  };
  struct Round;
  struct Batch;
  struct Request;
  struct LastAnswer {
    Time at = Time::min();
    Duration took{};
  };

  // If `blocks` has no elements, it is given them only once some copy proves to be damaged.
  Task<Answers> ask(Nodes nodes, Address address, uint32_t count, SealedBlocks& blocks,
                    Purpose purpose);
  void give_up_if_lasting(const Nodes& unreadable, Time& since, Address address, Purpose purpose);
  Nodes members_of(GroupId group);
  void rank(Nodes& nodes, Address address);
  int doubt(NodeId node);
  Duration expected_wait(NodeId node);
  Time next_look(const Ask& ask) const;
  void note_wait(Lane lane, NodeId node, Time asked);
  bool is_in_a_queue(const Ask& ask, NodeId node, NodeId next, Time asked, Time since);
  Task<> ask_one(Round& round, NodeId node);
  void take_answer(Round& round, NodeId node, const Bytes& answer);
  bool conclude(Answers& answers, const SealedBlocks& blocks, Address address, uint32_t count);
  std::vector<Request> divide(Batch& batch, std::span<const size_t> wanted);
  Task<> ask_and_give(Batch& batch, Request request, Taker take);
  Task<> ask_next_copies(Batch& batch, std::span<const size_t> wanted, bool& has_ended);
  Task<> ask_or_hedge(Batch& batch, NodeId node, std::span<const size_t> wanted);
  Task<> ask_for_steps(Ask ask, NodeId node, std::vector<Step> steps, std::vector<SealedRun>& runs);
  void note_answer(const Ask& ask, const Nodes& nodes, NodeId node, Time asked);
  void note_late(NodeId node);
  void request_mending(const Answers& answers, Address address);
  Task<> send_hint(NodeId node, Address address);

  Peers& peers_;
  GroupRecords& groups_;
  Hedging hedging_{peers_.extras()};
  std::array<LastAnswer, 3> last_answers_;  // by lane
  int64_t long_blocks_asked_ = 0;
  uint32_t hints_in_flight_ = 0;
  TaskGroup hints_;
};

}  // namespace millpond::pool
