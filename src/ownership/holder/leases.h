// This node's dealings with the owners of its copies.
//
// The node's Report tells an owner which copies have come and gone. The owner's Confirm says which
// copies to drop, and renews the lease on all the others that it has recorded here.
//
// A worker may read a copy only while that lease is fresh, or while the lease of the holder that
// the copy came from is. That is why a cached copy stops being served within one timeout of a free
// or of its owner's death, even if no message gets through.
//
// Copies are destroyed only on proof that their owner or its node has ended. Those of an owner that
// has not answered for --orphan-time are *orphans*, which go too, but only when room is short.
#pragma once

#include <boost/container/flat_set.hpp>
#include <cstdint>
#include <deque>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "cluster/detector/detector.h"
#include "store/store.h"
#include "wire/owner_messages.h"

namespace plasmid {

class Leases {
 public:
  // A reader whose copy's lease has run out.
  class Waiter : public ListHook<Waiter> {
   public:
    // The owner has answered, or its copies have been dropped. The wait is over by then.
    virtual void on_renewed() = 0;

   protected:
    ~Waiter() = default;
  };

  Leases(Context& context, Peers& peers, const Roster& roster, Detector& detector, Store& store)
      : context_(context),
        peers_(peers),
        roster_(roster),
        detector_(detector),
        store_(store),
        next_round_(context.settings.incarnation) {}

  // A job's share has no lease. The changes of its copies are noted there, and it says which
  // are fresh.
  Shares& shares() const { return roster_.shares(); }

  // Lets workers read a whole copy. Its owner is told, unless it put a primary here itself.
  void publish(const Pin& copy, const Address& owner_node, const Address& home);
  // Tells a worker of a primary that it has not ordered.
  void report_handed_over(const ObjectId& id);
  // The copies that are published, for as long as this has a value.
  std::optional<std::vector<ObjectId>>& new_copies() { return new_copies_; }
  // Drops a copy that this node has seen to fail its checksum, and tells the owner.
  void drop_as_corrupt(Copy& copy);
  // Those of them that were primaries or retained, while the node was draining.
  std::vector<ObjectId>& damaged_in_drain() { return damaged_in_drain_; }
  // True from drop_as_corrupt() until the owner has confirmed it, or the copy has been replaced.
  bool is_reporting_damage(const ObjectId& id) const;
  // Tells the owner that the disk would not give a copy back, so that it makes another.
  void report_unreadable(Copy& copy);

  // Known for as long as a copy of that owner's is visible.
  std::optional<PeerId> node_of(OwnerId owner) const;
  bool is_orphan(OwnerId owner) const;

  // The nodes on which that owner's objects that have come here were first saved.
  using Homes = boost::container::flat_set<PeerId>;
  const Homes& homes_of(OwnerId owner) const;
  // Whether that is only the owner's node.
  bool are_homes_with(OwnerId owner) const;
  // Sends that owner its report now. False if some copies are left for a later one.
  bool report_to(OwnerId owner);

  bool was_fresh(const Copy& copy, Time at) const;
  // REQUIRES: node_of(owner)
  void await_renewal(Waiter& waiter, OwnerId owner);
  // The value of Piece::lease_age_ms. It also renews an old lease, so that the next reader need
  // not.
  std::uint32_t age_for_peer(const Copy& copy, bool is_for_swarm);

  // REQUIRES: the freed objects that it lists have been dropped.
  void on_confirm(const wire::Confirm& confirm);
  // The Detector dates a proof by its question. Here an answer counts from its arrival, since an
  // owner whose answers are very late is no orphan.
  void on_answer(OwnerId owner);
  void on_owner_gone(PeerId peer, OwnerId owner);
  // Room is short. Each orphan's owner is asked once more, and its copies go unless it answers.
  void expire_orphans();
  // If the node is gone, its owners' copies go as orphans do, since it may yet rejoin.
  void on_view_changed(PeerId node);
  // A peer wants one of that owner's objects. If this node has dropped them as orphans, the owner
  // may be back, and is told.
  void on_sought(OwnerId owner);
  // The same for all the owners on a node that is about to hear that this one is alive.
  void on_pinged(PeerId node);
  // For an owner that has forgotten which of its frees this node has missed.
  void report_all(OwnerId owner);
  // What was sent to that node's owners may have been lost.
  void ask_again(PeerId node);
  // Sends the reports that are being held back. If a holder has died, the copies that it gave this
  // node may be the only ones left.
  void report_now();

  void flush();
  Time deadline() const;

 private:
  struct AtNode;
  struct Unreported;

  // One Report, until its Confirm.
  struct Round {
    std::uint64_t number;
    Time sent;
    std::vector<wire::Reported> changes;
  };

  struct Lease : ListHook<AtNode>, ListHook<Unreported> {
    Lease(OwnerId id, PeerId at) : owner(id), node(at) {}

    OwnerId owner;
    PeerId node;
    Time renewed = Time::min();  // When the last confirmed round was sent.
    std::vector<wire::Reported> changes;
    std::size_t distinct_changes = 0;  // The size of `changes` after its last deduplication.
    std::optional<Round> round;
    std::optional<Detector::Watch> watch;  // From a report until an answer.
    Duration silent_since{};               // By Context::orphan_clock.
    Set<std::uint64_t> damaged;            // Among the changes that the owner has not confirmed.
    // From this number on, copies have yet to be reported again, and no renewal covers them.
    std::optional<std::uint64_t> forgotten_from;
    Time check_at = kNever;
    Time ends_at = kNever;  // Unless the owner answers first.
    bool is_mute = false;   // It has no copies, and the owner's node is absent.
    bool is_orphan = false;
    bool has_ended = false;  // The owner has ended, and its copies are being dropped in steps.
    bool has_dropped_all = false;  // Or has begun to, and the owner may not know.
    Homes homes;
    List<Waiter> waiters;
  };

  Lease& lease_of(OwnerId owner, const Address& node);
  void note_gone(const ObjectId& id, wire::Change how);
  void add_change(Lease& lease, wire::Reported change);
  Time vouched(const Copy& copy) const;
  void start_round(Lease& lease);
  void report_forgotten(Lease& lease);
  static void abandon_round(Lease& lease);
  void finish_round(Lease& lease, bool renews);
  void check_by(Lease& lease, Time time);
  void check(Lease& lease);
  void ask_for_last_time(Lease& lease);
  void end(Lease& lease);
  void remember_orphaned(const Lease& lease);
  static void wake_waiters(Lease& lease);
  Time report_time() const;
  void send_reports();

  Context& context_;
  Peers& peers_;
  const Roster& roster_;
  Detector& detector_;
  Store& store_;
  std::vector<ObjectId> damaged_in_drain_;
  std::optional<std::vector<ObjectId>> new_copies_;
  std::uint64_t next_round_;  // Starts at random, so an answer to an earlier life matches nothing.
  StableMap<OwnerId, Lease> leases_;
  StableMap<PeerId, List<Lease, AtNode>> by_node_;
  // The nodes of the owners whose copies were dropped as orphans, and the order of those drops.
  Map<OwnerId, PeerId> orphaned_;
  std::deque<OwnerId> orphaned_in_order_;
  Set<PeerId> with_orphans_;  // Of those nodes, the ones that have not pinged since.
  List<Lease, Unreported> unreported_;
  Time unreported_since_;
  Time next_ration_at_ = Time::min();  // These two: see send_reports().
  bool is_urgent_ = false;
  OwnerId last_changed_{};
  Time last_switch_ = Time::min();
  // How often successive changes were of different owners, lately.
  std::uint64_t owner_switches_ = 0;
  std::set<std::pair<Time, OwnerId>> checks_;
};

}  // namespace plasmid
