// Lets the destination of a long push probe, from the start, every party that the push will need.
//
// The Detector counts a silence only while something watches, and offers come a window at a time.
// Without a forecast, each window could wait a new timeout, and so could each silent owner or home.
#pragma once

#include <map>
#include <optional>
#include <span>

#include "transfer/detector.h"

namespace plasmid {

// A Party, by its address.
struct Need {
  auto operator<=>(const Need&) const = default;

  Address node;
  std::optional<OwnerId> owner{};
};

// The sender's end: what each destination has been told, and for how many orders.
class Forecasts {
 public:
  explicit Forecasts(Peers& peers) : peers_(peers) {}

  void add(PeerId to, std::span<const Need> needs);
  // REQUIRES: they were added.
  void remove(PeerId to, std::span<const Need> needs);
  // The destination has forgotten them, so it is told again.
  void on_reset(PeerId to);

 private:
  void send(PeerId to, const Need& need, bool is_over);

  Peers& peers_;
  std::map<PeerId, std::map<Need, std::size_t>> orders_;
};

// The destination's end.
class Expected {
 public:
  Expected(Peers& peers, Detector& detector) : peers_(peers), detector_(detector) {}

  void on_expect(PeerId sender, const wire::Expect& expect);
  void on_reset(PeerId sender) { senders_.erase(sender); }

 private:
  struct FromPeer {
    FromPeer(Detector& detector, PeerId id) : sender(detector, Party{id}) {}

    Detector::Watch sender;  // If it falls silent, its link is reset, which ends these watches.
    std::map<Need, Detector::Watch> watches;
  };

  Peers& peers_;
  Detector& detector_;
  StableMap<PeerId, FromPeer> senders_;
};

// For one order, and for one sender at a destination. A party beyond that is probed only once an
// offer needs it.
inline constexpr std::size_t kMostNeeds = 4096;

}  // namespace plasmid
