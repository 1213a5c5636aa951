// The segments in one node's pool, for one thread.
//
// A segment's data is durable before its entries are written, and it is visible only once they are
// durable too. Space is reused only when its release is durable. Changes run in the store's own
// tasks, so a caller that is cancelled leaves nothing half done. After a failed sync or a failed
// write to the index, or if a part of the index could not be read, the store only reads.
//
// A scattered segment counts as the size that it will have once it is settled, so there is always
// room for that. Its pins are let go only when its entries are durably free.
//
// A segment that cannot be read whole stays like any other, with a bad block, until it is replaced
// or erased. Its blocks may yet come back, with the log or once errors pass.
#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "node/drive/watched_file.h"
#include "node/pool/device.h"
#include "node/pool/feed.h"
#include "node/pool/free_space.h"
#include "node/pool/index.h"
#include "node/pool/key_table.h"
#include "node/pool/location.h"
#include "node/pool/reads.h"
#include "node/pool/superblock.h"
#include "node/pool/table.h"
#include "protocol/keys/keystore.pb.h"
#include "protocol/keys/table.pb.h"
#include "runtime/io/task_group.h"

namespace millpond::poolstore {

class Store {
 public:
  struct Group {
    uint64_t bytes = 0;
    uint32_t version = 0;  // the latest under which the node has been asked to hold it
  };

  // A scattered segment.
  struct Unsettled {
    bool holds_whole_log() const { return pins == Pins{logstore::kEveryChunk}; }

    Pins pins;  // only kEveryChunk, if its table was bad at the start
    uint64_t reserved_blocks = 0;
    Time since;
  };

  // What is known of a segment that has a bad block.
  struct BadBlock {
    std::optional<Slot> mark = {};  // the entry by which the next start knows
    bool is_incomplete = false;     // the log did not have all its blocks at the start
    bool is_unrecoverable = false;  // every copy has been read, and some block is wrong in all
  };

  // Throws as open_or_format does.
  static Task<std::unique_ptr<Store>> open(Env& env, std::string path, uint64_t size_if_new,
                                           Pace pace = {}, IdSource id_if_new = {});

  NodeId id() const { return superblock_.node; }
  uint64_t salt() const { return superblock_.salt; }
  uint64_t cluster() const { return superblock_.cluster; }
  bool has_older_format() const { return superblock_.version < kPlainVersion; }
  // Raises the format too, so call it before any put. Throws kInvalid if the pool belongs to
  // another cluster.
  Task<> join_cluster(uint64_t cluster);

  // Answers keys::kOfferKeystore. Call it after join_cluster.
  Task<pb::KeystoreCopy> offer_keystore(pb::KeystoreCopy offer);
  // Likewise, keys::kMergeKeyTable.
  Task<pb::KeyTableCopy> merge_key_table(pb::KeyTableOffer offer);

  // Returns once the segment is durable, also if it was there already. Throws kNoSpace or kIo.
  Task<> put(NewSegment segment);
  // It hears of the segments that are stored whole while no guest is waiting for the drive.
  void offer_segments_to(SegmentTaker taker) { taker_ = std::move(taker); }
  // Null if there is no such segment.
  std::shared_ptr<const Location> locate(const Name& name) const;
  // Nothing if there is no such segment, or it is shorter. A bad block comes back empty, and
  // under pool::kUnreadableSeal if it may yet be read.
  Task<std::optional<pool::SealedBlocks>> read(pool::Address address, uint32_t count);
  // Returns once the deletions are durable.
  Task<> erase(std::vector<Name> names);
  // Erases a group that the node is not in at `version`. Stops on hearing of a later version.
  Task<> drop(GroupId group, uint32_t version);
  void note_version(GroupId group, uint32_t version);

  // Zero if there is no such segment.
  uint32_t blocks_in(const Name& name) const;
  pool::StoredSegment describe(const Name& name) const;
  std::vector<pool::StoredSegment> list(const Name& from, size_t limit) const;
  // Waits for the puts to `group` that have begun.
  Task<> finish_writes(GroupId group);
  const std::map<GroupId, Group>& groups() const { return groups_; }
  const Feed& feed() const { return feed_; }

  // The file in which scattered segments' blocks lie.
  bool reads_log() const { return log_ != nullptr; }
  void read_log_through(std::unique_ptr<File> log) {
    if (!reads_log()) log_ = std::move(log);
  }
  const std::map<Name, Unsettled>& unsettled() const { return unsettled_; }
  uint64_t unsettled_bytes() const { return reserved_blocks_ * kBlockBytes; }
  // Of all of them, including those that the catalog may lack.
  Pins pins() const;
  // See Throttle.
  void expect_settling(uint64_t speed) { device_.expect_settling(speed); }
  Duration write_wait() const { return device_.write_wait(); }
  // Waits for pins that no segment needs any more.
  Task<Pins> take_spare_pins();

  const std::map<Name, BadBlock>& bad_blocks() const { return bad_blocks_; }
  // Gives a bad block to the segments with one of these pins, which the log lacks. Returns how
  // many.
  size_t note_incomplete(const Pins& missing);
  bool is_incomplete(const Name& name) const;
  // Whether the next start would not find a scattered segment's pins, though its blocks may be
  // sound.
  Task<bool> has_bad_table(Name name);
  // Returns once it is durable, if the pool takes writes.
  Task<> note_bad_block(Name name);
  void set_unrecoverable(const Name& name, bool is_unrecoverable);
  void forget_bad_block(const Name& name);

  // A pool in a sparse file keeps the room that its log's records need, and the next ones'.
  void allocate_for_log(uint64_t debt_bytes, uint64_t log_bytes);
  // Runs that are lent to the copy of the metadata's history. They are no part of the capacity.
  Runs extents() const;
  uint64_t extent_blocks() const { return extent_blocks_; }
  // Nor are so many blocks in all, even before they are taken.
  void set_aside_for_extents(uint64_t blocks) { least_extent_blocks_ = blocks; }
  // So many of that size, or more and smaller ones, full of zeros. It must not be cancelled while
  // the store goes on. Throws kNoSpace or kIo.
  Task<Runs> take_extents(uint64_t count, uint64_t blocks);
  void give_back_extent(Run run);

  // Batches of whole blocks that are kept for the log, and count as used.
  std::vector<uint64_t> overflow_batches() const;
  // Gives its name once it is durable. It has repair's room, so `owed_bytes` stay free for destage.
  // It must not be cancelled while the store goes on. Throws kNoSpace or kIo.
  Task<uint64_t> put_overflow(Bytes batch, uint64_t owed_bytes);
  Task<Bytes> read_overflow(uint64_t batch, uint64_t offset, uint64_t size);
  void erase_overflow(uint64_t batch);

  // Reads what only a start would: the superblocks and the index. Writes again from memory what is
  // bad, and returns how much was. Throws kIo.
  Task<uint64_t> audit();

  // Of segments that have plain blocks of guests, or may have.
  uint64_t unencrypted_bytes() const { return plain_blocks_ * kBlockBytes; }
  // Whether it has none, even in its free space.
  bool is_wiped() const { return is_wiped_; }
  // Until cancelled. It would be in vain while hosts still send plain blocks.
  Task<> keep_wiped();

  uint64_t segment_count() const { return catalog_.size(); }
  uint64_t used_bytes() const;
  // No more than the file has already and its file system can give it.
  uint64_t capacity_bytes() const;
  uint64_t size_bytes() const {
    return (data_blocks() - std::min(data_blocks(), blocks_set_aside())) * kBlockBytes;
  }
  uint64_t queued_bytes() const { return queued_bytes_; }
  uint64_t bytes_written() const { return device_.bytes_written(); }
  drive::WatchedFile& drive() const { return *file_; }
  const std::string& failure() const { return failure_; }
  // False if the start could not read all: the device may have segments that the catalog lacks.
  bool knows_all_segments() const { return knows_all_segments_; }
  // See Index. What those sectors held is then lost, and the next start takes writes again.
  bool has_bad_sectors() const { return index_.has_bad_sectors(); }
  Task<> erase_bad_sectors() { return index_.erase_bad_sectors(); }

 private:
  // What a segment held until it left the catalog.
  struct Taken {
    Slots slots;
    Pins pins = {};
  };

  struct Plain {
    uint16_t blocks = 0;
    bool may_be_pages = false;
  };

  Store(Env& env, std::string path, std::unique_ptr<File> file, const Superblock& superblock,
        Pace pace);

  Task<> recover();
  Task<> write_keystore(std::string keystore);
  Task<pb::KeyTableCopy> write_key_table(pb::KeyTableOffer offer);
  Task<> open_key_table();
  Task<> create_key_table();
  Task<uint64_t> audit_key_table();
  bool adopt(const Slots& slots);
  bool adopt_runs(const Runs& runs);
  bool adopt_mark(Slot slot);
  bool adopt_extent(Slot slot);
  Task<uint64_t> audit_pages(uint64_t& first);
  Task<> mark_bad_block(Name name);
  Task<> load_pins(Name name);
  Task<bool> mend_in_place(NewSegment segment);
  Task<bool> write_over_bad_blocks(NewSegment segment);
  void fail(std::string_view why);
  Location location_of(const Slots& slots) const;
  uint64_t counted_for(const Slots& slots) const;
  pool::StoredSegment describe(const Slots& slots) const;
  void add_to_catalog(Slots slots, uint64_t reserved_blocks = 0, Pins pins = {});
  Task<> update_superblock(bool raises_version);
  void spare(Pins& pins);
  Taken take_from_catalog(const Name& name);
  Task<> erase_now(const std::vector<Name>& names);

  Task<> run_put(NewSegment segment, Runs runs, Promise<> done);
  Task<Slots> write_data(const NewSegment& segment, const Runs& runs);
  void set_entries(const Slots& slots, const Runs& runs, const Entry& common);
  void note_failed_write(const Error& error);
  Task<> write_again(Runs runs, std::vector<Bytes> image);
  Promise<> remove(const std::vector<Taken>& segments);
  Task<> release_when_durable(Taken all, Runs runs, Promise<> done);

  void check_writable() const;
  // Makes durable every write and every change to the index so far.
  Task<> barrier();
  Task<> sync_when_wanted();
  Task<> return_idle_space();
  Task<> keep_spare_space();
  Task<> give_up_spare(uint64_t blocks);
  Task<> hold(uint64_t blocks, uint64_t left_to_others);

  void note_plain(const Name& name, Plain plain);
  void forget_plain(const Name& name);
  Task<> find_plain();
  Task<> rule_out_pages();
  Task<> rest_from_wiping(Time began);
  Task<> wipe_free_space(uint64_t spoiled);

  uint64_t data_blocks() const;
  uint64_t blocks_set_aside() const {
    return least_extent_blocks_ - std::min(least_extent_blocks_, extent_blocks_);
  }
  bool is_confined() const {
    return file_->file_system_is_full() || env_.now() < file_system_full_until_;
  }

  Env& env_;
  std::string path_;
  std::unique_ptr<drive::WatchedFile> file_;
  std::unique_ptr<File> log_;
  Superblock superblock_;
  std::string keystore_;
  std::unique_ptr<KeyTableFile> key_table_;  // once it has been read or made
  Semaphore key_table_at_rest_;
  Device device_;
  Index index_;
  Allocator space_;
  absl::btree_map<Name, Slots> catalog_;
  std::map<GroupId, Group> groups_;
  Feed feed_;
  SegmentTaker taker_;

  std::map<Name, Unsettled> unsettled_;
  uint64_t reserved_blocks_ = 0;  // for them, and for those that are being written
  std::map<Name, BadBlock> bad_blocks_;
  Pins spare_pins_;
  Condition pins_spared_;

  std::map<uint64_t, Slot> extents_;  // by first block
  uint64_t extent_blocks_ = 0;
  uint64_t least_extent_blocks_ = 0;
  std::map<uint64_t, Slots> overflow_;  // by serial

  std::map<Name, Promise<>> writing_;
  uint64_t queued_bytes_ = 0;
  uint64_t awaited_ = 0;  // of the segments that are being written

  Semaphore superblock_at_rest_;
  Semaphore index_at_rest_;   // held from a write of the index to its sync, and by an audit
  Semaphore stored_at_rest_;  // held while a segment is mended in place, so its space is not reused
  uint64_t syncs_wanted_ = 0;
  uint64_t syncs_begun_ = 0;
  uint64_t syncs_done_ = 0;
  Condition sync_wanted_;
  Condition sync_done_;
  std::string failure_;
  bool knows_all_segments_ = false;
  bool writing_again_ = false;

  Time file_system_full_until_ = Time::min();
  uint64_t blocks_for_debt_ = 0;
  uint64_t blocks_for_log_ = 0;     // with what it may take next
  uint64_t least_warm_blocks_ = 0;  // in the present period
  uint64_t discarding_blocks_ = 0;  // or being wiped
  Semaphore free_space_at_rest_;    // held for either
  Condition space_freed_;

  absl::btree_map<Name, Plain> plain_;
  uint64_t plain_blocks_ = 0;
  uint64_t wipes_spoiled_ = 0;  // counts what may leave plain bytes where a wipe has been
  bool is_wiped_ = false;
  TaskGroup tasks_;
};

}  // namespace millpond::poolstore
