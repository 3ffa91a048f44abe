#include "jobs/partners.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <cmath>
#include <ranges>

namespace plasmid::jobs {
namespace {

constexpr std::size_t kMostInLine = 64;
constexpr std::uint64_t kBytesInPace = 128 * kKiB;
constexpr int kLateAfterPaces = 4;
// Threads wake later than this often enough, on a machine that is merely busy.
constexpr Duration kLeastPatience = std::chrono::milliseconds(10);
// Hedges add one part in so many to the traffic, after a burst. A message counts as some bytes.
constexpr std::int64_t kTrafficOverHedges = 32;
constexpr std::int64_t kHedgesInBurst = 4;
constexpr std::uint64_t kLeastCost = 64 * kKiB;

std::int64_t cost_of(const Partners::Load& load) {
  return static_cast<std::int64_t>(std::max(load.bytes, kLeastCost));
}

Duration::rep paces_in(std::uint64_t bytes) {
  return static_cast<Duration::rep>(1 + (bytes / kBytesInPace));
}

}  // namespace

bool Partners::is_in_new_rack(const wire::RosterEntry& member,
                              std::span<const PeerId> counted) const {
  const Ring& ring = cluster_.roster.ring();
  boost::container::small_vector<wire::Rack, 4> used;
  if (!cluster_.context.draining) used.push_back(cluster_.context.settings.rack);
  for (const PeerId other : counted) {
    const wire::RosterEntry* entry = ring.find(cluster_.peers.address(other));
    if (entry != nullptr && std::ranges::count(used, entry->rack) == 0) used.push_back(entry->rack);
  }
  return ring.open_racks() <= used.size() || std::ranges::count(used, member.rack) == 0;
}

// The one whose turn it is, or else the one with the least to do. Members beyond the partners are
// asked only if no partner will do.
std::optional<Partners::Choice> Partners::choose(std::span<const Choice> asked,
                                                 std::span<const PeerId> counted) {
  const Ring& ring = cluster_.roster.ring();
  const Time now = cluster_.context.now;
  std::optional<std::tuple<bool, bool, bool, bool, std::uint64_t, std::size_t, PeerId>> best;
  const bool spares_scatterers = can_spare_scatterers();
  std::size_t seen = 0;
  ring.walk(cluster_.context.settings.self, turns_, [&](Ring::Place place) {
    const bool is_good = best && !std::get<0>(*best) && !std::get<1>(*best);
    if (++seen > kMostInLine || (is_good && seen > Ring::kPartners)) return true;
    const wire::RosterEntry& member = ring.members()[place];
    const PeerId node = cluster_.peers.id_of(member.address);
    if (!will_do(node, counted)) return false;
    const Partner& partner = partners_[node];
    const bool is_crowded = partner.crowded_until > now;
    const auto was_asked = [&](const Choice& earlier) {
      return earlier.to == node && (!is_crowded || earlier.keep == wire::Keep::kIfItFits);
    };
    if (partner.full_until > now || std::ranges::any_of(asked, was_asked)) return false;
    const bool has_turn = node == in_turn_ && bytes_in_turn_ < kBytesInTurn;
    const bool is_slow = lateness_.is_slow(node) ||
                         (lateness_.was_slow(node) && partner.open_bytes > 0) ||
                         (!has_turn && sits_out(member));
    const bool is_spared = spares_scatterers && cluster_.peers.is_scattering(node);
    const std::tuple rank{is_crowded,         is_slow, is_spared, !has_turn,
                          partner.open_bytes, seen,    node};
    if (!best || rank < *best) best = rank;
    return has_turn && !is_slow && !is_crowded && !is_spared;
  });
  if (!best) return std::nullopt;
  const auto [is_crowded, is_slow, is_spared, lacks_turn, open_bytes, place_in_line, node] = *best;
  if (lacks_turn && counted.empty()) {
    in_turn_ = node;
    bytes_in_turn_ = 0;
    turns_ += place_in_line;
  }
  return Choice{node, is_crowded ? wire::Keep::kIfItFits : wire::Keep::kIfRoomy};
}

// Readers spare a holder that is scattering, which they cannot do if both are. The other partners
// get at most twice their share.
bool Partners::can_spare_scatterers() const {
  if (!cluster_.peers.is_scattering(kSelf)) return false;
  const Ring& ring = cluster_.roster.ring();
  const std::span<const Ring::Place> all = ring.partners_of(cluster_.context.settings.self);
  const auto is_scattering = [&](Ring::Place place) {
    return cluster_.peers.is_scattering(cluster_.peers.id_of(ring.members()[place].address));
  };
  return 2 * std::ranges::count_if(all, is_scattering) <= std::ssize(all);
}

bool Partners::will_do(PeerId node, std::span<const PeerId> counted) const {
  const wire::RosterEntry* member = cluster_.roster.ring().find(cluster_.peers.address(node));
  return node != kSelf && member != nullptr && member->health == wire::Health::kUp &&
         member->is_unheard == 0 && !lateness_.is_late(node) &&
         std::ranges::count(counted, node) == 0 && is_in_new_rack(*member, counted);
}

// One with far less room than another partner misses most of its turns. The view has each member's
// room only to a factor of two.
bool Partners::sits_out(const wire::RosterEntry& member) const {
  const Ring& ring = cluster_.roster.ring();
  const auto room_of = [this](const wire::RosterEntry& entry) {
    const membership::Member* known = cluster_.roster.view().find(entry.address);
    return known != nullptr && entry.health == wire::Health::kUp ? known->room() : 0;
  };
  const std::span<const Ring::Place> all = ring.partners_of(cluster_.context.settings.self);
  std::uint64_t most = 0;
  for (const Ring::Place place : all) most = std::max(most, room_of(ring.members()[place]));
  const std::uint64_t every = most / 4 / std::max<std::uint64_t>(room_of(member), 1);
  return every > 1 && (turns_ / all.size()) % every != every - 1;
}

// The lower median, so that slow partners do not set it.
Duration Partners::usual_pace(bool of_large) const {
  boost::container::small_vector<Duration, Ring::kPartners> paces;
  for (const Partner& partner : std::views::values(partners_)) {
    const Duration pace = partner.paces.at(of_large ? 1 : 0);
    if (pace > Duration()) paces.push_back(pace);
  }
  if (paces.empty()) return cluster_.context.length_of(1) / (2 * kLateAfterPaces);
  const auto median = paces.begin() + ((std::ssize(paces) - 1) / 2);
  std::ranges::nth_element(paces, median);
  return *median;
}

Partners::Load Partners::begin(const Choice& choice, std::uint64_t bytes) {
  const PeerId to = choice.to;
  const Load load{choice, bytes, partners_[to].open_bytes += bytes,
                  cluster_.tools.transfer.sender().delivered_to(to), cluster_.context.now};
  open_bytes_ += bytes;
  if (to == in_turn_) bytes_in_turn_ += bytes;
  extra_bytes_ = std::max<std::int64_t>(0, extra_bytes_ - (cost_of(load) / kTrafficOverHedges));
  return load;
}

double Partners::part_delivered(const Load& load) const {
  const std::uint64_t all = cluster_.tools.transfer.sender().delivered_to(load.to);
  const std::uint64_t since =
      std::min(all - std::min(all, load.delivered_before), load.with_earlier);
  return static_cast<double>(since) / static_cast<double>(load.with_earlier + 1);
}

// All open loads may share this node's own link, and a round trip says nothing of its rate. But
// once that link serves one partner alone, a large load has to show progress.
Time Partners::late_at(const Load& load) const {
  if (cluster_.context.now < load.began + kLeastPatience) return load.began + kLeastPatience;
  const Duration::rep paces = paces_in(std::max(load.with_earlier, open_bytes_));
  const auto has_pace = [](const auto& entry) { return entry.second.paces[1] > Duration(); };
  const bool is_last = paces > 1 && partners_.at(load.to).open_bytes == open_bytes_ &&
                       std::ranges::any_of(partners_, has_pace);
  const double times =
      is_last ? std::lerp(0.5, kLateAfterPaces, part_delivered(load)) : kLateAfterPaces;
  return load.began + std::chrono::duration_cast<Duration>(times * (paces * usual_pace(paces > 1)));
}

void Partners::on_needless(const Load& load) {
  partners_[load.to].open_bytes -= load.bytes;
  open_bytes_ -= load.bytes;
}

// It rises faster than it falls, so that a burst of load is not taken for a slow partner.
void Partners::on_stored(const Load& load) {
  on_needless(load);
  const Duration::rep paces = paces_in(load.with_earlier);
  Duration& pace = partners_[load.to].paces.at(paces > 1 ? 1 : 0);
  const Duration took = std::max((cluster_.context.now - load.began) / paces, Duration(1));
  pace = pace == Duration() ? took : pace + ((took - pace) / (took > pace ? 2 : 8));
}

// A quota is one job's, and a lost source is no fault of the partner's.
void Partners::on_refused(const Load& load, const Failure& why) {
  on_needless(load);
  const Context& context = cluster_.context;
  const bool is_full = why.cause == Cause::kFull || why.cause == Cause::kCrowded;
  if (why.cause == Cause::kCrowded && load.keep == wire::Keep::kIfRoomy) {
    partners_[load.to].crowded_until = context.now + context.length_of(kBriefly);
  } else if (is_full || why.code == ErrorCode::kNodeUnreachable) {
    partners_[load.to].full_until = context.now + context.length_of(1);
  }
}

void Partners::on_overtaken(const Load& load) {
  on_needless(load);
  lateness_.on_overtaken(load.to, cluster_.context.now - load.began);
}

bool Partners::take_evidence() {
  if (unproved_since_ == kNever || !cluster_.roster.own_link().has_worked_since(unproved_since_))
    return false;
  unproved_since_ = kNever;
  return true;
}

// What waits for a partner that has been found slow may always go elsewhere. It is given little.
bool Partners::may_hedge(const Load& load) {
  const Time halfway = load.began + ((late_at(load) - load.began) / 2);
  if (!cluster_.roster.own_link().may_blame(halfway)) {
    unproved_since_ = std::min(unproved_since_, halfway);
    return false;
  }
  if (load.to == in_turn_) bytes_in_turn_ = kBytesInTurn;
  if (extra_bytes_ >= kHedgesInBurst * cost_of(load) && !lateness_.was_slow(load.to)) return false;
  extra_bytes_ += cost_of(load);
  return true;
}

}  // namespace plasmid::jobs
