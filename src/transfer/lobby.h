// Where the Watches of a crowd wait for their answers. An answer introduces neighbours, so a
// thousand of them can fill a slow link for a whole timeout, and once they are written no proof of
// life can pass them. So they go in batches, with a ping behind each, whose pong shows that it has
// left.
#pragma once

#include <deque>
#include <vector>

#include "transfer/peers.h"

namespace plasmid {

class Lobby {
 public:
  struct Watcher {
    PeerId peer;
    ObjectId object;

    bool operator==(const Watcher&) const = default;
  };

  Lobby(const Context& context, Peers& peers);

  void enter(const Watcher& watcher);
  void leave(const Watcher& watcher) { std::erase(waiting_, watcher); }
  // Answers the first in line, and so on to the end of the batch.
  template <class Answer>
  void admit(Answer answer) {
    while (room_ > 0 && !waiting_.empty()) {
      const Watcher next = waiting_.front();
      waiting_.pop_front();
      answer(next);
      if (--room_ == 0) markers_.push_back({next.peer, peers_.ping(next.peer)});
    }
  }

  void on_pong(PeerId peer);
  void on_reset(PeerId peer);

  void tick();
  bool idle() const { return room_ > 0; }

 private:
  struct Marker {
    PeerId peer;
    std::uint64_t ping;
  };

  Peers& peers_;
  const std::size_t batch_;
  std::size_t room_ = batch_;
  std::deque<Watcher> waiting_;
  std::vector<Marker> markers_;  // Unanswered.
};

}  // namespace plasmid
