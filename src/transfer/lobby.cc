#include "transfer/lobby.h"

#include <algorithm>
#include <iterator>
#include <vector>

namespace plasmid {
namespace {

// An answer is about 170 bytes. A batch is what a link of 1 Mbit/s carries in a moment.
constexpr Duration kEachAnswer = std::chrono::microseconds(1500);
constexpr std::size_t kFewAnswers = 4;

}  // namespace

Lobby::Lobby(const Context& context, Peers& peers)
    : peers_(peers), batch_(kFewAnswers + (context.length_of(kBriefly) / kEachAnswer)) {}

void Lobby::enter(const Watcher& watcher) {
  if (std::ranges::find(waiting_, watcher) == waiting_.end()) waiting_.push_back(watcher);
}

void Lobby::on_pong(PeerId peer) {
  const auto is_answered = [&](const Marker& marker) {
    return marker.peer == peer && peers_.has_ponged(peer, marker.ping);
  };
  if (std::ranges::none_of(markers_, is_answered)) return;
  markers_.clear();
  room_ = batch_;
}

void Lobby::on_reset(PeerId peer) {
  std::erase_if(waiting_, [&](const Watcher& watcher) { return watcher.peer == peer; });
  std::erase_if(markers_, [&](const Marker& marker) { return marker.peer == peer; });
}

// The peer that was pinged may have failed, so a few more are let in, and one of those is pinged.
// Its own Watches go last: it may have thousands in line.
void Lobby::tick() {
  if (room_ > 0) return;
  room_ = kFewAnswers;
  const auto was_pinged = [this](const Watcher& watcher) {
    return std::ranges::find(markers_, watcher.peer, &Marker::peer) != markers_.end();
  };
  std::vector<Watcher> last;
  std::ranges::copy_if(waiting_, std::back_inserter(last), was_pinged);
  std::erase_if(waiting_, was_pinged);
  waiting_.insert(waiting_.end(), last.begin(), last.end());
}

}  // namespace plasmid
