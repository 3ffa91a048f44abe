// Keeps the copies that owners and stewards place here from evicting a cached copy that a loss may
// have made the last. docs/durability.md has the rule.
//
// Only an owner can tell which copies those are, and it may not have heard of the loss. So before
// the first such eviction after a loss, this node puts all its cache in doubt, and asks the owners.
// That is a round. Only an answer ends a doubt: the owner's, or else those of all the homes of its
// objects. The wait for answers does end, and a new copy must then do with the other room.
#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "store/admission.h"
#include "store/store.h"
#include "transfer/durability/leases.h"
#include "transfer/liveness/detector.h"
#include "wire/repair_messages.h"

namespace plasmid {

class PromotionGate {
 public:
  PromotionGate(const Context& context, Peers& peers, Detector& detector, Store& store,
                const Admission& admission, Leases& leases)
      : context_(context),
        peers_(peers),
        detector_(detector),
        store_(store),
        admission_(admission),
        leases_(leases) {}

  // A repair was ordered at `since`, so some node may have been lost by then.
  void on_repair(Time since) { lost_at_ = std::max(lost_at_, since); }
  void on_promoting() { promoted_at_ = context_.now; }
  void on_checked(const wire::HoldersChecked& checked);
  void on_check_home(PeerId asker, const wire::CheckHome& request);
  void on_home_checked(PeerId home, const wire::HomeChecked& checked);

  // For a new copy of so many bytes that was ordered at `since`. If this is in the future, it must
  // ask again then. Otherwise it may take its room, evicting none in doubt.
  Time closed_until(std::uint64_t bytes, Time since, std::uint64_t alignment = kGranule);
  // For one that has passed the gate, and has since waited for room.
  void before_taking_room(std::uint64_t bytes, Time since, std::uint64_t alignment);
  // Whether so many bytes could be had only by evicting copies that are in doubt.
  bool is_doubt_in_the_way(std::uint64_t bytes) const;
  // A put's further copy may evict them, as its first may, if their owners' nodes are all absent.
  // Otherwise dead machines' cache would fail calls for --orphan-time.
  Store::Evicts evicts_for(const wire::Offer& offer) const;

  void tick();

 private:
  bool may_evict(std::uint64_t bytes, std::uint64_t alignment) const;
  bool is_checked(Time since) const { return std::min(lost_at_, since) <= began_; }
  bool may_begin_round() const;
  void begin_round();
  void ask(OwnerId owner);
  void pass_over(OwnerId owner, std::optional<PeerId> silent_at);
  void ask_the_passed_over();
  void end_wait_if_answered();

  const Context& context_;
  Peers& peers_;
  Detector& detector_;
  Store& store_;
  const Admission& admission_;
  Leases& leases_;
  Time promoted_at_ = Time::min();  // When a cached copy was last being promoted.
  Time lost_at_ = Time::min();

  // The latest round.
  std::uint64_t round_ = context_.settings.incarnation;  // No earlier life's answer matches.
  Time began_ = Time::min();
  Ticks age_ = 0;
  std::map<OwnerId, Detector::Watch> awaited_;
  // The owners that are in doubt and no longer awaited, with the homes that have yet to answer.
  std::map<OwnerId, Leases::Homes> passed_over_;
  Time ask_again_at_ = Time::min();
  Time wait_ends_at_ = Time::min();
};

}  // namespace plasmid
