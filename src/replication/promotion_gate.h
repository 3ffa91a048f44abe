// Decides which cached copies a loss may have made the last, and so in what order room is given:
//
//     a known last copy  >  a copy in doubt  >  a second copy  >  other cache
//
// Only an owner can tell which copies are the last, and it may not have heard of the loss. So after
// any sign of one, this node puts all its cache in doubt, and asks the owners. That is a round. If
// an owner does not answer, the other nodes say which of its primaries they have. If a placed copy
// still lacks room, they also say which copies they have in doubt, since one of each is enough.
//
// Readers and first copies evict what is in doubt last. A copy that an owner or a drain places
// waits for the answers, and must then do with the other room. docs/durability.md has the rule.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>

#include "cluster/detector/detector.h"
#include "ownership/holder/leases.h"
#include "store/admission.h"
#include "store/store.h"
#include "wire/repair_messages.h"

namespace plasmid {

class PromotionGate {
 public:
  // How much a placed copy needs this node's room.
  enum class Need : std::uint8_t {
    kCanGoElsewhere,
    kNoOtherRoom,
    kLastCopy,  // It has no other room either, and its only holder may soon be killed.
  };

  PromotionGate(const Context& context, Peers& peers, const Roster& roster, Detector& detector,
                Store& store, const Admission& admission, Leases& leases)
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
  void on_promoting() { promoted_at_ = context_.now; }
  void on_checked(const wire::HoldersChecked& checked);
  void on_ask_primaries(PeerId asker, const wire::AskPrimaries& request);
  void on_primaries(PeerId holder, const wire::In<wire::Primaries>& primaries);

  Need need_of(PeerId sender, const wire::Offer& offer);
  // For a new copy of so many bytes that was ordered at `since`. If this is in the future, it must
  // ask again then. Otherwise it may take its room, evicting none in doubt.
  Time closed_until(std::uint64_t bytes, Time since, Need need);
  // For one that has passed the gate, and has since waited for room.
  void before_taking_room(std::uint64_t bytes, Time since, std::uint64_t alignment,
                          Need need = Need::kNoOtherRoom);
  // Whether so many bytes could be had only by evicting copies that are in doubt.
  bool is_doubt_in_the_way(std::uint64_t bytes) const;

  void flush();
  void tick();
  bool idle() const { return !is_round_due(); }

 private:
  // For each node that may have primaries of one owner's, the number that its list has reached.
  using Lists = std::map<PeerId, std::uint64_t>;

  void follow_view();
  bool may_have_cache() const;
  bool may_evict(std::uint64_t bytes, std::uint64_t alignment) const;
  bool is_checked(Time since) const { return std::min(lost_at_, since) <= began_; }
  bool is_round_due() const;
  bool may_begin_round() const;
  void begin_round();
  void ask(OwnerId owner);
  void pass_over(OwnerId owner, std::optional<PeerId> silent_node);
  void ask_the_passed_over(bool asks_all_members);
  bool gives_way(OwnerId owner, Need need) const;
  void end_wait_if_answered();
  const membership::Member* member_at(PeerId node) const {
    return roster_.view().find(peers_.address(node));
  }

  const Context& context_;
  Peers& peers_;
  const Roster& roster_;
  Detector& detector_;
  Store& store_;
  const Admission& admission_;
  Leases& leases_;
  Time promoted_at_ = Time::min();  // When a cached copy was last being promoted.
  Time lost_at_ = Time::min();
  std::uint64_t view_seen_ = 0;
  Set<std::uint64_t> sound_lives_;  // The incarnations that nothing in that view spoke against.
  Set<PeerId> have_reset_;          // Since that view.
  std::map<std::uint64_t, Time> stopping_since_;  // For such lives, their first offer.
  std::set<OwnerId> relied_on_for_;  // Another node may have let go of their cache for this one's.

  // The latest round.
  std::uint64_t round_ = context_.settings.incarnation;  // No earlier life's answer matches.
  Time began_ = Time::min();
  Ticks age_ = 0;
  std::map<OwnerId, Detector::Watch> awaited_;
  std::map<OwnerId, Lists> passed_over_;  // The owners that are in doubt and no longer awaited.
  Time ask_again_at_ = Time::min();
  bool has_asked_all_members_ = false;
  Time wait_ends_at_ = Time::min();
};

}  // namespace plasmid
