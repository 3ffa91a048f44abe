// Bounds the payload in flight: granted and not yet landed, or sent and not yet acknowledged.
//
// The Budget is the hard ceiling. It has a half for each direction, or two nodes could each fill up
// with grants and neither send. Under it, a Window keeps in flight only what fills the link, since
// more is just a queue in front of small fetches. A Charge that is overdue leaves its window, so a
// stalled peer delays no other, but stays under the ceiling until it is settled or reset.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/list.h"
#include "base/units.h"
#include "transfer/context.h"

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

  // Every window grows by this much, within its usual bound. See Rests.
  void set_extra_window(std::uint64_t bytes) { extra_window_ = bytes; }

 private:
  friend class Charge;
  friend class Window;

  std::uint64_t half_;
  std::array<std::uint64_t, 2> used_{};
  std::uint64_t peak_ = 0;
  std::uint64_t extra_window_ = 0;
  Time last_lone_read_ = Time::min();
};

class Charge;

// How long a piece takes to or from one peer when it queues behind no other.
class Distance {
 public:
  void note(Duration latency, bool was_alone) {
    least_ = std::min(least_, latency);
    is_known_ = is_known_ || was_alone;
  }

  // Zero until a piece has gone alone. A window that took its own queue for distance would grow
  // without end.
  Duration known() const { return is_known_ ? least_ : Duration(); }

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
  // More are likely to follow, so for a while all of the node's windows keep their queues short.
  void note_lone_read() { budget_.last_lone_read_ = context_.now; }
  bool has_room() const;
  bool is_under_ceiling(std::uint64_t length) const;

  // What it takes of the window, beyond its bytes, to turn to another peer for small objects. See
  // journal/small-objects-again.md.
  std::uint64_t cost_of_exchange() const;

  // How many pieces of this length it holds, if they come from so many peers.
  std::uint64_t pieces_of(std::uint64_t length, std::size_t peers) const;

  struct Pace {
    Duration longest_wait{};  // Of what is in flight and not overdue.
    double bytes_per_second = 0;

    bool is_fast() const { return bytes_per_second > 250e6; }
  };
  Pace pace() const;

  void expire();
  Time deadline() const;

 private:
  friend class Charge;

  std::uint64_t size_with(Duration slack) const;
  void leave(Charge& charge);
  void measure(std::uint64_t bytes, Duration latency, Duration distance);
  Duration patience() const;

  const Context& context_;
  Budget& budget_;
  Direction direction_;

  List<Charge> charges_;  // Those not overdue, oldest first.
  std::uint64_t bytes_ = 0;
  std::uint64_t count_ = 0;

  double bytes_per_second_ = 0;
  Time sample_start_;
  std::uint64_t sample_bytes_ = 0;
  double sample_byte_seconds_ = 0;  // Of distance.
  double bytes_under_way_ = 0;      // What the peers' distances hold at the measured rate.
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

  bool is_overdue() const { return !is_linked(); }
  Time since() const { return since_; }

 private:
  friend class Window;

  Window& window_;
  std::uint64_t bytes_;
  std::uint64_t bytes_in_window_;
  Time since_;
  bool is_alone_;
};

}  // namespace plasmid
