#include "manager/placement/peaks.h"

#include <algorithm>

#include "runtime/base/bytes.h"

namespace millpond::manager {
namespace {

// A peak is kept for one to two of these, so it outlasts a long weekend.
constexpr int64_t kPeriodSeconds = int64_t{4} * 24 * 3600;
// Bytes a second for each disk, below which a cluster is idle and its hosts' rates are noise.
constexpr double kIdleDisk = 2 * kKiB;
constexpr double kNotableRise = 1.06;
// Of the sum of the hosts' weights.
constexpr double kBusyShare = 0.25;

double peak_of(const pb::Hand& hand) {
  return static_cast<double>(std::max(hand.peak(), hand.earlier_peak()));
}

bool has_peak(const pb::Hand& hand) { return peak_of(hand) > 0; }

}  // namespace

std::vector<double> weights_of(const pb::Assignment& assignment, std::span<const Traffic> traffic) {
  double peaks = 0;
  double disks = 0;
  for (int i = 0; i < assignment.hands_size(); ++i) {
    if (!has_peak(assignment.hands(i)) || traffic[i].disks == 0) continue;
    peaks += peak_of(assignment.hands(i));
    disks += traffic[i].disks;
  }
  const double usual = std::max(disks == 0 ? 0 : peaks / disks, kIdleDisk);
  std::vector<double> weights;
  weights.reserve(traffic.size());
  for (int i = 0; i < assignment.hands_size(); ++i) {
    weights.push_back(has_peak(assignment.hands(i)) ? peak_of(assignment.hands(i))
                                                    : usual * traffic[i].disks);
  }
  return weights;
}

// A host's first peak is taken while it or the cluster is busy. One taken at night would make a
// new host look as if it wrote nothing.
void note_peaks(pb::Assignment& assignment, std::span<const Traffic> traffic,
                int64_t unix_seconds) {
  const int64_t period = unix_seconds / kPeriodSeconds;
  if (period > assignment.period()) {
    assignment.set_period(period);
    for (pb::Hand& hand : *assignment.mutable_hands()) {
      hand.set_earlier_peak(hand.peak());
      hand.clear_peak();
    }
  }
  const std::vector<double> weights = weights_of(assignment, traffic);
  double rates = 0;
  double busy_from = 0;
  for (int i = 0; i < assignment.hands_size(); ++i) {
    rates += traffic[i].bytes_per_second;
    busy_from += std::max(kBusyShare * weights[i], kIdleDisk * traffic[i].disks);
  }
  for (int i = 0; i < assignment.hands_size(); ++i) {
    pb::Hand& hand = *assignment.mutable_hands(i);
    const double rate = std::max(traffic[i].bytes_per_second, kIdleDisk);
    const bool counts =
        has_peak(hand) || rates > busy_from || traffic[i].bytes_per_second > weights[i];
    if (traffic[i].disks > 0 && counts && rate > kNotableRise * static_cast<double>(hand.peak())) {
      hand.set_peak(static_cast<uint64_t>(rate));
    }
  }
}

}  // namespace millpond::manager
