// The holders of objects that have several copies, for all of a node's owners together.
//
// An owner must learn that such a holder has fallen silent even if only the path from here is cut,
// which the view would not show. So the node pings each of them now and then, however many owners
// rely on it. The owners hear nothing unless a pong is late, and then have the holder probed.
#pragma once

#include <vector>

#include "transfer/detector.h"

namespace plasmid {

class Guards {
 public:
  // From a holder's last proof to the next ping, and from there to the owners' warning. With their
  // own probe after that, they learn of a loss within one and a half timeouts.
  static constexpr Ticks kPingAfter = 8;
  static constexpr Ticks kWarnAfter = 2;
  static_assert(kPingAfter + kWarnAfter + Detector::kProbeAfter + Detector::kPatience <
                kTicksPerTimeout * 3 / 2);

  Guards(const Context& context, Peers& peers) : context_(context), peers_(peers) {}

  // Once for each owner. REQUIRES: each remove() follows an add().
  void add(PeerId holder);
  void remove(PeerId holder);
  void on_pong(PeerId holder, Time asked);

  // Returns the holders whose owners are to be warned.
  std::vector<PeerId> tick();
  bool idle() const { return guards_.empty(); }

 private:
  struct Guard {
    void expect_proof_at(Ticks tick) {
      due = tick;
      warn_at = tick + kWarnAfter;
      is_pinged = false;
    }

    std::uint32_t owners = 0;
    bool is_pinged = false;
    Ticks due = 0;
    Ticks warn_at = 0;
  };

  const Context& context_;
  Peers& peers_;
  Map<PeerId, Guard> guards_;
};

}  // namespace plasmid
