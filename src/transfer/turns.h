// Shares a window among peers by deficit round robin, in bytes. The ring holds only peers that may
// be able to move, so the work for each piece does not depend on how much is queued.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/list.h"
#include "transfer/budget.h"

namespace plasmid {

// What came of offering a peer the chance to move one piece.
struct Step {
  enum class Kind : std::uint8_t {
    kMoved,
    kIdle,       // It leaves the ring until it joins again.
    kAtCeiling,  // It keeps its turn, so that small pieces cannot starve a large one.
  };

  Kind kind;
  std::uint64_t length = 0;
};

// A peer's place in the ring, and how many bytes it may still move.
struct Turn : ListHook<Turn> {
  std::int64_t credit = 0;  // A piece may overdraw it. The debt is paid in missed turns.
  std::int64_t dealt = 0;   // All its credit so far, to tell how far it is behind the others.
};

// A peer with an overdue piece gets no more, unless it is still delivering and about to run dry. On
// a slow link large pieces are always overdue, and it would lose its share between rounds.
inline bool is_stalled(const Charge& oldest, std::size_t in_flight, bool has_delivered_since_last) {
  constexpr std::size_t kEnoughToKeepBusy = 4;
  return oldest.is_overdue() && (!has_delivered_since_last || in_flight >= kEnoughToKeepBusy);
}

template <class Member>
class Turns {
 public:
  void join(Member& member) { enlist(ring_, member); }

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
