// A node's copy of the metadata's history, if it has been given one. It belongs to the pool's
// thread, and needs no manager. protocol/cluster/history.h says what each call does.
//
// Once the changes take as much room as the checkpoint, the node merges them into a new one by
// itself. It keeps the room for that, so a full pool stops neither. Where it could not keep that
// for more records it is *cramped*, and managers admit none, so that removals still fit.
#pragma once

#include "node/history/frame.pb.h"
#include "node/history/state.h"
#include "runtime/rpc/connection.h"

namespace millpond::history {

class Copy {
 public:
  // It is read in the background, and calls wait for that.
  Copy(Env& env, poolstore::Store& pool);

  void route(rpc::Router& router);

  Task<> until_loaded() const { co_await loaded_.get(); }
  // Only from then on.
  pb::HistoryState state() const;

  Task<pb::HistoryState> describe(const pb::HistoryQuery& query = {});
  Task<pb::HistoryPage> read(pb::HistoryRead request);
  Task<pb::HistoryState> append(pb::HistoryAppend request);
  Task<pb::HistoryState> fill(pb::HistoryFill request);
  Task<pb::HistoryState> drop(pb::Sight counted);
  // Reads it all. If it is damaged it is given up, so that a manager fills it again.
  Task<> scrub();

 private:
  // On every node, so that any can take a small copy however full it is.
  static constexpr uint64_t kExtentsSetAside = 10;

  // A checkpoint that is being written.
  struct Draft {
    uint64_t id = 0;
    uint64_t first_block = 0;
    Time touched;
    bool is_own = false;  // not a manager's
    uint32_t next = 0;
    std::vector<Layout::Page> pages{};
  };
  // A frame without its page or its changes.
  struct Outline {
    Frames::Span span;
    pb::HistoryFrame frame;
    std::vector<uint32_t> checksums{};  // of the changes
  };

  static Outline outline_of(Frames::Span span, pb::HistoryFrame frame);
  Task<> load();
  std::optional<Frames::Span> replay(const std::vector<Outline>& outlines);
  void note_changes(const Outline& outline);

  // Runs it to its end, whatever becomes of the caller, and while no other does.
  Task<pb::HistoryState> in_turn(Task<> change);
  Task<pb::HistoryState> run_in_turn(Task<> change);
  Task<Outline> write(pb::HistoryFrame frame);
  Task<> shut_out(uint32_t least_leap);
  Task<> write_changes(pb::HistoryAppend request);
  Task<> write_given_page(pb::HistoryFill request);
  Task<> write_page(pb::HistoryFill request, std::string last_key, bool is_last);
  Task<> drop_if_before(pb::Sight counted);
  Task<> forget(bool is_damaged);
  void admit(const pb::Sight& sight) const;
  bool is_drafting() const;

  Task<> tend();
  uint64_t most_change_blocks() const;
  uint64_t next_checkpoint_blocks() const;
  uint64_t blocks_at_next_checkpoint() const;
  uint64_t blocks_for_more_records() const;
  uint64_t most_extent_blocks() const;
  uint64_t blocks_within_reach() const;
  bool is_cramped() const { return layout_ && blocks_within_reach() < blocks_for_more_records(); }
  bool needs_checkpoint() const;
  bool is_overgrown() const;
  Task<> keep_room();
  Task<> begin_checkpoint(uint64_t id, std::optional<Layout>& layout);
  Task<> make_checkpoint();
  Task<pb::HistoryPage> read_page(std::string after);
  Task<> give_up_after(Error error, uint64_t first_block);

  Env& env_;
  poolstore::Store& pool_;
  Frames frames_;
  Promise<> loaded_;
  Semaphore turn_;

  std::optional<Layout> layout_;
  uint64_t checkpoint_blocks_ = 0;
  std::deque<uint32_t> checksums_;  // of the last changes
  uint32_t least_leap_ = 0;
  bool is_damaged_ = false;
  std::optional<pb::Sight> dropped_for_;  // until it has a copy again
  bool was_refused_room_ = false;         // though the pool seemed to have it
  std::optional<Draft> draft_;
  std::shared_ptr<const State> being_read_;
  Time added_to_;
  Condition grown_;
  TaskGroup tasks_;
};

}  // namespace millpond::history
