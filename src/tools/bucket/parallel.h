// Blocking work on several threads.
#pragma once

#include <cstddef>
#include <functional>

namespace millpond::bucket {

// For requests that carry little, and so mostly wait.
inline constexpr size_t kSmallRequestThreads = 16;

// Begins `job` for each index in order, on this thread and others. After one has thrown no more
// begin, and that exception is passed on once all have ended.
void in_parallel(size_t count, size_t threads, const std::function<void(size_t)>& job);

}  // namespace millpond::bucket
