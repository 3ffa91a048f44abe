// This node's dealings with the owners of its copies.
//
// One exchange does three jobs. The node's Report tells an owner which copies have come and gone.
// The owner's Confirm says which copies to drop. It also proves that the owner lives, and so renews
// the lease on all the copies that the owner has recorded here.
//
// A worker may read a copy only while that lease is fresh, or while the lease of the holder that
// the copy came from is. That is why a cached copy stops being served within one timeout of a free
// or of its owner's death, even if no message gets through.
//
// An owner's silence only fails readers. Its copies are destroyed on proof that it has ended, or
// after silence for the whole --orphan-time.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <vector>

#include "store/store.h"
#include "transfer/peers.h"
#include "wire/owner_messages.h"

namespace plasmid {

// Something that cannot go on without an owner. A watch has left its list by the time that it is
// called.
class OwnerWatch : public ListHook<OwnerWatch> {
 public:
  virtual void on_owner_lost(const Failure& failure) = 0;
  // The owner may yet come back. True to go on waiting, and to be called again at each tick of the
  // owner's silence.
  virtual bool on_owner_silent(const Failure& failure) {
    on_owner_lost(failure);
    return false;
  }
  virtual void on_renewed() {}  // Only after await_renewal().

 protected:
  ~OwnerWatch() = default;

 private:
  friend class Leases;
  Ticks since_ = 0;
};

class Leases {
 public:
  Leases(Context& context, Peers& peers, Store& store)
      : context_(context),
        peers_(peers),
        store_(store),
        next_round_(context.settings.incarnation) {}

  // `since` is when the reader began to wait, which may have been for something else.
  void watch(OwnerWatch& watch, OwnerId owner, const Address& node,
             std::optional<Ticks> since = {});
  void await_renewal(OwnerWatch& watch, OwnerId owner, const Address& node, Ticks since);

  // Lets workers read a whole copy. Its owner is told, unless it put a primary here itself.
  void publish(const Pin& copy, const Address& owner_node);
  // Drops a copy that this node has seen to fail its checksum, and tells the owner.
  void condemn(Copy& copy);
  // Until the owner has heard of that, or the copy has been replaced.
  bool is_reporting_damage(const ObjectId& id) const;
  // Tells the owner that the disk would not give a copy back, so that it makes another.
  void report_unreadable(Copy& copy);

  // REQUIRES: that owner is being watched, or a copy of its is visible.
  PeerId node_of(OwnerId owner) const { return leases_.at(owner)->node; }

  bool knows(OwnerId owner) const { return leases_.contains(owner); }
  Ticks silence_of(OwnerId owner) const;
  bool is_given_up(OwnerId owner) const { return silence_of(owner) >= kSilentAfter; }
  // REQUIRES: as node_of().
  Failure blame(OwnerId owner) const {
    return peers_.failure(ErrorCode::kOwnerDied, node_of(owner));
  }

  bool is_fresh(const Copy& copy) const;

  // A holder's word, to a fetch, that the owner lived then. It spares the owner a question from
  // every node of a swarm.
  void note_alive(OwnerId owner, Time then);

  // For a Piece. Renews an ageing lease, so that the next reader need not.
  std::uint32_t age_for_peer(const Copy& copy);

  // REQUIRES: the objects that it lists have been dropped.
  void on_confirm(const wire::Confirm& confirm);
  void on_owner_gone(PeerId peer, OwnerId owner);
  void on_reset(PeerId peer, Cause cause);

  void tick();
  bool idle() const { return watched_.empty(); }
  void flush();
  Time deadline() const;

 private:
  struct Watched;
  struct Unreported;

  struct Round {
    std::uint64_t number;
    Time sent;
    std::vector<wire::Reported> changes;
  };

  struct Lease : ListHook<Watched>, ListHook<Unreported> {
    Lease(const Context& context, OwnerId id, PeerId at, const Silence& link)
        : owner(id), node(at), silence(context, link) {}

    OwnerId owner;
    PeerId node;
    Time renewed = Time::min();  // When the last confirmed round was sent.

    std::vector<wire::Reported> changes;
    std::optional<Round> round;
    Set<std::uint64_t> damaged;  // Among the changes of those two.
    Time unanswered_since = kNever;
    Time check_at = kNever;
    bool has_ended = false;  // It lasts while its copies are being dropped.

    List<OwnerWatch> watches;
    List<OwnerWatch> renewals;
    OwnerSilence silence;
    std::optional<Peers::Wait> wait;  // Once it is overdue, in case the link is at fault.

    bool is_needed() const { return !watches.empty() || !renewals.empty(); }
  };

  Lease& lease_of(OwnerId owner, const Address& node);
  void add_watch(Lease& lease, List<OwnerWatch>& list, OwnerWatch& watch, Ticks since);
  void note_gone(const ObjectId& id, wire::Change how);
  void add_change(Lease& lease, wire::Reported change);
  Time vouched(const Copy& copy) const;
  void start_round(Lease& lease);
  std::uint64_t send_report(Lease& lease, std::span<const wire::Reported> changes);
  void finish_round(Lease& lease, bool renews);
  void tick(Lease& lease);
  void ask(Lease& lease);
  void give_up_on(Lease& lease);
  void check_by(Lease& lease, Time time);
  void check(Lease& lease);
  void end(Lease& lease, const Failure& failure);
  Time report_time() const;

  Context& context_;
  Peers& peers_;
  Store& store_;
  std::uint64_t next_round_;  // Starts at random, so an answer to an earlier life matches nothing.
  StableMap<OwnerId, Lease> leases_;
  List<Lease, Watched> watched_;
  List<Lease, Unreported> unreported_;
  Time unreported_since_;
  OwnerId last_changed_{};
  Time last_switch_ = Time::min();
  std::uint64_t owner_switches_ = 0;  // In close succession.
  std::set<std::pair<Time, OwnerId>> checks_;
};

}  // namespace plasmid
