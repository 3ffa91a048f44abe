// The holders of objects that have several copies, for all of a node's owners together.
//
// An owner must learn that such a holder has fallen silent even if only the path from here is cut,
// which the view would not show. So the node pings each of them now and then, however many owners
// rely on it. The owners hear nothing unless a pong is late, and then have the holder probed.
//
// The pings have a fixed budget, so an idle node's work does not grow with the cluster. Beyond
// kMostPings * kPingAfter holders each is asked less often, and TCP's keepalives show such a cut:
// it breaks the link, which has the owners probe the holder.
#pragma once

#include <set>
#include <utility>
#include <vector>

#include "cluster/detector/detector.h"

namespace plasmid {

class Guards {
 public:
  // From a holder's last proof to the next ping, and from there to the owners' warning. With their
  // own probe after that, they learn of a loss within one and a half timeouts.
  static constexpr Ticks kPingAfter = 8;
  static constexpr Ticks kWarnAfter = 2;
  static_assert(kPingAfter + kWarnAfter + Detector::kProbeAfter + Detector::kPatience <
                kTicksPerTimeout * 3 / 2);
  static constexpr std::size_t kMostPings = 16;  // In a tick.

  Guards(const Context& context, Peers& peers, Detector& detector)
      : context_(context), peers_(peers), detector_(detector) {}

  // Once for each owner. REQUIRES: each remove() follows an add().
  void add(PeerId holder, const membership::View& view);
  void remove(PeerId holder);
  // To a ping or to an offer.
  void on_answer(PeerId holder, Time asked);
  void on_view_changed(PeerId holder, const membership::View& view);

  // Returns the holders whose owners are to be warned.
  std::vector<PeerId> tick();
  bool idle() const { return guards_.empty(); }

 private:
  struct Guard {
    std::uint32_t owners = 0;
    bool is_absent = false;         // By the view.
    std::uint64_t incarnation = 0;  // The same.
    Ticks due = 0;                  // For a ping.
  };

  void ping_at(PeerId holder, Guard& guard, Ticks due);
  void leave_alone(PeerId holder, const Guard& guard);

  const Context& context_;
  Peers& peers_;
  Detector& detector_;
  bool are_kept_alive_ = false;  // All the holders' links.
  Map<PeerId, Guard> guards_;
  // A holder is in one of these, unless it is absent and its owners have been warned.
  std::set<std::pair<Ticks, PeerId>> unpinged_;  // By when they are due.
  Map<PeerId, Ticks> warn_at_;
};

}  // namespace plasmid
