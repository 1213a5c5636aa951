// A mutex for what several loops share on the path of every request, and hold for a moment. It
// spins briefly before it sleeps, since to sleep and be woken takes many times as long.
#pragma once

#include <pthread.h>

#include <mutex>

namespace millpond {

class Mutex {
 public:
  Mutex() = default;
  Mutex(const Mutex&) = delete;
  ~Mutex() { pthread_mutex_destroy(&mutex_); }

  void lock() { pthread_mutex_lock(&mutex_); }
  void unlock() { pthread_mutex_unlock(&mutex_); }

 private:
  pthread_mutex_t mutex_ = PTHREAD_ADAPTIVE_MUTEX_INITIALIZER_NP;
};

}  // namespace millpond
