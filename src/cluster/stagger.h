// Spreads what a node sends at a tick over the next half tick, if it goes to many links.
//
// Hundreds of peers that are probed at once answer at once. A switch port that payload keeps nearly
// full then drops most of the answers, and their retransmissions collide again.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>

#include "base/time.h"

namespace plasmid {

template <class Link>
class Stagger {
 public:
  void add(Link link) { line_.push_back(link); }

  // Plans the turns of all that have been added.
  void begin(Time now, Duration length) {
    const auto turns = static_cast<Duration::rep>((line_.size() + kInTurn - 1) / kInTurn);
    pause_ = line_.size() > kMostAtOnce ? length / turns : Duration();
    next_ = now;
  }

  template <class Send>
  void release(Time now, Send send) {
    for (; !line_.empty() && next_ <= now; next_ += pause_) {
      for (std::size_t left = std::min(kInTurn, line_.size()); left > 0; --left) {
        send(line_.front());
        line_.pop_front();
      }
    }
  }

  Time deadline() const { return line_.empty() ? kNever : next_; }

 private:
  static constexpr std::size_t kMostAtOnce = 16;
  static constexpr std::size_t kInTurn = 4;

  std::deque<Link> line_;
  Time next_;
  Duration pause_{};
};

}  // namespace plasmid
