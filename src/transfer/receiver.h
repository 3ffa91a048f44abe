// Grants ranges to peers as the budget allows, and knows where each piece belongs when it comes.
// No payload arrives without a grant from here, which is what bounds a gather from any number of
// senders.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <limits>
#include <optional>
#include <span>

#include "base/pool.h"
#include "transfer/budget.h"
#include "transfer/peers.h"
#include "transfer/rests.h"
#include "transfer/turns.h"

namespace plasmid {

// Each has a window of its own, so that none waits in the queue of another. A lone read is
// one of a get that is small as a whole. Its grant is express.
enum class Lane : std::uint8_t { kLoneReads, kSmallReads, kLargeReads, kPushes };

inline constexpr std::uint64_t kLargestLoneRead = 64 * kKiB;

struct Range {
  ObjectId object;
  std::uint32_t block = 0;
  Extent place;  // In the store.
  bool is_referable = false;
};

class Want;

struct Granted : ListHook<Granted> {
  Granted(Want& for_want, Lane in, const Range& range, Window& window, std::uint64_t surcharge,
          Links& over)
      : want(&for_want),
        links(over),
        lane(in),
        block(range.block),
        place(range.place),
        charge(window, place.length, surcharge) {}

  // From here on its bytes drain to scratch, so a range has one writer.
  void revoke();

  Want* want;  // Null once revoked.
  Links& links;
  Lane lane;
  std::uint32_t block;
  Extent place;
  Charge charge;
};

// Something to be asked of one peer. Destroying it revokes its grants.
class Want : public ListHook<Want> {
 public:
  Want(PeerId peer, Lane lane) : peer_(peer), lane_(lane) {}
  Want(const Want&) = delete;
  Want& operator=(const Want&) = delete;

  PeerId peer() const { return peer_; }
  const List<Granted>& granted() const { return granted_; }
  std::uint32_t granted_count() const { return granted_count_; }

  // What it would ask for now. With nothing, it is not asked again until it is queued again.
  virtual std::optional<Range> choose() = 0;
  virtual void on_granted(std::uint32_t block) = 0;
  // It asks for nothing while its peer owes so many bytes in its lane, to it or to other wants.
  virtual std::uint64_t share() const { return std::numeric_limits<std::uint64_t>::max(); }

 protected:
  ~Want() {
    for (Granted& grant : granted_) grant.revoke();
  }

 private:
  friend class Receiver;

  PeerId peer_;
  Lane lane_;
  std::uint32_t granted_count_ = 0;
  List<Granted> granted_;
};

class Receiver {
 public:
  struct Landed {
    Want* want;  // Null if it was revoked.
    std::uint32_t block;
    Time granted_at;
  };

  Receiver(const Context& context, Peers& peers, Budget& budget, Rests& rests);

  void queue(Want& want);
  // From grant to landing, lately, for the peer and lane of this want. Zero if none has landed.
  Duration latency_of(const Want& want) const;
  const Window& window(Lane lane) const { return windows_[static_cast<std::size_t>(lane)]; }

  // Puts the grants that these pieces answer first, in their order. False if there are none such.
  bool match(PeerId peer, std::span<const wire::Piece> pieces);
  // These two REQUIRE that the piece was matched.
  std::optional<Extent> place_of(PeerId peer, std::size_t index) const;
  Landed land(PeerId peer, const wire::Piece& piece);

  // REQUIRES: the peer's wants have been destroyed.
  void on_reset(PeerId peer) { inlets_.erase(peer); }

  // Acknowledges what has landed, and grants what fits.
  void flush();
  Time deadline() const;
  std::uint64_t received_bytes() const { return received_bytes_; }

 private:
  static constexpr std::size_t kLanes = 4;
  struct Inlet;

  struct Queue : Turn {
    Inlet* inlet = nullptr;
    List<Want> wants;
    List<Want> at_share;  // Until a piece lands.
    std::uint64_t owed_bytes = 0;
    Duration latency{};
  };

  struct Inlet : ListHook<Inlet> {
    explicit Inlet(PeerId id) : peer(id) {
      for (Queue& queue : queues) queue.inlet = this;
    }

    PeerId peer;
    std::array<Queue, kLanes> queues;
    std::deque<Pool<Granted>::Pointer> granted;
    Distance distance;
    std::optional<Peers::Exchange> exchange;  // While anything is granted, even if it is revoked.
    std::uint64_t to_acknowledge = 0;
    bool has_delivered = false;  // Since the last grant.
  };

  Step grant_next(Queue& queue, Window& window);
  void grant(Queue& queue, Want& want, const Range& range, Window& window);

  const Context& context_;
  Peers& peers_;
  Rests& rests_;
  std::array<Window, kLanes> windows_;
  std::array<Turns<Queue>, kLanes> turns_;
  std::size_t first_lane_ = 0;
  Pool<Granted> pool_;
  StableMap<PeerId, Inlet> inlets_;
  List<Inlet> to_acknowledge_;
  std::uint64_t received_bytes_ = 0;
};

}  // namespace plasmid
