// The seam: all that the protocol code knows of the network, disks, time and chance. Production
// supplies it from the operating system, and the simulator from a seed.
//
// An Env and the objects that it makes belong to one thread. Any call here may be cancelled; the
// operation may then still take effect.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "runtime/base/bytes.h"
#include "runtime/io/peer.h"
#include "runtime/io/task.h"

namespace millpond {

class Env;
class Mailbox;

// A connected socket. Destroying it closes it, and drops what has not been sent.
class Stream {
 public:
  virtual ~Stream() = default;

  // Between `least` and `most` bytes. Throws kUnavailable once the stream has ended. One reader at
  // a time; a stream that nobody reads buffers a bounded amount and then holds its peer back.
  virtual Task<Bytes> read_some(size_t least, size_t most) = 0;
  // The result is a buffer of its own, fit to be kept.
  Task<Bytes> read(size_t size) { return read_some(size, size); }

  // The same without a coroutine, for the path of every request:
  //   while (!stream.has(size)) co_await stream.arrival();
  // has() throws as read_some() does. The stream must outlive the wait.
  virtual bool has(size_t size) = 0;
  virtual Waiter arrival() = 0;
  // After has(size): as read().
  virtual Bytes take(size_t size) = 0;
  // After has(size): the bytes where they lie, until the reader suspends or reads again.
  virtual ByteSpan take_in_place(size_t size) = 0;
  // About how much has arrived and is not yet taken. It moves while a long message comes in.
  virtual size_t buffered() const = 0;

  // Queues `bytes`. All that one turn of the loop queues leaves together. No-op on an ended stream.
  virtual void write(Bytes bytes) = 0;
  // For a few bytes, such as a header. Those that follow each other leave as one piece.
  virtual void write_copy(ByteSpan bytes) { write(Bytes::copy(bytes)); }
  // Bytes queued and not yet handed to the kernel.
  virtual size_t backlog() const = 0;
  // Waits until the backlog is at most `limit`, or the stream has ended.
  virtual Task<> drain(size_t limit) = 0;
  // Spaces what it sends, so that a large message leaves no queue in the network. Only TCP does.
  virtual void pace(uint64_t /*bytes_per_second*/) {}
  // Sends the backlog, and then whatever marks an orderly end. Nothing may be written after it.
  virtual Task<> finish() { return drain(0); }

  // Ends the stream at once, in both directions, and wakes whoever waits on it.
  virtual void close() = 0;
  // Returns once the peer has closed or the stream has ended, even if bytes remain unread.
  virtual Task<> hung_up() {
    Condition never;
    co_await never.wait();
  }
  // A close can be queued behind what the peer has sent, but its machine then accepts no more. So
  // the first sends a few bytes that no read sees, or returns false if it cannot. The second tells
  // whether the peer's machine has accepted all that was sent.
  virtual bool ping() { return false; }
  virtual bool is_all_delivered() const { return true; }
  // Whether it has ended because the peer, which may well be alive, is out of reach. A reset
  // shows that only if the peer has missed a question, so the first has it asked often.
  virtual void watch_closely() {}
  virtual bool lost_peer() const { return false; }
  // Whether the peer is on this machine.
  virtual bool is_local() const = 0;
  virtual Peer peer() const = 0;

  // These three move a stream to another thread. The first sends the backlog and stops receiving,
  // even if it is cancelled. Nobody may read or write from then on, until the second.
  virtual Task<> park() = 0;
  virtual void unpark() = 0;
  // Gives the stream again, with all that was not yet read. If it is dropped, the socket closes.
  using Parcel = std::move_only_function<std::unique_ptr<Stream>(Env&)>;
  // Once park() has returned. What is left must be destroyed at once.
  virtual Parcel pack() = 0;
};

class Listener {
 public:
  virtual ~Listener() = default;
  // Never throws: it waits out a shortage of descriptors or memory.
  virtual Task<std::unique_ptr<Stream>> accept() = 0;
  // The address in use, with the port that the system chose if it was given as 0.
  virtual std::string address() const = 0;
};

// A file or block device under direct I/O. Offsets, sizes and buffers (Bytes::allocate_aligned) are
// multiples of kBlockBytes. Failures are kIo or kNoSpace. Concurrent calls finish in any order.
class File {
 public:
  enum class Durability : uint8_t { kAtNextSync, kOnReturn };

  virtual ~File() = default;

  virtual uint64_t size() const = 0;
  // What was never written reads as zeros.
  virtual Task<Bytes> read(uint64_t offset, size_t size) = 0;
  // Fills the caller's buffer. A cancelled call keeps it, and may write to it, for a while longer.
  virtual Task<> read_into(uint64_t offset, Bytes buffer) = 0;
  virtual Task<> write(uint64_t offset, Bytes bytes, Durability durability) = 0;
  // Uninitialised memory that is quickest to write from. It is scarce, so do not keep it.
  virtual Bytes write_buffer(size_t size) { return Bytes::allocate_aligned(size); }
  // Makes durable every write that had returned.
  virtual Task<> sync() = 0;
  // Gives the range's space back to the file system or device. Its contents become unspecified.
  virtual Task<> discard(uint64_t offset, uint64_t size) = 0;
  // Takes the range's space from the file system, if that can be done ahead. Its contents stay.
  virtual Task<> allocate(uint64_t offset, uint64_t size) = 0;

  struct Footprint {
    uint64_t taken_bytes = 0;  // by this file
    uint64_t spare_bytes = 0;  // on its file system
  };
  // Nothing for a block device.
  virtual Task<std::optional<Footprint>> footprint() { co_return std::nullopt; }
};

class Env : public Scheduler {
 public:
  // Also makes an Env a UniformRandomBitGenerator.
  using result_type = uint64_t;
  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return UINT64_MAX; }
  uint64_t operator()() { return random(); }

  // Unpredictable in production, so fit for identifiers.
  virtual uint64_t random() = 0;
  // For showing to people. Never used to order events.
  virtual int64_t unix_seconds() const = 0;
  // How long this thread has had a core.
  virtual Duration cpu_time() const = 0;
  // How long a process of this machine has run, at most. Nothing once it is surely gone.
  virtual std::optional<Duration> age_of(const ProcessName& process) const = 0;
  // This machine's present ProcessName::boot.
  virtual std::string boot() const = 0;
  // Whether a Peer's socket is known to be open still, though its connection may have ended.
  virtual bool is_open(uint64_t socket) const = 0;
  // The pid that a file of this machine holds, or zero.
  virtual uint32_t read_pid_file(const std::string& path) const = 0;
  // Whether a file of this machine has another hard link.
  virtual bool has_other_link(const std::string& path) const = 0;

  // An address is "HOST:PORT", or the path of a unix socket if it starts with '/'. A unix socket is
  // private to its owner, and to `group` if one is named.
  virtual Task<std::unique_ptr<Stream>> connect(std::string address) = 0;
  virtual std::unique_ptr<Listener> listen(const std::string& address,
                                           const std::string& group = {}) = 0;

  // Opens `path` for this process alone (else kBusy). If nothing is there, first creates a private,
  // sparse file of `size_if_new` bytes, durably. Each Part (see part.h) of what the process has
  // open may be opened too.
  virtual Task<std::unique_ptr<File>> open(std::string path, uint64_t size_if_new) = 0;
  // A further handle, for reading only, on what some thread of this process has open.
  virtual Task<std::unique_ptr<File>> open_to_read(std::string path) = 0;

  // Runs `work` off this thread, and rethrows what it throws. It owns all that it touches, since it
  // may outlive a cancelled caller.
  virtual Task<> offload(std::function<void()> work) = 0;
  // The same, for work that a guest awaits. It goes before the other kind.
  virtual Task<> offload_urgently(std::function<void()> work) { return offload(std::move(work)); }

  // Runs `main` on a new thread with its own Env, and rethrows what it throws. Cancelling this call
  // cancels `main` and joins the thread. `main` is kept alive until then.
  virtual Task<> run_on_new_thread(std::string name, std::function<Task<>(Env&)> main) = 0;
  // For Remote, through which threads call each other.
  virtual const std::shared_ptr<Mailbox>& mailbox() = 0;
};

// Offloads `work` and returns its result.
template <class Work, class T = std::invoke_result_t<Work>>
Task<T> compute(Env& env, Work work, decltype(&Env::offload) offload = &Env::offload) {
  auto result = std::make_shared<std::optional<T>>();
  co_await (env.*offload)([result, work = std::move(work)]() mutable { result->emplace(work()); });
  co_return std::move(**result);
}

template <class Work>
auto compute_urgently(Env& env, Work work) {
  return compute(env, std::move(work), &Env::offload_urgently);
}

}  // namespace millpond
