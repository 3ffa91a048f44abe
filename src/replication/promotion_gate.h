// Finds out which cached copies a loss has made the last of their objects.
//
// After any sign of a loss, all cache is in doubt, and the Store shelters each such copy that it
// would have evicted. This class then makes an inquiry about that copy's owner. So a loss costs
// nothing until room is needed, and then only as much as is to be evicted.
//
// The owner is asked first. If it does not answer, the other nodes say which of its primaries they
// have. If room is still lacking, they also say which copies they have in doubt, since one of each
// is enough. What nobody answers for is kept as a primary is. docs/durability.md has the rule.
#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "cluster/detector/detector.h"
#include "ownership/holder/leases.h"
#include "store/admission.h"
#include "store/store.h"
#include "wire/repair_messages.h"

namespace plasmid {

class PromotionGate {
 public:
  PromotionGate(const Context& context, Peers& peers, const Roster& roster, Detector& detector,
                Store& store, Admission& admission, Leases& leases)
      : context_(context),
        peers_(peers),
        roster_(roster),
        detector_(detector),
        store_(store),
        admission_(admission),
        leases_(leases) {}

  // Some node may have been lost by that time.
  void on_loss(Time by) { lost_at_ = std::max(lost_at_, by); }
  // REQUIRES: the Detector has yet to hear of it.
  void on_reset(PeerId peer);
  void on_checked(const wire::HoldersChecked& checked);
  // False if it is malformed.
  bool on_unsaved(const wire::In<wire::Unsaved>& unsaved);
  void on_ask_primaries(PeerId asker, const wire::AskPrimaries& request);
  void on_primaries(PeerId holder, const wire::In<wire::Primaries>& primaries);

  // For a new copy of so many bytes that was ordered at `since`. If this is in the future, it must
  // ask again then.
  Time closed_until(std::uint64_t bytes, Time since);
  // Whether so many bytes are lacking, and copies are sheltered for which no answer is due soon.
  bool is_doubt_in_the_way(std::uint64_t bytes) const;
  // An offer has been refused for lack of room.
  void on_declined(std::uint64_t bytes);

  void flush();
  void tick() { due_.splice(due_.end(), open_); }
  bool idle() const { return open_.empty() && due_.empty(); }
  Time deadline() const { return std::min(has_steps() ? step_at_ : kNever, next_round_at()); }

 private:
  // It lasts while some copy of that owner's is sheltered.
  struct Inquiry : ListHook<Inquiry> {
    explicit Inquiry(OwnerId of) : owner(of) {}

    const OwnerId owner;
    std::optional<Detector::Watch> watch;  // Not while it rests.
    Ticks age = 0;
    // For each node that may have primaries of the owner's, the number that its list has reached.
    std::map<PeerId, std::uint64_t> lists;
    std::uint64_t lists_round = 0;
    bool asks_all = false;
  };

  // No earlier life's answer matches.
  std::uint64_t round() const { return context_.settings.incarnation + store_.losses(); }
  void follow_view();
  void begin_round();
  Time next_round_at() const;
  bool has_steps() const { return !due_.empty() || store_.has_shelter_work(); }
  bool may_evict(std::uint64_t bytes) const;
  bool is_room_wanted() const { return wanted_at_ >= context_.now - context_.settings.timeout; }
  void step(Inquiry& inquiry);
  std::optional<Party> party_of(OwnerId owner);
  void ask(OwnerId owner);
  bool is_current(OwnerId owner, std::uint64_t answered);
  void ask_holders(Inquiry& inquiry);
  bool is_silent(PeerId node, const Inquiry& inquiry) const;
  void spend(std::size_t steps) { steps_ -= std::min(steps_, steps); }

  const Context& context_;
  Peers& peers_;
  const Roster& roster_;
  Detector& detector_;
  Store& store_;
  Admission& admission_;
  Leases& leases_;
  Time lost_at_ = Time::min();
  Time began_ = Time::min();  // The latest round.
  bool is_answer_stale_ = false;
  std::uint64_t view_seen_ = 0;
  Set<std::uint64_t> sound_lives_;  // The incarnations that nothing in that view spoke against.
  Set<PeerId> have_reset_;          // Since that view.

  StableMap<OwnerId, Inquiry> inquiries_;
  List<Inquiry> due_;
  List<Inquiry> open_;     // They are due at the next tick.
  List<Inquiry> resting_;  // They are due once room is wanted.
  Time wanted_at_ = Time::min();
  Time lacked_at_ = Time::min();  // When an offer last lacked room beside sheltered copies.
  Time step_at_{};
  std::size_t steps_ = 0;  // That are left until then.
};

}  // namespace plasmid
