#include "manager/etcd/first_check.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "runtime/base/probe.h"

namespace millpond::etcd {

FirstCheck::FirstCheck(Env& env, const Options& options, Comparison& comparison)
    : options_(options),
      comparison_(comparison),
      http_(env, options.credentials, {}),
      checked_(options.endpoints.size()) {}

Task<std::optional<std::string>> FirstCheck::start_of(size_t place) {
  const std::string url = fmt::format("https://{}/metrics", options_.endpoints[place]);
  const Http::Response response = co_await http_.get(url, 2s);
  if (response.status == 0) co_return std::nullopt;
  for (const absl::string_view line : absl::StrSplit(response.body, '\n')) {
    if (absl::StartsWith(line, "process_start_time_seconds ")) co_return std::string(line);
  }
  co_return "";
}

Task<> FirstCheck::check(Voice voice, std::string started) {
  if (started.empty() || started != checked_[voice.place].started) {
    probe("etcd.first_check");
    const Comparison::Finding finding = co_await comparison_.check({voice.place, voice.member});
    if (!finding.dispute.empty()) throw Error(Code::kUnavailable, "{}", finding.impasse());
  }
  checked_[voice.place] = {voice, started};
}

// Most members cannot restart within one term. An election alone needs no new check.
Task<> FirstCheck::require_any(std::vector<Voice> voices) {
  const auto is_checked = [this](const Voice& voice) {
    return checked_[voice.place].voice == voice;
  };
  if (std::ranges::any_of(voices, is_checked)) co_return;
  const Semaphore::Permit turn = co_await checking_.acquire();
  if (std::ranges::any_of(voices, is_checked)) co_return;
  std::ranges::stable_partition(voices, [this](const Voice& voice) {
    return checked_[voice.place].voice.member == voice.member;
  });
  for (const Voice& voice : voices) {
    const std::optional<std::string> started = co_await start_of(voice.place);
    if (&voice == &voices.back()) co_return co_await check(voice, started.value_or(""));
    if (started && co_await attempt(check(voice, *started))) co_return;
  }
}

}  // namespace millpond::etcd
