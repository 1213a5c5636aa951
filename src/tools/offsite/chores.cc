#include "tools/offsite/chores.h"

#include <spdlog/spdlog.h>

#include "runtime/io/usual_time.h"

namespace millpond::offsite {

Task<> repeat_chore(manager::ServiceParts& parts, uint64_t work, const char* failure,
                    std::function<Task<>()> chore) {
  constexpr int kRestPerChore = 30;
  Env& env = parts.commands.context.env();
  std::string last_trouble;
  UsualTime usual;
  for (Duration rest{};;) {
    co_await env.sleep(std::clamp<Duration>(std::exchange(rest, {}), 5s, 1h));
    if (!parts.leads(work)) continue;
    const Time began = env.now();
    const Result<> done = co_await attempt(chore());
    rest = kRestPerChore * usual.after(env.now() - began);
    const std::string trouble = done ? "" : done.error().what();
    if (std::exchange(last_trouble, trouble) != trouble && !done) {
      spdlog::warn("{}: {}", failure, trouble);
    }
  }
}

}  // namespace millpond::offsite
