#include "requests/get/holder_choice.h"

namespace plasmid {
namespace {

// A home with this much is asked anyway. Readers of one list must also meet in that home's swarm.
constexpr std::uint64_t kWorthAnExchange = 256 * kKiB;

}  // namespace

std::uint32_t HolderChoice::number_of(PeerId peer) {
  const auto [entry, is_new] = numbers_.try_emplace(peer, holders_.size());
  if (is_new) holders_.push_back({peer});
  return entry->second;
}

void HolderChoice::add(const Ref& ref) {
  const std::uint32_t home = number_of(transfer_.peers().id_of(ref.home));
  holders_[home].bytes_at_home += ref.size;
  const PeerId second = transfer_.fetcher().second_holder_of(ref);
  objects_.push_back({home, second == kSelf ? home : number_of(second)});
  if (ref.home != ref.owner_node) ++scattered_;
  has_choice_ = has_choice_ || second != kSelf;
}

void HolderChoice::choose() {
  if (has_choice_ && (spare_hot_homes() || objects_.size() > 1)) cover();
  for (const Object& object : objects_) ++holders_[object.home].end;
  for (std::uint32_t first = 0; Holder & holder : holders_)
    first += std::exchange(holder.end, first);
}

// False if there are none.
bool HolderChoice::spare_hot_homes() {
  if (!are_scattered()) return false;
  const std::size_t members = transfer_.roster().ring().members().size();
  for (Holder& holder : holders_) {
    holder.is_spared = holder.bytes_at_home > 0 &&
                       hot_homes_.note_read(holder.peer, holder.bytes_at_home, members);
  }
  return std::ranges::any_of(holders_, &Holder::is_spared);
}

void HolderChoice::assign(Object& object, std::uint32_t holder) {
  --holders_[object.home].open;
  --holders_[object.second].open;
  holders_[holder].is_asked = true;
  object = {holder, holder};
}

// The first pass is exact: a holder whose every other object is settled is never the better one.
// The second takes the holder that has more left. An exchange that another gather has open breaks a
// tie.
void HolderChoice::cover() {
  for (Holder& holder : holders_) {
    holder.is_well = transfer_.fetcher().is_well(holder.peer);
    holder.is_spared |= are_scattered() && transfer_.peers().is_scattering(holder.peer);
  }
  for (Object& object : objects_) {
    const Holder& home = holders_[object.home];
    const Holder& second = holders_[object.second];
    const bool spares_home = home.is_spared && !second.is_spared;
    const bool spares_second = second.is_spared && !home.is_spared && home.is_well;
    if ((home.bytes_at_home >= kWorthAnExchange && !spares_home) || spares_second ||
        !second.is_well) {
      object.second = object.home;
    } else if (!home.is_well || spares_home) {
      object.home = object.second;
    }
    if (object.second == object.home) {
      holders_[object.home].is_asked = true;
    } else {
      ++holders_[object.home].open;
      ++holders_[object.second].open;
    }
  }
  const auto rank = [this](const Holder& holder) {
    return std::tuple(holder.is_asked, holder.open, transfer_.peers().is_exchanging(holder.peer));
  };
  for (const bool is_first_pass : {true, false}) {
    for (Object& object : objects_) {
      const Holder& home = holders_[object.home];
      const Holder& second = holders_[object.second];
      const bool is_plain = home.is_asked || second.is_asked || home.open == 1 || second.open == 1;
      if (object.home == object.second || (is_first_pass && !is_plain)) continue;
      const bool is_better = !home.is_asked && rank(second) > rank(home);
      assign(object, is_better ? object.second : object.home);
    }
  }
}

}  // namespace plasmid
