#include "tools/restore/judge.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <map>

namespace millpond::restore {
namespace {

using bucket::Fate;

uint64_t writer_of(const pb::RestorePoint& point) { return point.position().site(); }

uint32_t generation_of(const pb::RestorePoint& point) {
  return meta::takeover_by(writer_of(point), point.ancestry()).generation;
}

// Null if that site has none.
const pb::RestorePoint* last_point_at(uint64_t site, const Points& points) {
  const pb::RestorePoint* last = nullptr;
  for (const pb::RestorePoint& point : points) {
    if (writer_of(point) == site && (last == nullptr || covers(point, *last))) last = &point;
  }
  return last;
}

// For one use.
class Judge {
 public:
  Judge(const Points& points, const bucket::Notices::OfDisk& notices)
      : all_(points), notices_(notices) {
    std::ranges::remove_copy_if(points, std::back_inserter(history_), is_removed_image);
  }

  Verdict decide(uint64_t chosen) {
    gather_claims();
    if (claims_.empty()) return verdict_;
    seat(highest_claimant());
    find_rivals();
    const Claim& claim = claims_.at(verdict_.holder);
    if (claim.fate != Fate::kGivenUp && !is_tied_) verdict_.generation = claim.generation;
    const bool is_open = !verdict_.rivals.empty() || (!verdict_.head && !verdict_.is_removed());
    if (is_open && chosen != 0) settle(chosen);
    return verdict_;
  }

 private:
  // A site's word that it made the disk, or took it over.
  struct Claim {
    uint32_t generation = 0;
    Fate fate = Fate::kHeld;
  };

  const bucket::Notice* notice_at(uint64_t site) const {
    const auto found = notices_.find(site);
    return found == notices_.end() ? nullptr : &found->second;
  }

  bool is_withdrawn(const pb::RestorePoint& point) const {
    const bucket::Notice* notice = notice_at(writer_of(point));
    // A site that holds that generation again has recovered its metadata from before.
    return point.took_over() && generation_of(point) != 0 && notice != nullptr &&
           !notice->took_over && is_left_behind(point);
  }

  // Otherwise it may be a copy's, which 0.9.0 backed up too.
  bool is_holders(const pb::RestorePoint& point) const {
    return generation_of(point) == 0 || (point.took_over() && !is_withdrawn(point));
  }

  // Whether its site no longer has the disk that it was taken of.
  bool is_left_behind(const pb::RestorePoint& point) const {
    const bucket::Notice* notice = notice_at(writer_of(point));
    if (notice == nullptr || notice->generation < generation_of(point)) return false;
    return notice->fate != Fate::kHeld || notice->generation > generation_of(point);
  }

  void add_claim(uint64_t site, Claim claim) {
    Claim& last = claims_.try_emplace(site, claim).first->second;
    if (claim.generation > last.generation) last = claim;
    verdict_.next_generation = std::max(verdict_.next_generation, claim.generation + 1);
  }

  void gather_claims() {
    for (const auto& [site, notice] : notices_) {
      if (notice.took_over || notice.generation == 0) {
        add_claim(site, {notice.generation, notice.fate});
      }
    }
    for (const pb::RestorePoint& point : history_) {
      const uint32_t generation = generation_of(point);
      verdict_.next_generation = std::max(verdict_.next_generation, generation + 1);
      if (!is_holders(point)) continue;
      add_claim(writer_of(point),
                {generation, is_left_behind(point) ? Fate::kGivenUp : Fate::kHeld});
    }
    guess_claims();
    if (claims_.empty() && !all_.empty()) add_claim(writer_of(all_.front()), {});
  }

  // 0.9.0 forgot a takeover when it gave the disk up, and needed none for a backup.
  void guess_claims() {
    const bool has_none = claims_.empty();
    uint32_t least = 0;
    if (!has_none) {
      const uint64_t site = highest_claimant();
      const bucket::Notice* notice = notice_at(site);
      if (claims_.at(site).fate != Fate::kGivenUp || notice == nullptr || notice->took_over) return;
      least = claims_.at(site).generation + 1;
    }
    for (const pb::RestorePoint& point : history_) {
      const bucket::Notice* notice = notice_at(writer_of(point));
      const Fate fate = notice != nullptr ? notice->fate : Fate::kHeld;
      const bool was_given_up = fate == Fate::kGivenUp && !point.took_over();
      if (generation_of(point) < least || !(has_none || was_given_up)) continue;
      add_claim(writer_of(point), {generation_of(point), fate});
      is_guessed_ = true;
    }
  }

  uint64_t highest_claimant() const {
    const auto rank = [this](const auto& each) {
      const auto& [site, claim] = each;
      return std::tuple(claim.generation, claim.fate == Fate::kHeld, claim.fate == Fate::kRemoved,
                        has_written(site, claim.generation));
    };
    return std::ranges::max_element(claims_, {}, rank)->first;
  }

  bool has_written(uint64_t site, uint32_t generation) const {
    return std::ranges::any_of(history_, [&](const pb::RestorePoint& point) {
      return writer_of(point) == site && generation_of(point) == generation;
    });
  }

  // 0.9.0's notices give only its number, which several sites may have used.
  const pb::RestorePoint* point_taken(const bucket::Notice& notice) const {
    const pb::RestorePoint* taken = nullptr;
    for (const pb::RestorePoint& point : history_) {
      // 0.9.0 does not see that a generation has been raised, and may come out level with it.
      const bool is_before = generation_of(point) + 1 == notice.generation ||
                             (point.took_over() && generation_of(point) == notice.generation);
      const bool is_it = notice.taken != 0
                             ? point.name().identity() == notice.taken
                             : point.position().number() == notice.taken_at && is_before;
      if (is_it && (taken == nullptr || is_holders(point))) taken = &point;
    }
    return taken;
  }

  const pb::RestorePoint* head_at(uint64_t site) const {
    if (history_.empty() && !all_.empty()) {
      return &*std::ranges::max_element(all_, {}, &pb::RestorePoint::named_revision);
    }
    const auto claim = claims_.find(site);
    const bucket::Notice* notice = notice_at(site);
    const bool has_only_taken = claim != claims_.end() && notice != nullptr &&
                                claim->second.generation != 0 &&
                                !has_written(site, claim->second.generation);
    return has_only_taken ? point_taken(*notice) : last_point_at(site, history_);
  }

  void seat(uint64_t site) {
    verdict_.holder = site;
    const bucket::Notice* notice = notice_at(site);
    verdict_.fate = notice != nullptr ? notice->fate : Fate::kHeld;
    if (const auto claim = claims_.find(site); claim != claims_.end()) {
      verdict_.fate = claim->second.fate;
    }
    verdict_.head.reset();
    if (const pb::RestorePoint* head = head_at(site)) verdict_.head = *head;
  }

  // Whether another site has held the disk in that point's generation.
  bool was_tied(const pb::RestorePoint& point) const {
    const auto is_level = [&](uint64_t site, uint32_t generation) {
      return site != writer_of(point) && generation == generation_of(point);
    };
    const auto has_level_place = [&](const pb::RestorePoint& other) {
      return is_holders(other) && std::ranges::any_of(ancestry_after(other), [&](const auto& each) {
               return is_level(each.site(), each.generation());
             });
    };
    return std::ranges::any_of(history_, has_level_place) ||
           std::ranges::any_of(claims_, [&](const auto& each) {
             return is_level(each.first, each.second.generation);
           });
  }

  // 0.9.0 and `promote --as-is` see only the takeovers that their standby's point comes of. So a
  // site may have succeeded the holder with a lower generation: if the holder has left no point, or
  // if that site has missed another's takeover.
  bool may_be_successors(const pb::RestorePoint& point) const {
    const bool is_kept = notice_at(writer_of(point))->fate != Fate::kRemoved;
    if (is_kept && was_tied(point)) return true;
    const uint32_t generation = claims_.at(verdict_.holder).generation;
    const bool is_unseen = is_kept && !has_written(verdict_.holder, generation);
    return verdict_.head && (is_unseen || covers(point, *verdict_.head)) &&
           (verdict_.fate == Fate::kGivenUp || !point.took_over() ||
            writer_of(point) != writer_of(*verdict_.head));
  }

  void find_rivals() {
    const uint64_t holder = verdict_.holder;
    const uint32_t generation = claims_.at(holder).generation;
    for (const auto& [site, claim] : claims_) {
      if (site == holder || claim.generation != generation) continue;
      is_tied_ = true;
      if (claim.fate == Fate::kHeld) verdict_.rivals.insert(site);
    }
    const bucket::Notice* said = notice_at(holder);
    for (const pb::RestorePoint& point : history_) {
      const bool is_earlier = generation_of(point) < generation;
      const bool is_covered = verdict_.head ? covers(*verdict_.head, point)
                                            : is_earlier && said != nullptr &&
                                                  point.position().number() <= said->taken_at;
      const bool is_own = writer_of(point) == holder && generation_of(point) <= generation;
      if (is_covered || is_own) continue;
      const bool has_yielded = is_withdrawn(point) || (is_earlier && is_left_behind(point) &&
                                                       !is_guessed_ && !may_be_successors(point));
      if (!has_yielded) verdict_.rivals.insert(writer_of(point));
    }
  }

  void settle(uint64_t chosen) {
    const pb::RestorePoint* last = last_point_at(chosen, history_);
    const bool has_verdict = verdict_.head || verdict_.fate == Fate::kRemoved;
    const auto has_claim = [this](uint64_t site) { return claims_.contains(site); };
    const bool is_rival = verdict_.rivals.contains(chosen);
    // Its history has gone on at the holder, and only copies dispute that.
    const bool has_handed_on = last != nullptr && verdict_.head && covers(*verdict_.head, *last) &&
                               std::ranges::none_of(verdict_.rivals, has_claim);
    if (!is_rival && ((chosen == verdict_.holder && has_verdict) || has_handed_on)) {
      return verdict_.rivals.clear();
    }
    if (!is_rival && (verdict_.head || last == nullptr)) return;
    seat(chosen);
    if (last != nullptr && (!verdict_.head || covers(*last, *verdict_.head))) verdict_.head = *last;
    verdict_.generation.reset();
    verdict_.rivals.clear();
  }

  const Points& all_;
  const bucket::Notices::OfDisk& notices_;
  Points history_;
  std::map<uint64_t, Claim> claims_;  // by site
  bool is_guessed_ = false;
  bool is_tied_ = false;
  Verdict verdict_;
};

}  // namespace

bool covers(const pb::RestorePoint& point, const pb::RestorePoint& other) {
  return writer_of(point) == writer_of(other) ? !meta::is_before(point.position(), other.position())
                                              : meta::reaches(point.ancestry(), other.position());
}

meta::Ancestry ancestry_after(const pb::RestorePoint& point) {
  meta::Ancestry ancestry = point.ancestry();
  pb::SitePosition position = point.position();
  position.set_generation(generation_of(point));
  meta::advance(ancestry, position);
  return ancestry;
}

bool is_removed_image(const pb::RestorePoint& point) {
  return point.position().number() == 0 && point.position().created() == 0;
}

Verdict judge(const Points& points, const bucket::Notices::OfDisk& notices, uint64_t chosen) {
  return Judge(points, notices).decide(chosen);
}

Result<pb::RestorePoint> newest_by(const Verdict& verdict, const Points& points) {
  if (verdict.head && verdict.rivals.empty()) return *verdict.head;
  const std::string& disk = (verdict.head ? *verdict.head : points.back()).name().disk();
  std::set<uint64_t> others = verdict.rivals;
  if (!verdict.head) std::ranges::transform(points, std::inserter(others, others.end()), writer_of);
  std::vector<std::string> ends;
  for (const uint64_t site : others) {
    const pb::RestorePoint* last = last_point_at(site, points);
    ends.push_back(
        fmt::format("{} at site {:016x}", last != nullptr ? last->snapshot() : "a takeover", site));
  }
  const auto refusal = [&](const std::string& why) {
    return std::unexpected(Error(Code::kInvalid, "disk {} {} {}. Choose one with --site", disk, why,
                                 fmt::join(ends, " and ")));
  };
  if (verdict.fate == Fate::kRemoved) {
    return refusal(fmt::format("was removed at site {:016x}, which held it, and has the point",
                               verdict.holder));
  }
  if (!verdict.head) {
    return refusal(fmt::format(
        "is held by site {:016x}, whose last point the bucket lacks. Other histories end with",
        verdict.holder));
  }
  return refusal(
      fmt::format("was written at more than one site, and its histories end with {} at site "
                  "{:016x} and",
                  verdict.head->snapshot(), verdict.holder));
}

Demotion demotion_at(uint64_t site, const std::set<uint64_t>& snapshots, const Points& points,
                     bucket::Notices::OfDisk notices, uint64_t chosen) {
  Verdict verdict = judge(points, notices, chosen);
  Demotion demotion{.generation = verdict.next_generation};
  if (const auto own = notices.find(site); own != notices.end() && own->second.took_over) {
    const bool has_written = verdict.head && writer_of(*verdict.head) == site;
    const bool was_holder = judge(points, notices).holder == site;
    own->second.fate = Fate::kGivenUp;
    own->second.took_over = false;
    Verdict without = judge(points, notices, chosen);
    demotion.withdraws = was_holder && without.holder != site && without.fate == Fate::kHeld &&
                         without.head && !is_removed_image(*without.head) &&
                         without.rivals.empty() && (!has_written || chosen == without.holder);
    if (demotion.withdraws) verdict = std::move(without);
  }
  if (!verdict.head || !verdict.rivals.empty()) return demotion;
  const meta::Ancestry line = ancestry_after(*verdict.head);
  const pb::RestorePoint* sent = nullptr;
  for (const pb::RestorePoint& point : points) {
    // The numbers that an ancestry reaches may be of a history that this site has left behind.
    const auto is_its_place = [&](const pb::SitePosition& each) {
      return each.site() == site && each.number() == point.position().number();
    };
    if (!snapshots.contains(point.name().identity()) || !covers(*verdict.head, point) ||
        (writer_of(point) == site && std::ranges::none_of(line, is_its_place))) {
      continue;
    }
    if (sent == nullptr || covers(point, *sent)) sent = &point;
  }
  if (sent != nullptr) demotion.sent = sent->name().identity();
  return demotion;
}

}  // namespace millpond::restore
