// Which loop of the host each disk is on. For any thread.
//
// A disk has a place for as long as anything on the host concerns it: an order, a client or its
// ownership. Each of those has a Ref, and runs on that loop. So all that the host knows of one disk
// is on one thread, and the rules of attachments need no lock.
#pragma once

#include <expected>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "host/role/loop_options.h"
#include "runtime/base/ids.h"
#include "runtime/io/task.h"

namespace millpond::host {

class Places : public std::enable_shared_from_this<Places> {
 public:
  // Keeps a disk from being given another place.
  class Ref {
   public:
    Ref(Ref&&) = default;
    ~Ref();

    // Nothing while the disk is on its way there.
    std::optional<size_t> loop() const;
    // False unless the disk has just that many Refs, which the caller knows and takes along.
    bool begin_move(size_t to, size_t refs) const;
    void end_move() const;

   private:
    friend class Places;
    Ref(std::shared_ptr<Places> places, DiskId disk) : places_(std::move(places)), disk_(disk) {}

    std::shared_ptr<Places> places_;
    DiskId disk_;
  };

  explicit Places(const LoopOptions& options)
      : disks_a_loop_(options.disks), loops_(options.most) {}

  // A disk with no place gets the first loop that is neither full nor busy, or else the emptiest.
  // For a takeover, a loop that has disks may take as many again. Another would first have to
  // connect to all the nodes, and after the loss of a rack so would one of every host.
  Ref ref(DiskId disk, bool is_for_takeover = false);
  size_t disks_on(size_t loop);
  void set_busy(size_t loop, bool is_busy);
  // Its thread could not start. What was meant for it goes to the first loop.
  void give_up(size_t loop);

 private:
  struct Place {
    size_t loop = 0;
    size_t refs = 0;
    bool is_moving = false;
  };
  struct Load {
    size_t disks = 0;
    bool is_busy = false;
    bool is_given_up = false;
  };

  void move(Place& place, size_t to);

  const size_t disks_a_loop_;
  std::mutex mutex_;  // guards the rest
  std::map<DiskId, Place> places_;
  std::vector<Load> loops_;
};

// Thrown by work that finds its disk to be on another loop, before it has changed anything. It is
// no Error, so that it passes every handler up to Loops, which begins the work again there.
struct Elsewhere {
  std::shared_ptr<Places::Ref> ref;
};

template <class T>
Task<std::expected<T, Elsewhere>> or_elsewhere(Task<T> work) {
  try {
    if constexpr (std::is_void_v<T>) {
      co_await work;
      co_return {};
    } else {
      co_return co_await work;
    }
  } catch (const Elsewhere& elsewhere) {
    co_return std::unexpected(elsewhere);
  }
}

// The places, as one loop sees them.
struct Here {
  // Throws Elsewhere. It cannot if the caller has a Ref on that disk already.
  Places::Ref ref(DiskId disk) const;

  Places& places;
  size_t loop;
};

}  // namespace millpond::host
