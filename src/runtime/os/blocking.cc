#include "runtime/os/blocking.h"

#include "runtime/os/loop.h"

namespace millpond::os {

Task<> run_blocking(Env& env, std::function<void()> work) {
  return Loop::of(env).blocking().run(std::move(work));
}

}  // namespace millpond::os
