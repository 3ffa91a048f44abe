// What a fetch asks of the Receiver, and what it gets back.
#pragma once

#include <limits>
#include <optional>

#include "base/containers.h"
#include "cluster/peers.h"
#include "transfer/flow/budget.h"

namespace plasmid {

// A class of traffic. Each lane has a window of its own, so that none waits behind another. A lone
// read belongs to a get of at most kLargestLoneRead in all, and its grant is express. So is that
// of a read that passes others which wait for a peer's disk. See journal/spilling.md.
enum class Lane : std::uint8_t {
  kLoneReads,
  kPastDisk,
  kSmallReads,
  kLargeReads,
  kPushes,
  kPrimaries,
  kRepairs
};
inline constexpr std::uint64_t kLargestLoneRead = 64 * kKiB;

inline bool is_express(Lane lane) { return lane <= Lane::kPastDisk; }
// Its objects come in the order in which they were offered.
inline bool is_offered(Lane lane) { return lane >= Lane::kPushes; }

struct Range {
  ObjectId object;
  std::uint32_t block = 0;
  Extent place;  // In the store.
  bool is_referable = false;
  wire::SwarmKey swarm{};
  std::uint32_t unit = 0;
  bool must_follow = false;  // It is of no use if it lands before its want's last grant.
  wire::Slicing slice{};
};

// The answer to a grant.
struct Landed {
  std::uint32_t block;
  std::uint32_t unit;
  Time granted_at;
  std::optional<wire::Holds> missing;  // Why the peer did not send the block.
  std::uint64_t checksum;              // Of the bytes that landed.
  Time vouched;                        // When the owner last said that the object was live.
  std::uint64_t slice_sum = 0;         // As in the Piece.
};

class Want;

// A grant that has no answer yet. An offer with bytes stands for one that was never sent.
struct Granted : ListHook<Granted>, wire::Grant {
  Granted(Want* for_want, Lane in, const Range& range, Window& window, std::uint64_t surcharge)
      : wire::Grant{.object = range.object,
                    .block = range.block,
                    .length = static_cast<std::uint32_t>(range.place.length),
                    .express = static_cast<std::uint8_t>(is_express(in)),
                    .referable = static_cast<std::uint8_t>(range.is_referable),
                    .marks = in == Lane::kRepairs    ? kYields
                             : in == Lane::kPastDisk ? kOnlyFromMemory
                                                     : std::uint8_t{},
                    .unit = range.unit,
                    .swarm = range.swarm,
                    .slice = range.slice},
        want(for_want),
        lane(in),
        place(range.place),
        charge(window, place.length, surcharge) {}

  Want* want;  // Null once revoked.
  Lane lane;
  Extent place;
  Charge charge;
  Time asked_at = charge.since();  // Its peer answers after this.
};

// A source of grants to one peer: a Run, the Download of a small object, or one source of a Swarm.
// Destroying a want revokes its grants.
class Want : public ListHook<Want> {
 public:
  explicit Want(Lane lane) : lane_(lane) {}
  Want(const Want&) = delete;
  Want& operator=(const Want&) = delete;

  PeerId peer() const { return peer_; }
  Lane lane() const { return lane_; }
  bool is_queued() const { return ListHook<Want>::is_linked(); }
  const List<Granted>& granted() const { return granted_; }
  std::uint32_t granted_count() const { return granted_count_; }

  // From here on the bytes of these grants drain to scratch, so that a range has one writer.
  template <class Predicate>
  void revoke_if(Predicate is_revoked) {
    for_each_member(granted_, [&](Granted& grant) {
      if (is_revoked(grant)) revoke(grant);
    });
  }
  void revoke(Granted& grant) {
    links_->finish_reading(stripe_from(peer_, grant.stripe));
    grant.want = nullptr;
    grant.unlink();
    --granted_count_;
  }

  // The block to grant next. A want that has none leaves the queue, until Receiver::queue().
  virtual std::optional<Range> choose() = 0;
  virtual void on_granted(const Range& /*range*/) {}
  // This call may destroy the want.
  virtual void on_piece(const Landed& piece) = 0;
  // The want is passed over while its peer owes this many bytes in its lane, to all wants together.
  virtual std::uint64_t share() const { return std::numeric_limits<std::uint64_t>::max(); }
  virtual bool is_in_swarm() const { return false; }
  // Whether its grants may wait for a busy peer's last answer, and so share a frame with others.
  virtual bool may_join() const { return false; }
  // Whether the Receiver may move it to Lane::kPastDisk.
  virtual bool may_pass_disk() const { return false; }

  // One bad checksum may be the wire's fault. This many in a row are the peer's.
  bool is_faulty() const { return mismatches >= 8; }
  // Pieces that were already on their way at the last mismatch count as the same fault. If this
  // node was frozen, the holder may have reset the link and reused the pages of all those pieces.
  void note_mismatch(Time granted_at, Time now) {
    if (mismatches > 0 && granted_at < last_mismatch_) return;
    ++mismatches;
    last_mismatch_ = now;
  }
  std::uint8_t mismatches = 0;  // In a row.

 protected:
  ~Want() { cancel(); }

  void cancel() {
    ListHook<Want>::unlink();
    revoke_if([](const Granted& /*grant*/) { return true; });
  }
  void change_lane(Lane lane) {
    cancel();
    lane_ = lane;
  }
  void aim_at(PeerId peer, Links& links) {
    cancel();
    if (std::exchange(peer_, peer) != peer) mismatches = 0;
    links_ = &links;
  }
  Granted* find_grant(std::uint32_t unit) {
    const auto found = std::ranges::find(granted_, unit, &Granted::unit);
    return found == granted_.end() ? nullptr : &*found;
  }
  // REQUIRES: it is another want's, to the same peer.
  void take_grant(Granted& grant) {
    --std::exchange(grant.want, this)->granted_count_;
    grant.unlink();
    granted_.push_back(grant);
    ++granted_count_;
  }

 private:
  friend class Receiver;

  Lane lane_;
  PeerId peer_ = kSelf;
  std::uint32_t granted_count_ = 0;
  Time last_mismatch_;
  Links* links_ = nullptr;
  List<Granted> granted_;
};

}  // namespace plasmid
