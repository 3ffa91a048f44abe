// Bounds the payload in flight: granted and not yet landed, or sent and not yet acknowledged.
//
// The Budget is the hard ceiling. It has a half for each direction, or two nodes could each fill up
// with grants and neither send. Under it, a Window keeps in flight only what fills the link, since
// more is just a queue in front of small fetches. A Charge that is overdue leaves its window, so a
// stalled peer delays no other, but stays under the ceiling until it is settled or reset. While the
// stall may be that of this node's own link, overdue charges make way for only a second window.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/containers.h"
#include "base/units.h"
#include "cluster/context.h"
#include "cluster/detector/own_link.h"

namespace plasmid {

enum class Direction : std::uint8_t { kSending, kReceiving };

class Budget {
 public:
  static constexpr std::uint64_t kSmallest = kMiB;  // Each half holds a block.

  explicit Budget(std::uint64_t bytes) : half_(bytes / 2) {}

  std::uint64_t half() const { return half_; }
  std::uint64_t used(Direction direction) const { return used_[static_cast<int>(direction)]; }
  std::uint64_t used() const { return used_[0] + used_[1]; }
  std::uint64_t peak() const { return peak_; }

  // Standing credit is not in flight, but may be at any moment. See Credits.
  std::uint64_t lent() const { return lent_; }
  void set_lent(std::uint64_t bytes) { lent_ = bytes; }
  std::uint64_t promised(Direction direction) const {
    return used(direction) + (direction == Direction::kReceiving ? lent_ : 0);
  }
  bool leaves_room_for_block(Direction direction, std::uint64_t bytes) const {
    return promised(direction) + bytes + (kSmallest / 2) <= half_;
  }

  void take(Direction direction, std::uint64_t bytes) {
    used_[static_cast<int>(direction)] += bytes;
    peak_ = std::max(peak_, used());
  }
  void give_back(Direction direction, std::uint64_t bytes) {
    used_[static_cast<int>(direction)] -= bytes;
  }

  void note_delivery(Direction direction, std::uint64_t bytes, Time now);

 private:
  friend class Window;

  struct Samples {
    Time start;
    std::uint64_t bytes = 0;
    std::array<double, 2> last_rates{};
  };

  std::uint64_t half_;
  std::array<std::uint64_t, 2> used_{};
  std::uint64_t lent_ = 0;
  std::uint64_t peak_ = 0;
  Time short_until_ = Time::min();  // See Window::note_lone_read().
  std::array<Samples, 2> samples_{};
  // The best rate that all windows of one direction together have kept up for several samples. The
  // link is at least as fast. One window's rate would show only what the others had left to it.
  double link_rate_ = 0;
};

class Charge;

// The latency of a piece to or from one peer when it queues behind no other: the path's base round
// trip.
class Distance {
 public:
  void note(Duration latency, bool was_alone) {
    least_ = std::min(least_, latency);
    is_known_ = is_known_ || was_alone;
  }

  // Zero until a piece has gone alone. A window that took its own queue for distance would grow
  // without end.
  Duration known() const { return is_known_ ? least_ : Duration(); }
  Duration least() const { return least_; }

 private:
  Duration least_ = Duration::max();
  bool is_known_ = false;
};

class Window {
 public:
  Window(const Context& context, Budget& budget, Direction direction)
      : context_(context), budget_(budget), direction_(direction) {}

  // Even an empty piece costs its bookkeeping.
  static std::uint64_t cost_of(std::uint64_t length) {
    return std::max<std::uint64_t>(length, 256);
  }

  // Follows the rate and the delay that were measured.
  std::uint64_t size() const;
  // More lone reads are likely to follow, so for a while all of the node's windows keep their
  // queues short. That costs a busy link much of its rate, so each read buys only a little time.
  void note_lone_read();
  // See CongestionWindow.
  void set_limit(std::optional<std::uint64_t> bytes) { limit_ = bytes; }
  bool has_room() const;
  bool is_under_ceiling(std::uint64_t length) const;
  bool leaves_room_for_block(std::uint64_t length) const {
    return budget_.leaves_room_for_block(direction_, cost_of(length));
  }

  // The surcharge, in bytes of the window, for the first grant of small objects to a peer that owes
  // none. See journal/small-objects.md.
  std::uint64_t cost_of_exchange() const;

  // How many pieces of `length` the window holds, when they come from `peers` sources.
  std::uint64_t pieces_of(std::uint64_t length, std::size_t peers) const;

  // How long a Charge may be out before it is overdue.
  Duration patience() const;
  // Without `own_link`, that is taken to work.
  void expire(OwnLink* own_link = nullptr);
  Time deadline() const;

 private:
  friend class Charge;

  std::uint64_t size_with(Duration slack) const;
  std::uint64_t size_in_swarm() const;
  void leave(Charge& charge);
  void measure(std::uint64_t bytes, Duration latency, Duration distance);
  Time late_deadline() const;

  const Context& context_;
  Budget& budget_;
  Direction direction_;
  std::optional<std::uint64_t> limit_;

  List<Charge> charges_;  // Those not overdue, oldest first.
  std::uint64_t bytes_ = 0;
  std::uint64_t count_ = 0;
  // Those that became overdue while the link was congested, and those whose peers cannot be blamed
  // yet. Together they may add only a second window.
  List<Charge> late_;
  List<Charge> unblamed_;
  std::uint64_t late_bytes_ = 0;
  std::uint64_t late_count_ = 0;
  Time last_late_delivery_ = Time::min();

  double bytes_per_second_ = 0;
  double fastest_piece_ = 0;  // Its bytes over its latency, lately. The link is at least as fast.
  Time sample_start_;
  std::uint64_t sample_bytes_ = 0;
  double sample_byte_seconds_ = 0;  // The sum of bytes times their peer's Distance.
  double bytes_under_way_ = 0;      // The bandwidth-delay product of all peers.
  Duration least_latency_ = std::chrono::seconds(1);
  Duration usual_latency_ = std::chrono::milliseconds(25);
};

// One piece's share of a window and of the budget.
class Charge : public ListHook<Charge> {
 public:
  // `surcharge` counts in the window alone.
  Charge(Window& window, std::uint64_t length, std::uint64_t surcharge = 0);
  Charge(const Charge&) = delete;
  Charge& operator=(const Charge&) = delete;
  ~Charge();

  // The piece got through, which tells the window about the link.
  void note_delivery(Distance& distance);

  bool is_overdue() const { return is_overdue_; }
  Time since() const { return since_; }
  std::uint64_t bytes() const { return bytes_; }

 private:
  friend class Window;

  Window& window_;
  std::uint64_t bytes_;
  std::uint64_t bytes_in_window_;
  Time since_;
  bool is_alone_;
  bool is_overdue_ = false;
};

// What came of offering a peer the chance to move one piece.
struct Step {
  enum class Kind : std::uint8_t {
    kMoved,
    kIdle,       // The peer leaves the ring until it joins again.
    kAtCeiling,  // The peer keeps its turn, so that small pieces cannot starve a large one.
  };

  Kind kind;
  std::uint64_t length = 0;
};

// A peer's place in the ring, and how many bytes it may still move.
struct Turn : ListHook<Turn> {
  std::int64_t credit = 0;  // A piece may overdraw it. The debt is paid in missed turns.
  std::int64_t dealt = 0;   // All its credit so far, to tell how far it is behind the others.
};

// A peer with an overdue piece gets no more, unless it is still delivering and has few in flight.
// Without that exception a slow link, where large pieces are always overdue, would idle between
// rounds.
inline bool must_wait(const Charge& oldest, std::size_t in_flight, bool has_delivered_since_last) {
  constexpr std::size_t kEnoughToKeepBusy = 4;
  return oldest.is_overdue() && (!has_delivered_since_last || in_flight >= kEnoughToKeepBusy);
}

// Shares a window among peers by deficit round robin, in bytes. The ring holds only peers that may
// be able to move, so the work for each piece does not depend on how much is queued.
template <class Member>
class RoundRobin {
 public:
  void join(Member& member) { enlist(ring_, member); }
  bool empty() const { return ring_.empty(); }

  // Calls `step(member)` until the window is full or no member can move. False if it stopped at the
  // budget's ceiling. A member that has missed turns gets longer ones, which make up for at most
  // `most_owed` bytes.
  template <class TakeStep>
  bool run(const Window& window, TakeStep step, std::int64_t most_owed = 0) {
    if (ring_.empty()) return true;
    // A turn is worth a packet and a system call.
    const auto quantum = static_cast<std::int64_t>(std::max(60 * kKiB, window.size() / 8));
    while (!ring_.empty() && window.has_room()) {
      Member& member = ring_.front();
      if (member.credit <= 0) deal(member, quantum, most_owed);
      const Step::Kind last = spend(member, step);
      if (last == Step::Kind::kAtCeiling) return false;
      ring_.pop_front();
      if (last == Step::Kind::kMoved) {
        ring_.push_back(member);
      } else {
        member.dealt -= std::exchange(member.credit, 0);
      }
    }
    return true;
  }

 private:
  void deal(Member& member, std::int64_t quantum, std::int64_t most_owed) {
    member.dealt = std::max(member.dealt, most_dealt_ - most_owed);
    const std::int64_t turn = std::clamp(most_dealt_ - member.dealt, quantum, 2 * quantum);
    member.credit += turn;
    member.dealt += turn;
    most_dealt_ = std::max(most_dealt_, member.dealt);
  }

  template <class TakeStep>
  static Step::Kind spend(Member& member, TakeStep& step) {
    while (member.credit > 0) {
      const Step taken = step(member);
      if (taken.kind != Step::Kind::kMoved) return taken.kind;
      member.credit -= static_cast<std::int64_t>(Window::cost_of(taken.length));
    }
    return Step::Kind::kMoved;
  }

  List<Member, Turn> ring_;
  std::int64_t most_dealt_ = 0;
};

}  // namespace plasmid
