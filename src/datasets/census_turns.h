// Limits the censuses that no open or put is waiting for. A drain can need thousands, and each has
// a message to and from every member.
#pragma once

#include <utility>
#include <vector>

#include "base/containers.h"
#include "wire/manifest.h"

namespace plasmid::datasets {

class CensusTurns {
 public:
  // A keeper's place in a queue. It gives that up as soon as it needs no census.
  struct Turn : ListHook<Turn> {
    wire::DatasetKey key;
    bool has_come = false;
  };

  // True if the census may begin now. Otherwise the turn is in a queue.
  bool take(Turn& turn, bool is_for_drain, std::size_t members) {
    if (std::exchange(turn.has_come, false)) return true;
    if (turn.is_linked()) return false;
    if (polls_ >= kPollsInBeat) {
      (is_for_drain ? drains_ : repairs_).push_back(turn);
      return false;
    }
    polls_ += members;
    return true;
  }

  // Gives the keys whose turns have come. Repairs and drains alternate, so that neither stops the
  // other.
  std::vector<wire::DatasetKey> begin_beat(std::size_t members) {
    std::vector<wire::DatasetKey> keys;
    for (polls_ = 0; polls_ < kPollsInBeat && !(repairs_.empty() && drains_.empty());) {
      for (List<Turn>* queue : {&repairs_, &drains_}) {
        if (queue->empty()) continue;
        Turn& turn = take_front(*queue);
        turn.has_come = true;
        keys.push_back(turn.key);
        polls_ += members;
      }
    }
    return keys;
  }

 private:
  static constexpr std::size_t kPollsInBeat = 8192;

  List<Turn> repairs_;
  List<Turn> drains_;
  std::size_t polls_ = 0;  // In this beat.
};

}  // namespace plasmid::datasets
