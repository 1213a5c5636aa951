// The linker sends the program's calls through here. Each process keeps its counts in the file
// $MILLPOND_COUNTS/PID, and with $MILLPOND_ENCRYPT it encrypts even within a machine.
#include <fcntl.h>
#include <liburing.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>

#include "runtime/os/descriptor.h"
#include "runtime/tls/handshake.h"

namespace {

// In the order in which `run` reads them.
enum Counter : uint8_t { kCopiedBytes, kAllocations, kFramesAndBuffers, kRingCalls, kCounters };

std::atomic<uint64_t>* map_counts() {
  using millpond::os::must;
  const char* folder = std::getenv("MILLPOND_COUNTS");
  if (folder == nullptr) return nullptr;
  const std::string path = fmt::format("{}/{}", folder, getpid());
  const millpond::os::Descriptor fd(must(open(path.c_str(), O_RDWR | O_CREAT, 0600), "open", path));
  constexpr size_t kBytes = kCounters * sizeof(uint64_t);
  must(ftruncate(fd.get(), kBytes), "size", path);
  return static_cast<std::atomic<uint64_t>*>(
      mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_SHARED, fd.get(), 0));
}

std::atomic<uint64_t>* const counts = map_counts();

void count(Counter counter, uint64_t amount) {
  if (counts != nullptr) counts[counter].fetch_add(amount, std::memory_order_relaxed);
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming,bugprone-macro-parentheses)
#define COUNTED(counter, amount, Result, symbol, parameters, arguments) \
  extern "C" Result __real_##symbol parameters;                         \
  extern "C" Result __wrap_##symbol parameters {                        \
    count(counter, amount);                                             \
    return __real_##symbol arguments;                                   \
  }

COUNTED(kCopiedBytes, size, void*, memcpy, (void* to, const void* from, size_t size),
        (to, from, size))
COUNTED(kCopiedBytes, size, void*, memmove, (void* to, const void* from, size_t size),
        (to, from, size))
COUNTED(kAllocations, 1, void*, _Znwm, (size_t size), (size))
COUNTED(kFramesAndBuffers, 1, void*, _ZN8millpond6spares4takeEm, (size_t size), (size))
COUNTED(kRingCalls, 1, int, io_uring_submit, (io_uring * ring), (ring))
COUNTED(kRingCalls, 1, int, io_uring_submit_and_get_events, (io_uring * ring), (ring))
COUNTED(kRingCalls, 1, int, io_uring_submit_and_wait, (io_uring * ring, unsigned least),
        (ring, least))
COUNTED(kRingCalls, 1, int, io_uring_submit_and_wait_timeout,
        (io_uring * ring, io_uring_cqe** first, unsigned least, __kernel_timespec* limit,
         sigset_t* mask),
        (ring, first, least, limit, mask))

// tls::Handshake's constructor.
using millpond::tls::Encryption;
extern "C" void __real__ZN8millpond3tls9HandshakeC1ERKNS0_7KeyringENS0_10EncryptionE(void*,
                                                                                     const void*,
                                                                                     Encryption);
extern "C" void __wrap__ZN8millpond3tls9HandshakeC1ERKNS0_7KeyringENS0_10EncryptionE(
    void* self, const void* key, Encryption mode) {
  if (std::getenv("MILLPOND_ENCRYPT") != nullptr) mode = Encryption::kAlways;
  __real__ZN8millpond3tls9HandshakeC1ERKNS0_7KeyringENS0_10EncryptionE(self, key, mode);
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming,bugprone-macro-parentheses)
