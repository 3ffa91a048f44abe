// The placements that an owner has ordered from its node, and the objects that wait for a turn.
//
// Placements that would get stuck together form a flow. They are batched and limited by flow, so
// that no number of repairs which cannot be made holds up one that can.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "ownership/directory/holders.h"

namespace plasmid {

struct Flow {
  auto operator<=>(const Flow&) const = default;

  HolderIndex from;
  HolderIndex to;
  wire::Keep keep;
  int size_class;
  bool is_for_put = false;
};

struct Placement : Flow {
  std::vector<std::uint64_t> numbers{};
};

class Placements {
 public:
  // Bounds the memory for a repair of any size, and what a new put has to wait behind.
  static constexpr std::size_t kMost = 4 * wire::kMostItems;

  struct Parked {
    std::uint64_t number;
    bool is_swept;  // A sweep found it. These alternate with the others, for which calls wait.
  };

  Placements(const Holders& holders, Buffer& outbox) : holders_(holders), outbox_(outbox) {}

  // Sets a bound below kMost, for what is added from now on.
  void limit(std::size_t most) { most_ = most; }
  std::size_t most() const { return most_; }
  // For what is sent from now on. See wire::Place.
  void set_follows_loss(bool follows) { follows_loss_ = follows; }
  void on_loss() { told_of_loss_.emplace(); }

  bool has_room(const Flow& flow) const;
  // Returns the tag of the placement that the object has joined. REQUIRES: has_room(flow).
  wire::Tag add(const Flow& flow, const Ref& ref);
  // Orders all that has been added.
  void send();

  // Null if it has been cancelled.
  const Placement* find(wire::Tag tag) const;
  Placement take(wire::Tag tag);
  std::map<wire::Tag, Placement> cancel_if(const std::function<bool(const Placement&)>& is_void);
  std::vector<HolderIndex> destinations() const;

  // REQUIRES: !has_room(flow).
  void park(const Flow& flow, const Parked& object);
  // An object whose flow has room again.
  std::optional<Parked> unpark();
  bool may_unpark() const { return !eased_.empty(); }
  bool has_parked() const { return parked_ > 0; }
  std::size_t parked() const { return parked_; }

 private:
  struct Line {
    std::size_t placing = 0;
    std::array<std::deque<std::uint64_t>, 2> parked;  // By is_swept.
    bool was_swept = false;                           // The last object to leave.

    bool has_parked() const { return !parked[0].empty() || !parked[1].empty(); }
  };

  // A placement that has not been sent yet.
  struct Batch {
    wire::Tag tag = 0;
    std::vector<Ref> refs;
    std::uint64_t bytes = 0;
  };

  void send(const Flow& flow, Batch& batch);

  const Holders& holders_;
  Buffer& outbox_;
  std::map<wire::Tag, Placement> placements_;
  std::map<Flow, Line> lines_;  // Of the flows that have objects, in placements or parked.
  std::set<Flow> eased_;        // These have parked objects, and a placement of theirs has ended.
  std::map<Flow, Batch> batches_;
  std::size_t most_ = kMost;
  std::size_t placing_ = 0;
  Map<HolderIndex, std::size_t> placing_from_;
  std::size_t parked_ = 0;
  bool follows_loss_ = false;
  std::optional<Set<HolderIndex>> told_of_loss_;  // The destinations since the latest, if any.
  wire::Tag next_tag_ = wire::Tag{1} << 63U;      // Clear of the tags of the worker's own calls.
};

}  // namespace plasmid
