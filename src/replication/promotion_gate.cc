#include "replication/promotion_gate.h"

#include <algorithm>
#include <ranges>

#include "ownership/holder/shares.h"

namespace plasmid {
namespace {

// A step is the review of one sheltered copy.
constexpr std::size_t kStepsAtOnce = 4096;
constexpr std::size_t kStepsForQuestion = 16;
constexpr Duration kBetweenInquirySteps = std::chrono::milliseconds(1);

}  // namespace

// Losses

// A link can break any number of times, so only its first reset in a view begins a round at once.
void PromotionGate::on_reset(PeerId peer) {
  if (!detector_.has_carried(peer)) return;
  on_loss(context_.now);
  if (have_reset_.insert(peer).second) begin_round();
}

void PromotionGate::follow_view() {
  Set<std::uint64_t> lives;
  lives.reserve(sound_lives_.size());
  for (const auto& [address, member] : roster_.view().members()) {
    if (member.is_heard_of() && !member.is_suspect() && !member.is_absent())
      lives.insert(member.record.incarnation);
  }
  if (!std::ranges::all_of(sound_lives_, [&](auto life) { return lives.contains(life); }))
    begin_round();
  sound_lives_ = std::move(lives);
  have_reset_.clear();
}

void PromotionGate::begin_round() {
  began_ = context_.now;
  store_.note_loss();
}

// A new round voids the answers that are on their way, so it leaves them the time that they need.
Time PromotionGate::next_round_at() const {
  const Duration timeout = context_.settings.timeout;
  if (lost_at_ <= began_) return kNever;
  return began_ + (is_answer_stale_ ? timeout / 2 : promotion_grace(timeout));
}

// Room

// A round that began after the copy was ordered will do, so later losses cannot starve that copy.
Time PromotionGate::closed_until(std::uint64_t bytes, Time since) {
  if (next_round_at() <= context_.now) begin_round();
  return since > began_ && lost_at_ > began_ && may_evict(bytes) ? next_round_at() : Time::min();
}

// Pinned memory may be cache too: a copy that is in use, or a dataset.
bool PromotionGate::may_evict(std::uint64_t bytes) const {
  if (store_.cache_bytes() + store_.pinned_bytes() == 0) return false;
  return !store_.allocator().best_fit(bytes, kGranule) || !store_.has_ample_heap() ||
         admission_.headroom_may_take_last_copies(bytes);
}

void PromotionGate::on_declined(std::uint64_t bytes) {
  if (is_doubt_in_the_way(bytes)) lacked_at_ = context_.now;
  wanted_at_ = context_.now;
}

bool PromotionGate::is_doubt_in_the_way(std::uint64_t bytes) const {
  return store_.sheltered_bytes() > 0 &&
         bytes > admission_.obtainable_within_limit() + admission_.awaited_cache();
}

// Inquiries

void PromotionGate::flush() {
  const Time now = context_.now;
  if (std::exchange(view_seen_, roster_.version()) != roster_.version()) follow_view();
  if (next_round_at() <= now) begin_round();
  if (store_.take_has_wanted_room() || !admission_.idle()) wanted_at_ = now;
  if (is_room_wanted()) due_.splice(due_.end(), resting_);
  if (now >= step_at_) steps_ = kStepsAtOnce;
  if (steps_ == 0 || !has_steps()) return;
  if (now >= step_at_) step_at_ = now + kBetweenInquirySteps;
  store_.review_shelters(steps_);
  while (const auto owner = steps_ > 0 ? store_.take_newly_sheltered() : std::nullopt) {
    inquiries_.erase(*owner);
    step(find_or_make(inquiries_, *owner, *owner));
    admission_.await_answers(context_.settings.timeout);
  }
  while (steps_ > 0 && !due_.empty()) step(due_.front());
}

// None if its copies are about to be dropped anyway.
std::optional<Party> PromotionGate::party_of(OwnerId owner) {
  Shares& shares = leases_.shares();
  if (const Share* share = shares.find(owner))
    return share->has_ended ? std::nullopt : std::optional(Party{shares.steward_of(owner)});
  const std::optional<PeerId> node = leases_.node_of(owner);
  return node && !leases_.is_orphan(owner) ? std::optional(Party{*node, owner}) : std::nullopt;
}

// It rests while nothing wants room, so a dead owner costs an idle node nothing.
void PromotionGate::step(Inquiry& inquiry) {
  const OwnerId owner = inquiry.owner;
  spend(1);
  inquiry.unlink();
  const std::optional<Party> party = party_of(owner);
  if (!party) store_.end_doubt(owner);
  if (!party || !store_.shelters_any_of(owner)) return void(inquiries_.erase(owner));
  if (inquiry.age > kAskAfter && !is_room_wanted()) {
    inquiry.watch.reset();
    inquiry.age = 0;
    inquiry.lists.clear();
    return resting_.push_back(inquiry);
  }
  open_.push_back(inquiry);
  if (!inquiry.watch) inquiry.watch.emplace(detector_, *party);
  if (inquiry.age % kAskAfter == 0) ask(owner);
  if (inquiry.age++ >= kBriefly) ask_holders(inquiry);
}

// The owner's answer depends on which copies it has heard of.
void PromotionGate::ask(OwnerId owner) {
  spend(kStepsForQuestion);
  if (Share* share = leases_.shares().find(owner)) {
    return leases_.shares().ask_to_check(*share, round());
  }
  const bool has_unreported = !leases_.report_to(owner);
  peers_.send(*leases_.node_of(owner), wire::CheckHolders{{owner}, round(), has_unreported});
}

// An answer from before the latest loss is of no use, and its question is put again.
bool PromotionGate::is_current(OwnerId owner, std::uint64_t answered) {
  is_answer_stale_ = answered != round();
  if (is_answer_stale_ && store_.shelters_any_of(owner) && party_of(owner)) ask(owner);
  return !is_answer_stale_;
}

void PromotionGate::on_checked(const wire::HoldersChecked& checked) {
  if (!is_current(checked.route.owner, checked.round)) return;
  store_.end_doubt(checked.route.owner);
}

bool PromotionGate::on_unsaved(const wire::In<wire::Unsaved>& unsaved) {
  if (!std::ranges::all_of(unsaved.items, &NumberSet::Run::is_valid)) return false;
  if (is_current(unsaved.route.owner, unsaved.round))
    store_.end_doubt_but_for(unsaved.route.owner, unsaved.items);
  return true;
}

// Asking the holders

bool PromotionGate::is_silent(PeerId node, const Inquiry& inquiry) const {
  const membership::Member* member = roster_.view().find(peers_.address(node));
  if (member != nullptr && member->record.has(membership::Record::kDraining)) return false;
  const Ticks overdue = detector_.overdue(*inquiry.watch);
  const bool is_away = detector_.is_unreachable(node) || detector_.is_absent(node) ||
                       (member != nullptr && member->is_suspect());
  return node == inquiry.watch->node() &&
         (is_away ? overdue > 0
                  : overdue >= Detector::kPatience && detector_.is_silent_with_an_owner(node));
}

// The primaries on a worker's own silent node have ended with that worker, or will be back with it,
// unless a drain was moving them. So this node lists those in its place. Drains and repairs move
// primaries to any member, but all are asked only while room is lacking.
void PromotionGate::ask_holders(Inquiry& inquiry) {
  const bool asks_all = lacked_at_ >= context_.now - context_.settings.timeout ||
                        admission_.has_waited_in_vain(context_.length_of(1));
  const bool is_anew = std::exchange(inquiry.lists_round, round()) != round() ||
                       (asks_all && (!inquiry.asks_all || inquiry.age % kTicksPerTimeout == 0));
  if (is_anew) inquiry.lists.clear();
  inquiry.asks_all = asks_all;
  const bool repeats = inquiry.age % kAskAfter == 0;
  const auto ask_holder = [&](PeerId holder) {
    const auto [list, is_new] = inquiry.lists.try_emplace(holder, 0);
    if (!is_new && (!repeats || list->second == wire::Primaries::kEnd)) return;
    if (roster_.is_absent(peers_.address(holder))) return;
    spend(kStepsForQuestion);
    peers_.send(holder, wire::AskPrimaries{inquiry.owner, round(), list->second, asks_all});
  };
  for (const PeerId home : leases_.homes_of(inquiry.owner)) {
    if (home != kSelf) ask_holder(is_silent(home, inquiry) ? kSelf : home);
  }
  if (!asks_all || !(is_anew || repeats)) return;
  for (const Address& member : roster_.nodes()) {
    if (member != context_.settings.self) ask_holder(peers_.id_of(member));
  }
}

void PromotionGate::on_ask_primaries(PeerId asker, const wire::AskPrimaries& request) {
  if (context_.draining && asker != kSelf) return;
  const bool lists_cache = request.wants_cache != 0 && asker != kSelf;
  std::vector<std::uint64_t> numbers;
  std::vector<std::uint64_t> cached;
  const auto next = store_.for_some_copies_of(
      request.owner, request.from, wire::kMostItems, [&](const Copy& copy) {
        const bool is_sound = copy.is_visible() && !copy.is_unreadable();
        if (asker == kSelf ? copy.is_homed_with_owner : is_sound && copy.primary) {
          numbers.push_back(copy.id.number);
        } else if (lists_cache && is_sound && store_.is_in_doubt(copy)) {
          cached.push_back(copy.id.number);
        }
      });
  if (!cached.empty()) store_.note_relied_on_for(request.owner);
  for_each_part(cached, wire::kMostItems, [&](auto part) {
    peers_.send(asker, wire::Primaries{request.owner, request.round, request.from, 1}, part);
  });
  wire::Primaries answer{request.owner, request.round, request.from};
  for_each_part(numbers, wire::kMostItems, [&](auto part) { peers_.send(asker, answer, part); });
  answer.next = next.value_or(wire::Primaries::kEnd);
  peers_.send(asker, answer, {});
}

void PromotionGate::on_primaries(PeerId holder, const wire::In<wire::Primaries>& primaries) {
  Inquiry* inquiry = find_stable(inquiries_, primaries.owner);
  if (primaries.round != round() || inquiry == nullptr) return;
  const auto list = inquiry->lists.find(holder);
  if (list == inquiry->lists.end()) return;
  // Holders must not rely on each other's cache in a circle. The first in it by address refuses to.
  if (primaries.are_cache == 0 || !store_.is_relied_on_for(primaries.owner) ||
      peers_.address(holder) < context_.settings.self) {
    store_.end_doubt(primaries.owner, primaries.items);
  }
  if (primaries.next <= list->second) return;
  list->second = primaries.next;
  if (primaries.next == wire::Primaries::kEnd) return;
  peers_.send(holder,
              wire::AskPrimaries{primaries.owner, round(), primaries.next, inquiry->asks_all});
}

}  // namespace plasmid
