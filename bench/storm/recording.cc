#include "storm/recording.h"

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <zlib.h>

#include <algorithm>
#include <array>
#include <map>

namespace millpond::bench {
namespace {

using namespace std::string_view_literals;

// The recordings hold no answers. But their gaps have two peaks, at 10 us within what a guest sends
// at once and at 3 ms between an answer and what follows from it, with almost nothing here.
constexpr Duration kTogether = 256us;
// Longer silences are the emulator's firmware, or a script that sleeps.
constexpr Duration kLongestPause = 2s;
constexpr uint32_t kRecordedExtentBytes = 256 * kKiB;

struct Packed {
  std::string_view system;
  int number;  // the even ones are held out
  std::string_view gzip;
};

const std::vector<Packed>& packed_recordings() {
  static const std::vector<Packed> all{
#include "storm/recordings.inc"
  };
  return all;
}

std::string gunzip(std::string_view gzip) {
  // The format ends with the length of the text.
  std::string text(load<uint32_t>(bytes_in(gzip), gzip.size() - sizeof(uint32_t)), '\0');
  z_stream stream{.next_in = bytes_in(gzip).data(),
                  .avail_in = static_cast<uInt>(gzip.size()),
                  .next_out = reinterpret_cast<Bytef*>(text.data()),
                  .avail_out = static_cast<uInt>(text.size())};
  constexpr int kGzipHeader = 16;
  CHECK(inflateInit2(&stream, kGzipHeader + MAX_WBITS) == Z_OK);
  CHECK(inflate(&stream, Z_FINISH) == Z_STREAM_END);
  inflateEnd(&stream);
  return text;
}

std::vector<System> unpack_systems() {
  std::map<std::string_view, System> by_name;
  for (const auto& [name, number, gzip] : packed_recordings()) {
    System& system = by_name[name];
    (number % 2 == 0 ? system.held_out : system.for_tuning)
        .push_back(Recording::parse(gunzip(gzip)));
  }
  std::vector<System> systems;
  for (auto& [name, system] : by_name) {
    CHECK(!system.held_out.empty() && !system.for_tuning.empty());
    systems.push_back(std::move(system));
  }
  return systems;
}

uint64_t number_in(std::string_view field) {
  uint64_t number = 0;
  CHECK(absl::SimpleAtoi({field.data(), field.size()}, &number));
  return number;
}

bool can_join(const Recording::Step& step, Request request) {
  const auto must_finish_first = [&](Request earlier) {
    return earlier.kind == Kind::kFlush || earlier.range.overlaps(request.range);
  };
  return step.requests.size() < kQueueDepth && request.kind != Kind::kFlush &&
         std::ranges::none_of(step.requests, must_finish_first);
}

}  // namespace

Recording Recording::parse(std::string_view text) {
  constexpr std::string_view kLetters = "RWFT";  // in the order of Kind
  Recording recording;
  std::vector<Step>& steps = recording.steps;
  Duration pause{};
  for (const auto line :
       absl::StrSplit(std::string(text.substr(text.find('\n'))), '\n', absl::SkipEmpty())) {
    const std::vector<std::string> fields = absl::StrSplit(line, ',');
    CHECK(fields.size() == 4);
    pause += std::chrono::microseconds(number_in(fields[0]));
    if (fields[1] == "D") {
      recording.steps_to_desktop = steps.size();
      continue;
    }
    CHECK(kLetters.contains(fields[1]));
    const Request request{static_cast<Kind>(kLetters.find(fields[1])),
                          {number_in(fields[2]) * kSectorBytes,
                           static_cast<uint32_t>(number_in(fields[3]) * kSectorBytes)}};
    CHECK(request.range.end() <= kRecordedDiskBytes);
    if (steps.empty() || pause >= kTogether || !can_join(steps.back(), request)) {
      steps.push_back({.pause = std::min(pause, kLongestPause)});
    }
    steps.back().requests.push_back(request);
    pause = {};
  }
  CHECK(recording.steps_to_desktop > 0);
  return recording;
}

std::span<const Recording::Step> Recording::first(Duration time) const {
  size_t count = 0;
  while (count < steps.size() && (time -= steps[count].pause) >= 0ns) ++count;
  return std::span(steps).first(std::max(count, steps_to_desktop));
}

const System& system_of(uint32_t image) {
  static const std::vector<System> systems = unpack_systems();
  return systems[image % systems.size()];
}

std::vector<Range> reads_of_image(const Recording& recording, Duration time) {
  absl::flat_hash_set<uint64_t> written;
  std::vector<Range> reads;
  for (const Recording::Step& step : recording.first(time)) {
    for (const auto [kind, range] : step.requests) {
      const uint64_t first = range.offset / kBlockBytes;
      if (kind == Kind::kRead && !written.contains(first)) reads.push_back(range);
      if (kind != Kind::kWrite) continue;
      for (uint64_t block = first; block * kBlockBytes < range.end(); ++block)
        written.insert(block);
    }
  }
  return reads;
}

std::vector<Range> extents_read(const System& system, Duration time) {
  absl::btree_set<uint64_t> offsets;
  for (const std::vector<Recording>* recordings : {&system.for_tuning, &system.held_out}) {
    for (const Recording& recording : *recordings) {
      for (const Range read : reads_of_image(recording, time)) {
        uint64_t at = round_down(read.offset, kRecordedExtentBytes);
        for (; at < read.end(); at += kRecordedExtentBytes) offsets.insert(at);
      }
    }
  }
  std::vector<Range> extents;
  extents.reserve(offsets.size());
  for (const uint64_t offset : offsets) extents.push_back({offset, kRecordedExtentBytes});
  return extents;
}

}  // namespace millpond::bench
