// Asks other nodes, the witnesses, whether they have sound primaries of this node's copies.
//
// The question is an offer. Its receiver hashes the copy that it has, refuses if it is draining,
// and says Stored only of a primary. So pushes supply the windows, the repeats and the timeouts.
#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <tuple>
#include <vector>

#include "ownership/holder/shares.h"
#include "replication/takers.h"
#include "transfer/push/push_queues.h"

namespace plasmid {

class Vouches {
 public:
  // Tells the answers to one handover of an object from those to an earlier one.
  using Serial = std::uint64_t;

  struct Answer {
    ObjectId object;
    Serial serial;
    PeerId witness;
    Failure refusal;
  };

  Vouches(const Context& context, const Detector& detector, Shares& shares, Takers& takers,
          PushQueues& pushes)
      : context_(context), detector_(detector), shares_(shares), takers_(takers), pushes_(pushes) {}

  // With any `keep` but kVouch, a witness that has no primary makes one.
  void ask(PeerId witness, const Ref& ref, Serial serial, wire::Keep keep = wire::Keep::kVouch,
           wire::Resort resort = wire::Resort::kNone);
  // Only a few objects move at a time, so that a drain that is cut off has not wasted its link on
  // halves. Their bytes may grow with those that have arrived.
  bool may_move_more() const;
  void send();
  // A handover that can turn to another node need not wait a whole timeout for a silent one.
  // Its silence counts as a refusal. So does a taker that answers and yet takes nothing, as
  // when its disk hangs or its link drops large packets.
  void give_up_on_the_stalled();
  bool has_answers() const { return !answered_.empty(); }
  std::vector<Answer> take_answers();

  void on_stored(PeerId peer, const wire::Stored& stored);
  void on_progress(PeerId taker) { progress_at_[taker] = context_.ticks; }
  // The incarnation in which each witness first answered.
  const std::map<PeerId, std::uint64_t>& lives() const { return lives_; }
  // Takes back all questions, and forgets all witnesses.
  void clear();

 private:
  struct Batch {
    // An offer that may wait for room must not hold up those that would fit.
    bool moves() const {
      return order->keep == wire::Keep::kIfRoomy || order->keep == wire::Keep::kIfItFits;
    }

    std::shared_ptr<PushOrder> order = std::make_shared<PushOrder>();
    std::vector<Serial> serials;
    std::uint64_t bytes = 0;
    bool is_patient = true;
    Ticks sent_at = 0;
  };

  void send(Batch batch);
  bool is_stuck(const Batch& batch) const;

  const Context& context_;
  const Detector& detector_;
  Shares& shares_;
  Takers& takers_;
  PushQueues& pushes_;
  std::map<std::tuple<PeerId, OwnerId, wire::Keep, wire::Resort>, Batch> unsent_;
  std::list<Batch> sent_;
  std::list<Batch> answered_;
  std::uint64_t moving_ = 0;
  std::uint64_t moving_bytes_ = 0;
  std::uint64_t moved_bytes_ = 0;
  Map<PeerId, Ticks> progress_at_;
  Set<PeerId> asked_;
  Set<PeerId> warned_;  // They have answered an offer that told of a loss.
  std::map<PeerId, std::uint64_t> lives_;
};

}  // namespace plasmid
