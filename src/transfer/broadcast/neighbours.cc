// The part of a Swarm that chooses whom to trade with. Once a swarm has formed, a node's sources
// are the nodes next to it on the Rings.
//
// A newcomer is introduced to the nodes that are then its neighbours, and takes its place between
// them. Those nodes let each other go, even if they have far more blocks than the newcomer, because
// an even graph is worth more.
#include <algorithm>
#include <bit>

#include "transfer/broadcast/swarm.h"

namespace plasmid {
namespace {

// With fewer neighbours than this, a node takes anyone.
constexpr std::size_t kFewest = 4;
// A whole swarm that asked more often could keep a slow holder from sending anything else.
constexpr Ticks kRecruitEvery = kTicksPerTimeout;
// A holder whose link is backed up is left alone for this many of those rounds.
constexpr Ticks kPatientRounds = 6;

bool contains(const std::vector<PeerId>& peers, PeerId peer) {
  return std::ranges::find(peers, peer) != peers.end();
}

bool belongs(const std::vector<PeerId>& nearest, PeerId peer) {
  return nearest.size() < kFewest || contains(nearest, peer);
}

}  // namespace

Swarm::Source* Swarm::find_source(PeerId peer) {
  const auto found = std::ranges::find(sources_, peer, &Source::peer);
  return found == sources_.end() ? nullptr : &*found;
}

bool Swarm::has_awaited(PeerId peer, Time since) const {
  const auto source = std::ranges::find(sources_, peer, &Source::peer);
  return source != sources_.end() && source->state == Source::State::kAsked &&
         source->asked_at <= since;
}

void Swarm::ask_holder() {
  std::erase(barred_, holder_);  // Its fetch decides whether to go on with it.
  Source* source = find_source(holder_);
  // A whole swarm comes back at once after its holder was away, and most have their neighbours.
  const bool is_lonely = std::cmp_less(sources_.size(), kFewest);
  if (source == nullptr) return subscribe(holder_, is_lonely);
  source->is_displaced = false;
  if (source->state == Source::State::kServing) return tools_.receiver.queue(*source);
  ask_again(*source, is_lonely);
}

// Many relays hold some of the swarm's objects, so the peer is subscribed to only if the swarm
// needs a new holder, and has room or is starving.
void Swarm::consider(PeerId peer) {
  if (const Source* source = find_source(peer)) return promote_if_needed(*source);
  if (!has_healthy_holder() && (has_room() || !is_fed())) subscribe(peer);
}

bool Swarm::has_healthy_holder() {
  const Source* source = find_source(holder_);
  return source != nullptr && source->is_whole() && !tools_.detector.is_suspect(holder_) &&
         !tools_.receiver.is_stalled(holder_);
}

void Swarm::promote_if_needed(const Source& source) {
  if (is_shared() && source.is_whole() && !has_healthy_holder()) holder_ = source.peer();
}

void Swarm::subscribe(PeerId peer, bool wants_neighbours) {
  if (peer == kSelf || find_source(peer) != nullptr || contains(barred_, peer)) return;
  Source& source = sources_.emplace_back(*this, peer);
  find_or_make(tools_.sources, peer).push_back(source);
  ask_again(source, wants_neighbours);
}

// At most one Subscribe is open for each source, or a whole swarm's would flood a slow link.
void Swarm::ask_again(Source& source, bool wants_neighbours) {
  if (source.asked_at != kNever) return;
  source.asked_at = tools_.context.now;
  subscription_.wants_neighbours = wants_neighbours ? 1 : 0;
  tools_.peers.send(source.peer(), subscription_);
}

void Swarm::remove_source(Source& source) {
  tools_.peers.send(source.peer(), wire::Unsubscribe{key()});
  forget_source(source);
}

void Swarm::forget_source(Source& source) {
  if (!contains(passed_over_, source.peer())) passed_over_.push_back(source.peer());
  has_gap_ = has_gap_ || !source.is_displaced;
  if (source.state != Source::State::kAsked && source.holds != wire::Holds::kWhole) {
    picker_.forget_copies(source.has);
  }
  for (const Granted& grant : source.granted()) picker_.release(grant.unit);
  sources_.remove_if([&](const Source& other) { return &other == &source; });
  wake_sources();
}

// A neighbour is tried once more, or a reset of many links would leave the rings in pieces.
void Swarm::on_reset(Tools& tools, PeerId peer) {
  List<Source> sources;
  if (List<Source>* at_peer = find_stable(tools.sources, peer)) sources.swap(*at_peer);
  while (!sources.empty()) {
    Source& source = take_front(sources);
    Swarm& swarm = source.swarm;
    const bool was_neighbour = source.feeds() && peer != swarm.holder_;
    swarm.forget_source(source);
    if (was_neighbour && !swarm.is_over()) swarm.subscribe(peer, false);
  }
}

// Everyone goes to the holder first, so it has no place on the rings.
bool Swarm::is_on_rings(const Source& source) const {
  return source.peer() != holder_ && source.state != Source::State::kTurnedAway &&
         !tools_.detector.is_suspect(source.peer());
}

bool Swarm::has_room() const {
  const auto counts = [this](const Source& source) { return is_on_rings(source); };
  return std::cmp_less(std::ranges::count_if(sources_, counts), Uploads::kSlotsAtRelay);
}

Rings Swarm::rings() const {
  Rings rings(tools_.peers);
  for (const Source& source : sources_) {
    if (is_on_rings(source)) rings.add(source.peer());
  }
  return rings;
}

// A node that is starving takes anyone.
void Swarm::on_introduced(std::span<const wire::Introduction> others) {
  if (others.empty()) return;
  const bool is_starving = starved_for() >= kBriefly;
  if (is_starving) passed_over_.clear();
  Rings known = rings();
  std::vector<PeerId> strangers;
  for (const auto& [address, rack] : others) {
    const PeerId peer = tools_.peers.id_of(address);
    if (peer == kSelf || find_source(peer) != nullptr || contains(passed_over_, peer)) continue;
    tools_.peers.set_rack(peer, rack);
    known.add(peer);
    strangers.push_back(peer);
  }
  const std::vector<PeerId> nearest = known.around(kSelf);
  for (const PeerId peer : strangers) {
    if ((is_starving || belongs(nearest, peer)) && has_room()) subscribe(peer);
  }
}

void Swarm::on_subscribed_by(PeerId peer) {
  if (sources_.empty() || is_over() || find_source(peer) != nullptr || !has_room()) return;
  Rings known = rings();
  known.add(peer);
  if (belongs(known.around(kSelf), peer)) subscribe(peer);
}

// A lone reader's own link is its limit. Whoever has no slot at the holder stays away too, or a
// whole swarm would dial one more node.
void Swarm::turn_to_second() {
  if (second_ == kSelf || sources_.size() < 2) return;
  const Source* holder = find_source(holder_);
  if (holder == nullptr || !holder->feeds()) return;
  const PeerId second = std::exchange(second_, kSelf);
  if (has_room() && !tools_.detector.is_suspect(second)) subscribe(second, false);
}

// Only a source that serves this node displaces another. A whole copy is always worth keeping.
void Swarm::drop_displaced() {
  if (!std::exchange(are_rings_reviewed_, true) && sources_.size() > kFewest) {
    Rings serving(tools_.peers);
    for (const Source& source : sources_) {
      if (is_on_rings(source) && source.state == Source::State::kServing)
        serving.add(source.peer());
    }
    const std::vector<PeerId> nearest = serving.around(kSelf);
    for (Source& source : sources_) {
      if (source.state != Source::State::kServing || source.is_whole()) continue;
      source.is_displaced = source.is_displaced || !belongs(nearest, source.peer());
    }
  }
  for (auto next = sources_.begin(); next != sources_.end();) {
    Source& source = *next++;
    if (source.is_displaced && source.granted_count() == 0) remove_source(source);
  }
}

// When the holder is slow the whole swarm starves, and answering it makes the holder slower still.
// So a starving node recruits once in a timeout. Only one that is short of neighbours starts
// sooner, with exponential backoff.
void Swarm::tick() {
  for (auto next = sources_.begin(); next != sources_.end();) {
    Source& source = *next++;
    if (source.peer() == holder_) continue;
    const Ticks overdue = tools_.detector.overdue(source.peer());
    has_gap_ = has_gap_ || overdue == kBriefly;
    if (overdue >= Detector::kPatience) remove_source(source);
  }
  const Ticks starved = starved_for();
  const bool is_lonely = std::cmp_less(std::ranges::count_if(sources_, &Source::feeds), kFewest);
  const bool is_its_turn =
      (is_lonely && std::has_single_bit(starved)) || (starved + phase_) % kRecruitEvery == 0;
  if (std::exchange(has_gap_, false) || (starved >= kBriefly && is_its_turn)) recruit();
}

// Asks for more neighbours. The holder, and the sources that turned this node away, are asked
// first: they know the most members, and may have a slot by now. Otherwise a random neighbour is
// asked.
void Swarm::recruit() {
  std::vector<Source*> neighbours;
  const bool is_desperate = starved_for() >= kRecruitEvery * kPatientRounds;
  bool has_asked = false;
  for (Source& source : sources_) {
    const Detector& detector = tools_.detector;
    const bool is_slow =
        detector.is_backed_up(source.peer()) || detector.is_silent_with_an_owner(source.peer());
    const bool is_spared = detector.is_suspect(source.peer()) || (is_slow && !is_desperate);
    if (source.state == Source::State::kAsked || is_spared) continue;
    if (is_on_rings(source)) {
      neighbours.push_back(&source);
    } else {
      ask_again(source);
      has_asked = true;
    }
  }
  if (has_asked || neighbours.empty()) return;
  ask_again(*neighbours[tools_.context.random.below(neighbours.size())]);
}

}  // namespace plasmid
