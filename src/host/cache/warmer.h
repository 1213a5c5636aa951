// Decides what a host fetches ahead, and when. For the host's thread.
//
// It has one step under way at most, and no guest ever waits for one. While guests are quiet it
// keeps to the host's Stride. While they are busy it fetches only in proportion to what they read
// at boot, and writes nothing that memory can hold.
#pragma once

#include "host/cache/library.h"

namespace millpond::cache {

class Warmer {
 public:
  explicit Warmer(Library& library);

  // Runs until it is cancelled.
  Task<> run();

  // Whether nothing is left that it could do for the image, given time.
  bool is_finished(const Image& image) const;
  // Why the file's last write failed, if it did.
  const std::string& file_failure() const { return file_failure_; }

 private:
  enum class Work : uint8_t { kLoad, kStore, kStoreOrphans };
  struct Job {
    std::shared_ptr<Image> image;
    Work work;
  };

  void take_stock();
  bool memory_has_room() const;
  bool can_load(const Image& image) const;
  bool can_store(const Image& image) const;
  bool should(const Image& image, Work work) const;
  std::optional<Job> choose() const;
  Task<> do_job(Job job);
  Task<> tend_file(Task<> chore);
  void note_file_failure(const Error& error);

  Library& library_;
  Env& env_;
  const Image* storing_ = nullptr;  // whose pass counts blocks that the file does not have yet
  bool busy_ = false;
  Time quiet_at_;
  Time favoured_at_;
  Time stored_at_ = Time::min();
  uint64_t losses_ = 0;
  Penalty file_failures_{1s, 10min};
  std::string file_failure_;
};

}  // namespace millpond::cache
