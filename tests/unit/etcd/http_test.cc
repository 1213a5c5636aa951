#include "manager/etcd/http.h"

#include <dlfcn.h>
#include <netdb.h>

#include <semaphore>

#include "manager/etcd/certificates.h"
#include "unit/os/fixture.h"

namespace {

constexpr std::string_view kUnanswered = "unanswered.invalid";

// Never destroyed, since a look-up may outlive the test.
std::counting_semaphore<>& name_server_returns() {
  static auto* const semaphore = new std::counting_semaphore<>(0);
  return *semaphore;
}
std::atomic<int> look_ups_under_way = 0;

}  // namespace

// Takes the place of the C library's in this program, to play a name server that does not answer.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* hints,
                           addrinfo** found) {
  if (name == nullptr || name != kUnanswered || (hints->ai_flags & AI_NUMERICHOST) != 0) {
    const auto real = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
    return real(name, service, hints, found);
  }
  ++look_ups_under_way;
  std::ignore = name_server_returns().try_acquire_for(std::chrono::seconds(20));
  --look_ups_under_way;
  return EAI_AGAIN;
}

namespace millpond::etcd {
namespace {

LOOP_TEST(Http, DoesNotWaitForALookUpThatItHasGivenUp) {
  const os::ScratchDirectory directory;
  create_authority(directory.path());
  Http http(env, issue_certificate(directory.path(), "client"), {});
  const std::string url = fmt::format("https://{}:1/", kUnanswered);
  EXPECT_EQ((co_await http.get(url, 5s)).status, 0);
  EXPECT_EQ(look_ups_under_way, 1);
  name_server_returns().release();
  while (look_ups_under_way > 0) co_await env.sleep(1ms);
}

}  // namespace
}  // namespace millpond::etcd
