// This node's work as an observer: whom it watches, when it dials them, and when it accuses them.
//
// The members stand on kRings rings, in a different pseudo-random order on each. A node watches the
// next member on each ring. If that one is silent or down it also watches the one after, and so on,
// which replaces a dead observer without any message.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "cluster/membership/gossip.h"

namespace plasmid::membership {

inline constexpr Ticks kHeartbeatEvery = 2;
inline constexpr Ticks kSilentAfter = 3;  // From the first heartbeat that has had no answer.

inline constexpr int kDialsPerSecond = 20;

class Observer {
 public:
  Observer(const Time& now, Duration timeout, const Address& self, View& view, Gossip& gossip,
           ViewLinks& links);

  // Dials out of turn, unless there is a link already. The link closes after a few ticks.
  void dial_once(const Address& address) {
    if (Watch& watch = watches_[address]; watch.stage == Stage::kClosed) dial(address, watch);
  }
  // Sends a heartbeat out of turn to at most `most` subjects that owe no answer to an earlier one.
  // It accuses nobody. False if there was no such subject.
  bool probe(std::size_t most, const std::function<bool(const Address&)>& will_do);
  // The view's members or their states have changed.
  void on_changed() {
    must_choose_ = true;
    plan_by(now_);
  }

  // False if the link must be reset.
  bool on_ack(const Address& subject, const wire::HeartbeatAck& ack);
  // `is_vacant`: the machine has answered that nothing listens there.
  void on_reset(const Address& subject, bool is_vacant);

  // `counts` is false if this node is behind, so that silence may be its own fault.
  void tick(bool sends_heartbeats, bool counts);
  void flush();
  Time deadline() const { return plan_at_; }

  // When the latest heartbeat that anybody has answered was sent.
  Time in_touch_at() const { return in_touch_at_; }
  bool has_slow_link() const;
  bool hears_anybody() const;
  // Each subject has answered, or has had its time to.
  bool has_tried_all() const;
  // The subjects that do not answer. `but_vacant` leaves out those where nothing listens.
  std::vector<Address> silent(bool but_vacant) const;
  // The members that it should watch, and has no working link to. Not zero until it has chosen.
  std::size_t unconnected() const;
  std::uint64_t dials() const { return dials_; }

 private:
  enum class Stage : std::uint8_t { kClosed, kDialing, kOpen };

  struct Watch {
    bool answers() const { return stage == Stage::kOpen && owed_for < kSilentAfter; }

    Stage stage = Stage::kClosed;
    std::uint8_t rings = 0;  // Those on which this node is its observer.
    bool is_wanted = false;
    bool owes_answer = false;
    bool was_slow = false;     // Its last answer took half a tick or more.
    bool has_refused = false;  // Its last dial failed, so the ring's next member is watched too.
    bool is_vacant = false;
    Ticks owed_for = 0;
    Ticks patience = kSilentAfter;  // Until it is accused. Each refutation doubles this.
    Ticks link_silent_for = 0;
    Ticks unwanted_for = 0;
    std::uint32_t counter = 0;  // Of its record, when `owed_for` began.
    Time dialed_at = Time::min();
    Time probed_at = kNever;    // Out of turn, if that has had no answer.
    std::uint64_t digests = 0;  // Both ends', combined, at the last answer. Zero if they agreed.
    Ticks differed_for = 0;     // Answers.
  };

  void plan_by(Time time);
  void choose_subjects();
  bool is_passed_over(const Member& member) const;
  void dial_some();
  void dial(const Address& address, Watch& watch);
  void send_heartbeat(const Address& address, Watch& watch);
  void count_silence(const Address& address, Watch& watch);
  void close(const Address& address, Watch& watch);

  const Time& now_;
  const Duration tick_;
  const Duration pause_;  // Between two dials to one address, and between any two to the absent.
  const Address self_;
  View& view_;
  Gossip& gossip_;
  ViewLinks& links_;
  std::map<Address, Watch> watches_;
  bool must_choose_ = false;
  Time plan_at_ = kNever;
  Time planned_at_ = Time::min();
  Time budget_spent_until_ = Time::min();
  Time absent_rest_until_{};
  Time in_touch_at_ = Time::min();
  std::uint64_t dials_ = 0;
};

}  // namespace plasmid::membership
