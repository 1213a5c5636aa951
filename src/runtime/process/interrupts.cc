#include "runtime/process/interrupts.h"

#include <csignal>

#include "runtime/base/error.h"

namespace millpond::process {
namespace {

volatile std::sig_atomic_t interrupted = 0;

}  // namespace

void throw_if_interrupted() {
  if (interrupted != 0) throw Error(Code::kUnavailable, "interrupted");
}

void defer_interrupts() {
  struct sigaction action{};
  action.sa_handler = [](int) { interrupted = 1; };
  action.sa_flags = static_cast<int>(SA_RESETHAND);
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) {
    struct sigaction before{};
    sigaction(number, nullptr, &before);
    if (before.sa_handler != SIG_IGN) sigaction(number, &action, nullptr);
  }
}

}  // namespace millpond::process
