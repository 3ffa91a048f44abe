// Which peers a transfer should not wait for. This is only advice: it sends the work elsewhere, and
// fails no call. Verdicts are the Detector's. journal/passing-over.md has the reasons.
//
// A peer is *silent* once a ping has gone unanswered for several times as long as other peers'
// answers have lately taken. So a cluster that is merely busy grows more patient, and overload does
// not feed itself. A peer is *stalled* if its pongs keep coming slowly while this node's own link,
// which has lately carried far more, stands idle. A peer is *slow* for a while once a forwarded
// copy or a read has gone elsewhere rather than wait for it. Then it comes last for both.
// No peer is silent or stalled without evidence that this node's own link works: see OwnLink.
//
// A writer's every call would meet further members of a silent rack, and wait for each anew. So
// once two members of one rack keep it waiting, it pings the rest of that rack.
#pragma once

#include <array>
#include <map>
#include <vector>

#include "cluster/detector/detector.h"

namespace plasmid {

class Lateness {
 public:
  // While one exists, the peer is pinged whenever it has lately answered nothing.
  class Watch {
   public:
    Watch(Lateness& lateness, PeerId peer);
    Watch(const Watch&) = delete;
    Watch& operator=(const Watch&) = delete;
    ~Watch() { --lateness_.awaited_.at(peer_).watches; }

   private:
    Lateness& lateness_;
    PeerId peer_;
  };

  Lateness(const Context& context, Peers& peers, const Roster& roster, const Detector& detector)
      : context_(context), peers_(peers), roster_(roster), detector_(detector) {}

  // By its pings, or by the view.
  bool is_silent(PeerId peer) const;
  // It is silent, stalled or draining.
  bool is_late(PeerId peer) const;
  // It is slow or stalled. The second also holds for a timeout afterwards.
  bool is_slow(PeerId peer) const { return slow_until(peer) > context_.now; }
  bool was_slow(PeerId peer) const {
    return slow_until(peer) > context_.now - context_.settings.timeout;
  }
  std::size_t slow_peers() const;
  // Whether it is a member, or has been. Any other name is more likely a mistake than a failure.
  bool is_known(PeerId peer) const { return member(peer) != nullptr; }
  // Whether another node might succeed where one has failed for this reason.
  bool may_pass_over(const Failure& why) const;
  Duration patience() const;

  void on_overtaken(PeerId peer, Duration held_up);
  void on_pong(PeerId peer, Time asked);
  void on_view_changed(PeerId peer);
  // Returns the watched peers that are late, if it is time to look. `moved_bytes` is all the
  // payload that this node has sent and received so far.
  std::vector<PeerId> look(std::uint64_t moved_bytes);
  Time deadline() const { return next_look_; }

 private:
  struct Awaited {
    std::uint32_t watches = 0;
    Time since;  // It was first watched, or last pinged.
    bool is_pinged = false;
    Duration unanswered_for{};  // Only the time that this node has lived through.
    bool is_silent = false;
    bool is_doubted = false;  // For its rack, until it answers.
    int looks = 0;
    int slow_pongs = 0;      // In a row.
    Time slow_since{};       // The first of those.
    Time timed_at = kNever;  // When the open ping left, whatever else it has answered since.
  };

  struct Slowness {
    Time until = Time::min();
    int times = 0;  // In a row, after the first.
    Time stalled_until = Time::min();
  };

  // A recent delay: of one peer's answer, or of this node's own timer.
  struct Delay {
    PeerId peer = kSelf;
    Duration length{};
    Time at = Time::min();
  };

  const membership::Member* member(PeerId peer) const {
    return roster_.view().find(peers_.address(peer));
  }
  Time slow_until(PeerId peer) const {
    const auto known = slow_.find(peer);
    if (known == slow_.end()) return Time::min();
    return std::max(known->second.until, known->second.stalled_until);
  }
  void on_slow_pong(PeerId peer, Awaited& awaited);
  Duration look_every() const;
  void note_delay(PeerId peer, Duration length);
  Duration remaining(const Delay& delay) const;
  Duration usual_delay() const;
  void note_traffic(std::uint64_t moved_bytes);
  bool needs_timing(const Awaited& awaited) const;
  void doubt_a_quiet_rack();
  void review(PeerId peer, Awaited& awaited, Duration lived, std::size_t& pings_left);

  const Context& context_;
  Peers& peers_;
  const Roster& roster_;
  const Detector& detector_;
  std::map<PeerId, Awaited> awaited_;
  Time next_look_ = kNever;
  Duration period_{};  // Before that look.
  PeerId resume_from_ = kSelf;
  Time doubted_at_ = Time::min();
  Delay own_delay_;
  std::array<Delay, 2> longest_;   // Of two different peers.
  std::uint64_t moved_bytes_ = 0;  // By the last look.
  Time looked_at_;
  double peak_rate_ = 0;  // It fades with each look.
  bool is_idle_ = false;  // Since the look before.
  Map<PeerId, Slowness> slow_;
};

}  // namespace plasmid
