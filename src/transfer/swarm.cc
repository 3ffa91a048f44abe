#include "transfer/swarm.h"

#include <bit>

namespace plasmid {
namespace {

// A node looks for this many, and accepts more who come to it.
constexpr std::ptrdiff_t kNeighbours = 8;

bool is_ready(const Source& source) { return source.state == Source::State::kReady; }

}  // namespace

Swarm::Swarm(const Tools& tools, Copy& copy, Sources& sources, Lane lane)
    : tools_(tools),
      copy_(copy),
      sources_(sources),
      lane_(lane),
      layout_(copy.layout()),
      picker_(layout_.all_blocks()),
      last_block_(tools.context.ticks) {
  copy.landed = std::make_unique<Bitmap>(layout_.all_blocks());
}

// Sources share the window evenly, or it would collect at the slowest. A seeder gets more, since
// the whole swarm waits for what it sends.
std::uint64_t Swarm::share_of(const Source& source) const {
  const std::uint64_t window = tools_.receiver.window(lane_).pieces_of(layout_.block_size());
  const std::uint64_t ready = std::ranges::count_if(sources_, is_ready);
  const std::uint64_t share = (window + ready - 1) / ready;
  return std::max<std::uint64_t>(share, source.holds == wire::Holds::kSeeding ? 2 : 1);
}

std::optional<std::uint32_t> Swarm::choose(Source& source) {
  if (source.granted_count() >= share_of(source)) return std::nullopt;
  // No block can be checked before the root is here, or is ahead of it on the same link.
  const std::uint32_t root = layout_.root();
  if (!copy_.landed->test(root)) {
    if (picker_.is_wanted(root)) return source.has.test(root) ? std::optional(root) : std::nullopt;
    const auto& granted = source.granted();
    if (std::ranges::find(granted, root, &Granted::block) == granted.end()) return std::nullopt;
  }
  const auto block = picker_.pick(source.has, tools_.context.random);
  if (!block) ask_for_more(source);
  return block;
}

void Swarm::on_granted(Source& source, std::uint32_t block) {
  picker_.claim(block);
  ask_for_more(source);
}

void Swarm::ask_for_more(Source& source) {
  if (source.holds != wire::Holds::kSeeding || source.asked_for_more) return;
  if (picker_.wants_any(source.has)) return;
  source.asked_for_more = true;
  tools_.peers.send(source.peer(), wire::More{copy_.id});
}

void Swarm::on_holding(Source& source, wire::Holds holds) {
  source.asked_again = false;
  if (source.state == Source::State::kAsked) source.has = Bitmap(layout_.all_blocks());
  if (source.state != Source::State::kReady) source.asked_for_more = false;
  if (source.holds == wire::Holds::kWhole) return;  // If that changes, a grant will find out.
  source.holds = holds;
  if (holds == wire::Holds::kWhole) {
    picker_.forget_copies(source.has);
    source.has = Bitmap::full(layout_.all_blocks());
  } else if (holds == wire::Holds::kSeeding && !source.has.test(layout_.root())) {
    source.has.set(layout_.root());
    picker_.count_copy(layout_.root());
  }
}

void Swarm::on_have(Source& source, const wire::In<wire::Have>& have) {
  if (source.state == Source::State::kAsked) return;  // Meant for an earlier Watch.
  const auto known = source.has.words();
  if (have.first_word > known.size() || have.items.size() > known.size() - have.first_word) return;
  for (std::size_t i = 0; i < have.items.size(); ++i) {
    const std::size_t word = have.first_word + i;
    for (std::uint64_t news = have.items[i] & ~known[word]; news != 0; news &= news - 1) {
      const auto block =
          static_cast<std::uint32_t>(word * Bitmap::kWordBits) + std::countr_zero(news);
      if (block >= layout_.all_blocks()) break;
      source.has.set(block);
      picker_.count_copy(block);
    }
  }
  source.asked_for_more = false;
  tools_.receiver.queue(source);
}

void Swarm::on_leaving(Source& source) {
  if (source.state != Source::State::kAsked && source.holds != wire::Holds::kWhole) {
    picker_.forget_copies(source.has);
  }
  for (const Granted& grant : source.granted()) picker_.release(grant.block);
  wake_sources();
}

bool Swarm::on_block(std::uint32_t block) {
  copy_.landed->set(block);
  last_block_ = tools_.context.ticks;
  if (++landed_ == layout_.all_blocks()) return true;
  tools_.seats.announce(copy_.id, block, [&](PeerId watcher) {
    const Source* source = find_source(sources_, watcher);
    return source != nullptr && source->holds == wire::Holds::kPart && source->has.test(block);
  });
  if (block == layout_.root()) wake_sources();
  // Often at first, while the swarm is forming. Counting blocks suits a link of any speed.
  if (std::has_single_bit(landed_) && wants_introductions()) recruit();
  return false;
}

void Swarm::want_again(std::uint32_t block) {
  if (copy_.landed->test(block)) --landed_;
  copy_.landed->reset(block);
  picker_.release(block);
  wake_sources();
}

bool Swarm::wants_introductions() const {
  if (starved_for() >= kBriefly) return has_room_for_neighbour();
  return std::ranges::count_if(sources_, [](const Source& source) {
           return source.state != Source::State::kTurnedAway;
         }) < kNeighbours;
}

void Swarm::tick() {
  if (starved_for() >= kBriefly || wants_introductions()) recruit();
}

// Asks again those that everyone goes to first, since they know the whole swarm and may have a seat
// by now. Failing those, any neighbour.
void Swarm::recruit() {
  bool asked = false;
  for (Source& source : sources_) {
    if (source.state != Source::State::kTurnedAway && source.holds != wire::Holds::kSeeding)
      continue;
    ask_again(source);
    asked = true;
  }
  if (asked || sources_.empty()) return;
  const auto index = static_cast<std::ptrdiff_t>(tools_.context.random.below(sources_.size()));
  Source& any = *std::next(sources_.begin(), index);
  if (is_ready(any)) ask_again(any);
}

// One question at a time, or a whole swarm's would bury a source whose link is slow.
void Swarm::ask_again(Source& source) {
  if (!std::exchange(source.asked_again, true))
    tools_.peers.send(source.peer(), wire::Watch{copy_.id});
}

void Swarm::wake_sources() {
  for (Source& source : sources_) {
    if (is_ready(source)) tools_.receiver.queue(source);
  }
}

}  // namespace plasmid
