// A stream, a scatter and a get with `verify` each reach their node in several steps. They have the
// Detector watch all that they will need from their start, so that no step begins a new timeout.
#pragma once

#include <map>

#include "requests/request.h"

namespace plasmid {

class Watchlist {
 public:
  Watchlist(Transfer& transfer, Time since) : transfer_(transfer), since_(since) {}

  Time since() const { return since_; }
  void add_node(const Address& node);
  void add_object(const Ref& ref);
  // Adds a node that the call has only now heard of, and pings it at once.
  const Detector::Watch& probe(PeerId node);
  // A job's later objects may need any member, as a steward or a holder, and must not give it a new
  // timeout. So all are probed, if a failure may be why the call stands still.
  void on_standing_still();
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
  bool has_objects_of_jobs_ = false;
  Map<PeerId, Detector::Watch> nodes_;
  std::map<PeerId, Detector::Watch> others_;
  std::map<std::pair<OwnerId, Address>, Detector::Watch> owners_;
};

// A worker finds damage only after a Gather has ended, and then asks for the object again.
class Verify final : public Request {
 public:
  Verify(Worker& worker, wire::Tag tag, std::span<const Ref> refs);

  // When the call that has a Verify under this tag began. If there is none, it begins now.
  static Time start_of_call(Worker& worker, wire::Tag tag);

  void start() override {}

  // What a RangeClaim has got for an object: a pin of its copy, or a room for its ranges. It lasts
  // until the call ends, or the object's own request takes it.
  struct Claimed {
    Pin pin{};
    bool is_room = false;
  };
  void hold(const ObjectId& id, Claimed claimed) { claimed_[id] = std::move(claimed); }
  static const Claimed* find_claimed(Worker& worker, wire::Tag tag, const ObjectId& id);
  static Claimed take_claimed(Worker& worker, wire::Tag tag, const ObjectId& id);

 private:
  Map<ObjectId, Claimed> claimed_;
  Watchlist watchlist_{transfer_, context_.now};
};

}  // namespace plasmid
