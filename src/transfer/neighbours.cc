#include "transfer/neighbours.h"

#include "transfer/trees.h"

namespace plasmid {

std::vector<PeerId> Neighbours::adopt(std::span<const Address> parents) {
  if (parents.size() != kStripes) return {};
  const auto before = std::exchange(parents_, {});
  for (std::size_t i = 0; i < kStripes; ++i) parents_[peers_.id_of(parents[i])] |= 1U << i;
  for (Source& source : sources_) {
    source.displaced = source.peer() != home_ && !parents_.contains(source.peer());
  }
  std::vector<PeerId> fresh;
  for (const auto& [peer, stripes] : parents_) {
    if (peer == home_) continue;
    if (find_source(sources_, peer) == nullptr) {
      fresh.push_back(peer);
    } else if (!before.contains(peer) || before.at(peer) != stripes) {
      peers_.send(peer, wire::Watch{id_, stripes});
    }
  }
  return fresh;
}

std::uint64_t Neighbours::stripes_of(PeerId peer) const {
  const auto found = parents_.find(peer);
  return peer == home_ ? 0 : found == parents_.end() ? ~0ULL : found->second;
}

std::size_t Neighbours::feeders() const {
  return std::ranges::count_if(sources_, [](const Source& source) {
    return source.state == Source::State::kReady && !source.displaced;
  });
}

void Neighbours::on_leaving(const Source& source) {
  if (source.displaced || source.peer() == home_) return;
  peers_.send(home_, wire::Lagging{id_}, std::span(&peers_.address(source.peer()), 1));
}

Source* Neighbours::find_displaced() {
  const auto found = std::ranges::find_if(
      sources_, [](const Source& source) { return source.displaced && source.granted_count() == 0; });
  return found == sources_.end() ? nullptr : &*found;
}

void Neighbours::note_backlog(std::uint32_t backlog) {
  constexpr std::uint32_t kMostGrowth = 64;
  least_backlog_ = std::min(least_backlog_, backlog);
  if (backlog - least_backlog_ < kMostGrowth || std::exchange(demoted_, true)) return;
  peers_.send(home_, wire::Lagging{id_}, std::span<const Address>());
}

}  // namespace plasmid
