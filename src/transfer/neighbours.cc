#include "transfer/neighbours.h"

#include "base/layout.h"
#include "transfer/seats.h"

namespace plasmid {
namespace {

// With fewer than this, a node takes anyone.
constexpr std::ptrdiff_t kFewest = 4;
// A lead of this part of the object is more than a swarm that started together spreads out by.
constexpr std::uint32_t kFarFraction = 4;

bool contains(const std::vector<PeerId>& peers, PeerId peer) {
  return std::ranges::find(peers, peer) != peers.end();
}

}  // namespace

Neighbours::Neighbours(Peers& peers, Random& random, Sources& sources, const Ref& ref,
                       const std::uint32_t& landed)
    : peers_(peers),
      random_(random),
      sources_(sources),
      id_(ref.id),
      home_(peers.id_of(ref.home)),
      landed_(landed),
      lead_(Layout(ref.size).all_blocks() / kFarFraction) {}

bool Neighbours::is_member(const Source& source) const {
  return source.peer() != home_ && source.state != Source::State::kTurnedAway;
}

bool Neighbours::are_too_few() const {
  return std::ranges::count_if(sources_, [&](const Source& s) { return is_member(s); }) < kFewest;
}

bool Neighbours::has_room() const { return sources_.size() < Seats::kAtRelay; }

std::size_t Neighbours::feeders() const {
  return std::ranges::count_if(sources_, [&](const Source& source) {
    return source.state == Source::State::kReady && !source.displaced &&
           (source.is_whole() || !is_far_behind(source));
  });
}

Rings Neighbours::rings() const {
  Rings rings(peers_);
  for (const Source& source : sources_) {
    if (is_member(source)) rings.add(source.peer());
  }
  return rings;
}

std::vector<PeerId> Neighbours::choose(std::span<const Address> others, bool starving) {
  if (starving) passed_over_.clear();
  Rings known = rings();
  std::vector<PeerId> chosen;
  for (const Address& other : others) {
    const PeerId peer = peers_.id_of(other);
    if (find_source(sources_, peer) != nullptr || contains(passed_over_, peer)) continue;
    known.add(peer);
    chosen.push_back(peer);
  }
  if (chosen.empty() || starving) return chosen;
  const std::vector<PeerId> nearest = known.around(kSelf);
  if (std::ssize(nearest) < kFewest) return chosen;
  std::erase_if(chosen, [&](PeerId peer) { return !contains(nearest, peer); });
  return chosen;
}

bool Neighbours::would_choose(PeerId peer) const {
  Rings known = rings();
  known.add(peer);
  return are_too_few() || contains(known.around(kSelf), peer);
}

void Neighbours::on_leaving(const Source& source) {
  if (!contains(passed_over_, source.peer())) passed_over_.push_back(source.peer());
  if (source.displaced) return;
  has_gap_ = true;
  reviewed_ = false;
}

void Neighbours::review() {
  Rings all(peers_);
  Rings level(peers_);
  for (const Source& source : sources_) {
    if (!is_member(source) || source.state != Source::State::kReady) continue;
    all.add(source.peer());
    if (!is_far_behind(source)) level.add(source.peer());
  }
  const std::vector<PeerId> nearest = all.around(kSelf);
  const std::vector<PeerId> nearest_level = level.around(kSelf);
  for (Source& source : sources_) {
    const bool is_relay = source.state == Source::State::kReady && !source.is_whole();
    source.displaced =
        source.displaced ||
        (is_relay && !is_far_ahead(source) && std::ssize(nearest) >= kFewest &&
         !contains(nearest, source.peer()) && !contains(nearest_level, source.peer()));
  }
}

Source* Neighbours::find_displaced() {
  if (!std::exchange(reviewed_, true)) review();
  const auto found = std::ranges::find_if(sources_, [](const Source& source) {
    return source.displaced && source.granted_count() == 0;
  });
  return found == sources_.end() ? nullptr : &*found;
}

// Those that everyone goes to first know the whole swarm, and may have a seat by now. Failing
// those, any neighbour.
void Neighbours::recruit(bool starving) {
  if (!std::exchange(has_gap_, false) && !starving) return;
  bool asked = false;
  for (Source& source : sources_) {
    if (source.state == Source::State::kAsked || is_member(source)) continue;
    ask_again(source);
    asked = true;
  }
  if (asked || sources_.empty()) return;
  const auto index = static_cast<std::ptrdiff_t>(random_.below(sources_.size()));
  Source& any = *std::next(sources_.begin(), index);
  if (any.state == Source::State::kReady) ask_again(any);
}

// One question at a time, or a whole swarm's would bury a source whose link is slow.
void Neighbours::ask_again(Source& source) {
  if (!std::exchange(source.asked_again, true)) peers_.send(source.peer(), wire::Watch{id_});
}

}  // namespace plasmid
