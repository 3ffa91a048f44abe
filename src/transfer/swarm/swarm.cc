#include "transfer/swarm/swarm.h"

#include <bit>
#include <cmath>

namespace plasmid {

Swarm::Swarm(const Tools& tools, const Ref& ref, Copy& copy, Sources& sources, Lane lane)
    : tools_(tools),
      copy_(copy),
      sources_(sources),
      lane_(lane),
      layout_(copy.layout()),
      picker_(layout_.all_blocks()),
      last_block_(tools.context.ticks),
      neighbours_(tools.context, tools.peers, sources, ref) {
  copy.landed = std::make_unique<Bitmap>(layout_.all_blocks());
}

// Each source has a share of the window, or it would all collect at the slowest. Those that answer
// sooner have shorter queues, so they are asked for more. A seeder is not held to that, since the
// whole swarm waits for what it sends.
std::uint64_t Swarm::share_of(const Source& source) const {
  const std::size_t feeders = std::max<std::size_t>(neighbours_.feeders(), 1);
  const auto window = tools_.receiver.window(lane_).pieces_of(layout_.block_size(), feeders);
  const double even = static_cast<double>(window) / static_cast<double>(feeders);
  const double pieces =
      source.holds == wire::Holds::kSeeding
          ? std::max(std::ceil(even), 2.0)
          : std::clamp(std::round(even * weight_of(source)), 1.0, 2 * std::ceil(even));
  return static_cast<std::uint64_t>(pieces) * layout_.block_size();
}

// The weights average one. They go by the cube, since a share is only a few whole pieces, and less
// would seldom change it.
double Swarm::weight_of(const Source& source) const {
  const std::chrono::duration<double> own = tools_.receiver.latency_of(source);
  double sum = 0;
  int count = 0;
  for (const Source& other : sources_) {
    if (!Neighbours::feeds(other) || other.holds == wire::Holds::kSeeding) continue;
    const Duration latency = tools_.receiver.latency_of(other);
    if (latency == Duration{}) continue;
    const double ratio = own / latency;
    sum += ratio * ratio * ratio;
    ++count;
  }
  return sum > 0 ? count / sum : 1;
}

std::optional<std::uint32_t> Swarm::choose(Source& source) {
  if (source.displaced) return std::nullopt;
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
  neighbours_.on_changed();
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
  neighbours_.on_leaving(source);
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
  neighbours_.fill_gap();
  return false;
}

void Swarm::want_again(std::uint32_t block) {
  if (copy_.landed->test(block)) --landed_;
  copy_.landed->reset(block);
  picker_.release(block);
  wake_sources();
}

void Swarm::tick() { neighbours_.tick(starved_for()); }

void Swarm::wake_sources() {
  for (Source& source : sources_) {
    if (source.state == Source::State::kReady) tools_.receiver.queue(source);
  }
}

}  // namespace plasmid
