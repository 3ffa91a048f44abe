#include "transfer/swarm/neighbours.h"

#include <bit>

#include "transfer/swarm/seats.h"

namespace plasmid {
namespace {

// With fewer than this, a node takes anyone.
constexpr std::size_t kFewest = 4;
// A whole swarm that asked more often could keep a slow source from sending anything else.
constexpr Ticks kSlowAskedEvery = 16 * kSuspectAfter;

bool contains(const std::vector<PeerId>& peers, PeerId peer) {
  return std::ranges::find(peers, peer) != peers.end();
}

bool belongs(const std::vector<PeerId>& nearest, PeerId peer) {
  return nearest.size() < kFewest || contains(nearest, peer);
}

}  // namespace

Neighbours::Neighbours(Context& context, Peers& peers, Sources& sources, const Ref& ref)
    : context_(context),
      peers_(peers),
      sources_(sources),
      id_(ref.id),
      home_(peers.id_of(ref.home)),
      phase_(context.random.below(kSlowAskedEvery)) {}

bool Neighbours::is_member(const Source& source) const {
  return source.peer() != home_ && source.state != Source::State::kTurnedAway;
}

// Silent holders that a search waits for take no neighbour's place.
bool Neighbours::has_room() const {
  const auto counts = [this](const Source& source) {
    return source.state != Source::State::kAsked || !peers_.is_suspect(source.peer());
  };
  return std::cmp_less(std::ranges::count_if(sources_, counts), Seats::kAtRelay);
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
  std::erase_if(chosen, [&](PeerId peer) { return !belongs(nearest, peer); });
  return chosen;
}

bool Neighbours::would_choose(PeerId peer) const {
  Rings known = rings();
  known.add(peer);
  return belongs(known.around(kSelf), peer);
}

void Neighbours::on_leaving(const Source& source) {
  if (!contains(passed_over_, source.peer())) passed_over_.push_back(source.peer());
  has_gap_ = has_gap_ || !source.displaced;
}

// Only one that has given this node a seat displaces another. A whole copy is always worth keeping.
void Neighbours::review() {
  Rings seated(peers_);
  for (const Source& source : sources_) {
    if (is_member(source) && source.state == Source::State::kReady) seated.add(source.peer());
  }
  const std::vector<PeerId> nearest = seated.around(kSelf);
  for (Source& source : sources_) {
    if (source.state != Source::State::kReady || source.is_whole()) continue;
    source.displaced = source.displaced || !belongs(nearest, source.peer());
  }
}

Source* Neighbours::find_displaced() {
  if (!std::exchange(reviewed_, true)) review();
  const auto found = std::ranges::find_if(sources_, [](const Source& source) {
    return source.displaced && source.granted_count() == 0;
  });
  return found == sources_.end() ? nullptr : &*found;
}

void Neighbours::fill_gap() {
  if (std::exchange(has_gap_, false)) recruit(true);
}

// When the source is slow the whole swarm starves, and answering it makes the source slower still.
// So only one that is short of neighbours is in a hurry.
void Neighbours::tick(Ticks starved_for) {
  fill_gap();
  if (starved_for < kBriefly) return;
  const bool is_lonely = feeders() < kFewest && std::has_single_bit(starved_for);
  const Ticks turn = starved_for + phase_;
  if (is_lonely || turn % kSuspectAfter == 0) recruit(turn % kSlowAskedEvery != 0);
}

// Those that everyone goes to first know the whole swarm, and may have a seat by now. Failing
// those, any neighbour.
void Neighbours::recruit(bool spare_the_slow) {
  bool asked = false;
  for (Source& source : sources_) {
    if (source.state == Source::State::kAsked || is_member(source)) continue;
    if (spare_the_slow && peers_.link_to(source.peer()).is_slow()) continue;
    ask_again(source);
    asked = true;
  }
  if (asked || sources_.empty()) return;
  const auto index = static_cast<std::ptrdiff_t>(context_.random.below(sources_.size()));
  Source& any = *std::next(sources_.begin(), index);
  if (any.state == Source::State::kReady) ask_again(any);
}

// One question at a time, or a whole swarm's would bury a source whose link is slow.
void Neighbours::ask_again(Source& source) {
  if (source.owes_answer()) return;
  source.asked_at = context_.now;
  peers_.send(source.peer(), wire::Watch{id_});
}

}  // namespace plasmid
