// Bounds how far one destination of pushes may get ahead of another.
//
// Round robin shares a link only among peers that can take their turns. TCP serves connections
// unequally when the sender's own queue is long, so a peer may miss its turns for no fault of its
// own. A destination that is too far ahead is therefore held back, which drains that queue.
//
// A destination may also lag because it is slow or stalled itself, and must then delay no other.
// The difference shows while the leaders are held: either the laggards fill the link, or the link
// idles. Once about one window has been wasted so, or nothing arrives at all, the laggards are
// excused for a while: briefly at first, since a connection may only be recovering from a loss. An
// excuse is of one connection in one backlog, and grows only if that soon lags again. It outlasts
// the backlog only if one follows another, and the destination has lagged in two of them.
#pragma once

#include <cstdint>
#include <set>
#include <vector>

#include "base/containers.h"
#include "base/units.h"
#include "cluster/peers.h"

namespace plasmid {

class Leads {
 public:
  explicit Leads(const Context& context) : context_(context) {}

  // A destination takes part while it has a grant waiting, or a piece on its way.
  void join(PeerId peer);
  void leave(PeerId peer);
  void on_reset(PeerId peer);
  // For all peers, since all use the link. Bytes count only now: until then they may just be
  // waiting in the socket of a connection that TCP does not serve.
  void on_delivered(PeerId peer, std::uint64_t bytes);

  // True if the peer must miss its turns until release() names it.
  bool hold(PeerId peer, std::uint64_t in_flight);
  // Takes the size and the patience of the sender's window.
  std::vector<PeerId> release(std::uint64_t window, Duration patience);
  Time deadline() const { return deadline_; }

 private:
  // The bytes that a destination has received, counted from those of the last when it joined.
  using Place = std::pair<std::uint64_t, PeerId>;

  // What a destination has been let off, until it has kept up for a while.
  struct Excuse {
    std::uint64_t windows = 0;
    std::uint64_t until = 0;    // As a value of `delivered_`.
    std::uint64_t kept_up = 0;  // The bytes that it has received since that ended.
    Time left_at = kNever;      // When its backlog ended, if no other has begun.
    bool was_tried_afresh = false;
  };

  std::uint64_t last() const { return places_.empty() ? 0 : places_.begin()->first; }
  bool must_wait_for(std::uint64_t bytes) const { return !is_probing_ && last() < bytes; }
  void begin_backlog(PeerId peer);
  void add_place_unless_excused(PeerId peer);
  void advance(PeerId peer, std::uint64_t bytes);
  void remove_place(PeerId peer);
  void stop_holding(PeerId peer);
  void measure(std::uint64_t bytes);
  void count_waste();
  void excuse_laggards(std::uint64_t window);

  const Context& context_;
  std::uint64_t window_ = 0;
  std::uint64_t most_ = 0;  // The lead that is allowed. It follows the window.
  Map<PeerId, std::uint64_t> received_;
  std::set<Place> places_;
  // Each that is held, and what the last must have received before it goes on.
  Map<PeerId, std::uint64_t> awaited_;
  std::set<Place> held_;
  Map<PeerId, Excuse> excuses_;
  std::uint64_t delivered_ = 0;  // To all peers, while any destination took part.
  // The longest excuses end together, so that many slow destinations cost no more than one.
  std::uint64_t longest_until_ = 0;

  // What the link delivers when nobody is held, and the sample that is being taken of it.
  double bytes_per_second_ = 0;
  Time sample_start_;
  std::uint64_t sample_bytes_ = 0;
  std::pair<std::uint64_t, Duration> last_sample_{};
  bool sample_was_held_ = false;
  std::uint32_t held_samples_ = 0;  // In a row.
  bool is_probing_ = false;         // Nobody is held during this sample.

  double wasted_ = 0;  // Bytes by which the link has fallen short, while somebody was held.
  Time counted_at_;
  Time quiet_since_;  // The last delivery, or when the first of those now held was.
  Time deadline_ = kNever;
};

}  // namespace plasmid
