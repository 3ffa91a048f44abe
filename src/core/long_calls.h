// A stream, a scatter and a get with `verify` each reach their node in several steps. They have the
// Detector watch all that they will need from their start, so that no step begins a new timeout.
#pragma once

#include <map>

#include "core/drafts.h"
#include "core/request.h"
#include "wire/backlog.h"

namespace plasmid {

class Watchlist {
 public:
  Watchlist(Transfer& transfer, Time since) : transfer_(transfer), since_(since) {}

  Time since() const { return since_; }
  void add_node(const Address& node);
  void add_object(const Ref& ref);
  // Adds a node that the call has only now heard of, and pings it at once.
  const Detector::Watch& probe(PeerId node);
  // REQUIRES: the object has been added, and is not a job's.
  const Detector::Watch& owner_of(const Ref& ref) const;
  bool has_failed(const Detector::Watch& party) const;
  bool has_failed_owner() const;
  // Whether any home or destination is slow to answer.
  bool has_trouble() const;
  // Adds the nodes that have timed out, and watches them no longer.
  void take_failed_nodes(std::vector<PeerId>& failed);

 private:
  Transfer& transfer_;
  Time since_;
  std::map<PeerId, Detector::Watch> nodes_;
  std::map<PeerId, Detector::Watch> others_;
  std::map<std::pair<OwnerId, Address>, Detector::Watch> owners_;
};

// A scatter's batches may have to wait for room. When a destination has failed, the worker is told
// once, by the refusal of an Allocate.
//
// A put of several batches is a scatter to this node. Its worker can free nothing until it has had
// all its room, so two that each held a part could wait for each other. As in the banker's
// algorithm, a put therefore gets a batch only if all its rest would fit, or if no other that
// has begun has less left. Deadlocks that this cannot avoid are broken: see preemption.h.
class Scatter final : public Request, public Ticking, public ListHook<Scatter>, private Deferred {
 public:
  Scatter(Worker& worker, wire::Tag tag, const wire::In<wire::Scatter>& scatter);
  ~Scatter() override { leave_half_met(); }

  void start() override;
  void tick() override;
  Time since() const { return watchlist_.since(); }

  // Adds drafts that may have to wait for room. False if a failed destination has refused them.
  bool add(Drafts& drafts);
  // The bytes that must be obtainable before the next batch, of this size, may have its room.
  std::uint64_t wanted(std::uint64_t batch) const;
  // A batch has had its room, of which `bytes` stay on this node.
  void on_allocated(std::uint64_t bytes);
  void on_sealed(OwnerId owner) { owner_ = owner; }
  // A staged batch has been sealed, and has been stored or has failed.
  void on_sending() { ++sending_; }
  void on_sent();
  bool is_sending() const { return sending_ > 0; }

  // The room that it has had for objects that stay on this node.
  std::uint64_t held() const { return held_; }
  // When it last had a batch.
  Time served_at() const { return served_at_; }
  bool waits_for_room() const;
  bool is_local() const { return is_local_; }
  bool is_half_met() const { return is_half_met_; }
  // Whether these offers may be for its objects.
  bool may_have_made(const PushQueues::Origin& offers) const;
  bool is_preemptible() const { return is_preemptible_; }
  // REQUIRES: is_preemptible()
  void preempt();
  // The same for a local put, in favour of other nodes' calls. Its node cannot tell how much those
  // have yet to send, so the put begins again only when all of it fits, and then books its rest.
  void yield();
  // False unless it has been preempted.
  bool restart(const wire::Scatter& scatter);
  // Its first batch must then go behind the calls that its room was taken for.
  bool has_just_restarted() const { return has_restarted_ && served_at_ == Time::min(); }

 private:
  void flush() override;
  void refuse(Drafts& drafts);
  std::uint64_t left_in_memory(std::uint64_t batch) const;
  void leave_half_met();
  void lapse_if_idle();

  Watchlist watchlist_{transfer_, context_.now};
  std::vector<PeerId> failed_;  // Failed destinations that the worker has yet to be told of.
  List<Drafts> drafts_;
  std::uint64_t left_;  // The room that a put has yet to get.
  bool is_local_;       // It has no destination but this node.
  bool is_half_met_ = false;
  bool is_preemptible_;
  bool is_preempted_ = false;
  bool has_restarted_ = false;
  bool has_yielded_ = false;
  std::optional<wire::BacklogShare> booking_;  // While it is half met, if it has yielded.
  std::uint64_t held_ = 0;
  std::size_t sending_ = 0;       // Batches.
  std::optional<OwnerId> owner_;  // Of its objects, once it has any.
  Time served_at_ = Time::min();
  Time active_at_;  // When it last had a batch, or was waiting for one.
};

// A worker finds damage only after a Gather has ended, and then asks for the object again.
class Verify final : public Request {
 public:
  Verify(Worker& worker, wire::Tag tag, std::span<const Ref> refs);

  // When the call that has a Verify under this tag began. If there is none, it begins now.
  static Time start_of_call(Worker& worker, wire::Tag tag);

  void start() override {}

 private:
  Watchlist watchlist_{transfer_, context_.now};
};

}  // namespace plasmid
