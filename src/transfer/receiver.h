// Grants ranges to peers as the budget allows, and knows where each piece belongs when it comes.
// No payload arrives without a grant from here, which is what bounds a gather from any number of
// senders.
#pragma once

#include <array>
#include <deque>
#include <limits>
#include <optional>

#include "base/containers.h"
#include "transfer/budget.h"
#include "transfer/congestion_window.h"
#include "transfer/detector.h"

namespace plasmid {

// A class of traffic. Each lane has a window of its own, so that none waits behind another. A lone
// read belongs to a get of at most kLargestLoneRead in all, and its grant is express.
enum class Lane : std::uint8_t { kLoneReads, kSmallReads, kLargeReads, kPushes, kPrimaries };
inline constexpr std::uint64_t kLargestLoneRead = 64 * kKiB;

// Its objects come in the order in which they were offered.
inline bool is_offered(Lane lane) { return lane == Lane::kPushes || lane == Lane::kPrimaries; }

struct Range {
  ObjectId object;
  std::uint32_t block = 0;
  Extent place;  // In the store.
  bool is_referable = false;
  wire::SwarmKey swarm{};
  std::uint32_t unit = 0;
};

// The answer to a grant.
struct Landed {
  std::uint32_t block;
  std::uint32_t unit;
  Time granted_at;
  std::optional<wire::Holds> missing;  // Why the peer did not send the block.
  std::uint64_t checksum;              // Of the bytes that landed.
  Time vouched;                        // When the owner last said that the object was live.
};

class Want;

// A grant that has been sent, and has no answer yet.
struct Granted : ListHook<Granted> {
  Granted(Want& for_want, Lane in, const Range& range, Window& window, std::uint64_t surcharge)
      : want(&for_want),
        lane(in),
        block(range.block),
        unit(range.unit),
        place(range.place),
        charge(window, place.length, surcharge) {}

  Want* want;  // Null once revoked.
  Lane lane;
  std::uint32_t block;
  std::uint32_t unit;
  Extent place;
  Charge charge;
};

// A source of grants to one peer: the Download of a small object, or one source of a Swarm.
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
      if (!is_revoked(grant)) return;
      links_->finish_reading(peer_);
      grant.want = nullptr;
      grant.unlink();
      --granted_count_;
    });
  }

  // The block to grant next. A want that has none leaves the queue, until Receiver::queue().
  virtual std::optional<Range> choose() = 0;
  virtual void on_granted(const Range& /*range*/) {}
  // This call may destroy the want.
  virtual void on_piece(const Landed& piece) = 0;
  // The want is passed over while its peer owes this many bytes in its lane, to all wants together.
  virtual std::uint64_t share() const { return std::numeric_limits<std::uint64_t>::max(); }
  virtual bool is_in_swarm() const { return false; }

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
  void aim_at(PeerId peer, Links& links) {
    cancel();
    if (std::exchange(peer_, peer) != peer) mismatches = 0;
    links_ = &links;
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

class Receiver {
 public:
  Receiver(const Context& context, Peers& peers, Detector& detector, Budget& budget);

  void queue(Want& want);
  // From grant to landing, lately, for the peer and lane of this want. Zero if none has landed.
  Duration latency_of(const Want& want) const;
  const Window& window(Lane lane) const { return windows_[static_cast<std::size_t>(lane)]; }

  // Moves the grants that these pieces answer to the front, in the pieces' order. False if a piece
  // answers no grant, or has the wrong length.
  bool match(PeerId peer, std::span<const wire::Piece> pieces);
  // These three REQUIRE that a piece was matched. `checksum` is of the bytes at place_of().
  std::optional<Extent> place_of(PeerId peer, std::size_t index) const;
  void on_payload(PeerId peer);
  void land(PeerId peer, const wire::Piece& piece, std::uint64_t checksum);

  // A peer has stalled if it owes pieces, and has sent no byte for several of its round trips.
  bool is_stalled(PeerId peer) const;
  // All stalled peers, or none if the last look was too recent.
  std::vector<PeerId> find_stalled();

  // What the present connection to a peer has done for this node's fetches.
  struct Yield {
    std::uint64_t sound_bytes = 0;  // Of pieces that matched their checksums.
    bool is_held_back = false;      // It owes nothing, since its wants are waiting for the budget.
    Ticks stalled_for = 0;          // While it owed pieces.
  };
  Yield yield_of(PeerId peer) const;
  void note_sound_piece(PeerId peer, std::uint64_t length) {
    inlets_.at(peer)->sound_bytes += Window::cost_of(length);
  }

  // Cancels the peer's wants.
  void on_limit(PeerId peer, std::uint64_t grants);
  void on_reset(PeerId peer);

  void on_pong(PeerId link, Time asked);
  void tick() { congestion_.tick(budget_.used(Direction::kReceiving)); }

  // Acknowledges what has landed, and grants what fits.
  void flush();
  Time deadline() const;

  std::uint64_t received_bytes() const { return received_bytes_; }

 private:
  static constexpr std::size_t kLanes = 5;

  struct Inlet;
  struct Owing;

  struct Queue : Turn {
    Inlet* inlet = nullptr;
    List<Want> wants;
    List<Want> at_share;  // Wants that have reached their share(), until a piece lands.
    std::uint64_t owed_bytes = 0;
    std::size_t owed_pieces = 0;
    Duration latency{};
  };

  // All that is wanted from one peer.
  struct Inlet : ListHook<Inlet>, ListHook<Owing> {
    explicit Inlet(PeerId id) : peer(id) {
      for (Queue& queue : queues) queue.inlet = this;
    }

    PeerId peer;
    std::array<Queue, kLanes> queues;
    std::deque<Pool<Granted>::Pointer> granted;
    Distance distance;
    std::optional<InFlight> in_flight;       // While anything is granted, even if it is revoked.
    std::optional<std::size_t> most_grants;  // Once the peer has said.
    std::uint64_t to_acknowledge = 0;
    std::uint64_t sound_bytes = 0;
    Time last_progress;
    Duration longest_latency{};  // A maximum that decays with each piece.
    bool has_delivered = false;  // Since the last grant.
    bool is_stalled = false;
  };

  bool must_hold_back(const Queue& queue, Lane lane) const;
  Step grant_next(Queue& queue, Window& window);
  void grant(Queue& queue, Want& want, const Range& range, Window& window);
  void note_latency(Queue& queue, Duration latency);

  const Context& context_;
  Peers& peers_;
  Detector& detector_;
  const Budget& budget_;
  CongestionWindow congestion_;
  std::array<Window, kLanes> windows_;
  std::array<RoundRobin<Queue>, kLanes> turns_;
  std::size_t first_lane_ = 0;
  Pool<Granted> pool_;
  StableMap<PeerId, Inlet> inlets_;
  List<Inlet> to_acknowledge_;
  List<Inlet, Owing> owing_;
  Time next_look_ = kNever;  // For stalls.
  Duration mean_latency_{};  // Of all peers.
  std::uint64_t received_bytes_ = 0;
};

}  // namespace plasmid
