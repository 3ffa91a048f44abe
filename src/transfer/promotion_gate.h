// Keeps a new copy from evicting cache until the cached copies that a loss has made the last ones
// have been promoted. docs/durability.md has the rule.
//
// Only an owner can tell which copies those are, and it may not have heard of the loss: it watches
// only the holders of objects with several copies. So before the first such eviction after a loss,
// this node has every owner of its copies probe its holders. That is a round. An owner that is
// silent is passed over, and every round ends, so a new copy is delayed but never prevented.
//
// A round does not wait for the keepers of datasets. Its beginning puts each cached dataset in
// doubt, which keeps that one from being evicted: see Dataset::doubt().
#pragma once

#include <cstdint>
#include <map>

#include "store/admission.h"
#include "store/store.h"
#include "transfer/detector.h"
#include "transfer/leases.h"
#include "wire/repair_messages.h"

namespace plasmid {

class PromotionGate {
 public:
  PromotionGate(const Context& context, Peers& peers, Detector& detector, const Store& store,
                const Admission& admission, const Leases& leases)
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

  // For a new copy of so many bytes that was ordered at `since`. It may take its room unless this
  // is in the future, and must then ask again at that time.
  Time closed_until(std::uint64_t bytes, Time since, std::uint64_t alignment = kGranule);

  // It changes when a round begins.
  std::uint64_t round() const { return round_; }

  void tick();

 private:
  bool needs_round(std::uint64_t bytes, Time since, std::uint64_t alignment) const;
  void begin_round();
  void ask(OwnerId owner, PeerId node);
  void end_round_if_answered();

  const Context& context_;
  Peers& peers_;
  Detector& detector_;
  const Store& store_;
  const Admission& admission_;
  const Leases& leases_;
  Time promoted_at_ = Time::min();  // When a cached copy was last being promoted.
  Time lost_at_ = Time::min();
  Time checked_at_ = Time::min();  // When the last round that is over began.

  // The latest round.
  std::uint64_t round_ = context_.settings.incarnation;  // No earlier life's answer matches.
  Time began_ = Time::min();
  Ticks age_ = 0;
  std::map<OwnerId, Detector::Watch> awaited_;
  Time ends_at_ = Time::min();  // When the promotions that its answers started have had their time.
};

}  // namespace plasmid
