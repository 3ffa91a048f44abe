#include "core/long_sweeps.h"

#include <algorithm>

namespace plasmid {
namespace {

// Any short pause or cut is over by then.
constexpr Ticks kLongSilence = Detector::kPatience - kAskAfter;

}  // namespace

bool HomeSweep::can_answer(PeerId home) const {
  const Detector& detector = transfer_.detector();
  return !detector.is_suspect(home) && !detector.is_unreachable(home) &&
         !detector.is_backed_up(home) && !detector.is_silent_with_an_owner(home);
}

void HomeSweep::tick() {
  if (is_passing()) return;
  bool is_wanted = !std::exchange(has_begun_, true);
  for (auto& [home, is_asked] : is_asked_) {
    is_asked = in_doubt_.contains(home) && can_answer(home);
    if (is_asked) in_doubt_.erase(home);
    is_wanted = is_wanted || is_asked;
  }
  if (is_wanted) begin_pass();
}

void HomeSweep::on_doubt(PeerId peer) {
  bool* is_asked = find_in(is_asked_, peer);
  if (is_asked == nullptr) return;
  *is_asked = false;
  in_doubt_.insert(peer);
}

std::optional<Party> HomeSweep::whom_to_ask(std::size_t index) {
  if (is_taken_[index] || is_denied_[index]) return std::nullopt;
  const PeerId home = transfer_.peers().id_of(refs_[index].home);
  const auto [entry, is_new] = is_asked_.try_emplace(home, true);
  if (is_new && !can_answer(home)) on_doubt(home);
  return entry->second ? std::optional(Party{home}) : std::nullopt;
}

bool OwnerSweep::is_silent(PeerId node) const {
  const Detector& detector = transfer_.detector();
  return detector.is_suspect(node) && detector.overdue(node) >= least_silence_;
}

// A node that is only slow now and then must not hold up the verdict on one that has long been
// silent, so it is left out.
void OwnerSweep::tick() {
  const Detector& detector = transfer_.detector();
  const auto has_answered = [this](const auto& entry) { return !is_silent(entry.first); };
  if (std::erase_if(silent_, has_answered) > 0) void_until_ = context_.ticks;
  Ticks longest = kBriefly;
  for (const auto& [node, watch] : silent_) longest = std::max(longest, detector.overdue(watch));
  least_silence_ = std::min(longest - kBriefly, kLongSilence);
  const auto is_one = [this](PeerId node) { return is_silent(node); };
  if (!is_passing() && std::ranges::any_of(detector.suspects(), is_one)) begin_pass();
}

std::optional<Party> OwnerSweep::whom_to_ask(std::size_t index) {
  if (index < first_ || targets_[index].failure) return std::nullopt;
  const Ref& ref = targets_[index].ref;
  const Detector& detector = transfer_.detector();
  if (ref.is_of_job() || !is_silent(transfer_.peers().id_of(ref.home))) return std::nullopt;
  const PeerId node = transfer_.peers().id_of(ref.owner_node);
  const Ticks* rest = find_in(rests_until_, node);
  const bool is_resting = rest != nullptr && *rest > context_.ticks;
  if (is_resting || detector.is_suspect(node) || detector.is_backed_up(node)) return std::nullopt;
  return Party{node, ref.id.owner};
}

void OwnerSweep::on_listed(std::size_t index, std::span<const PeerId> holders, Ticks asked) {
  Detector& detector = transfer_.detector();
  const Ref& ref = targets_[index].ref;
  const PeerId home = transfer_.peers().id_of(ref.home);
  const auto is_silent_now = [this](PeerId node) { return is_silent(node); };
  listed_at_[index] = 0;
  if (!is_silent_now(home) || !std::ranges::all_of(holders, is_silent_now)) return;
  silent_.try_emplace(home, detector, Party{home});
  for (const PeerId holder : holders) silent_.try_emplace(holder, detector, Party{holder});
  owners_.try_emplace(ref.id.owner, detector,
                      Party{transfer_.peers().id_of(ref.owner_node), ref.id.owner});
  listed_at_[index] = static_cast<std::uint32_t>(asked - began_ + 1);
}

bool OwnerSweep::is_due() const {
  return !silent_.empty() && std::ranges::all_of(silent_, [this](const auto& entry) {
    return transfer_.detector().expiry(entry.second, since_) <= context_.ticks;
  });
}

Failure OwnerSweep::verdict_on(std::size_t index) const {
  if (listed_at_[index] == 0) return {};
  const Ticks asked = began_ + listed_at_[index] - 1;
  const Ref& ref = targets_[index].ref;
  // An owner that has fallen silent can give no newer list.
  const Ticks silence = transfer_.detector().overdue(owners_.at(ref.id.owner));
  const bool is_stale = asked <= void_until_ || asked + kAskAfter + silence < context_.ticks;
  // The owner may not know yet of a copy here, and another call's fetch may be fed by a swarm.
  const Copy* here = store_.find(ref.id);
  if (is_stale || (here != nullptr && here->is_whole()) ||
      transfer_.fetcher().is_downloading(ref.id))
    return {};
  return transfer_.detector().blame(ErrorCode::kObjectLost, transfer_.peers().id_of(ref.home));
}

}  // namespace plasmid
