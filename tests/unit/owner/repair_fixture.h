#pragma once

#include <map>

#include "cluster/detector/detector.h"
#include "ownership/directory/directory.h"
#include "unit/owner/rosters.h"
#include "unit/support.h"
#include "wire/worker_messages.h"

namespace plasmid {

// The owner is on node 0, of nodes 0 to 40. It starts with object 1, kept on nodes 1 and 2.
class Repair : public testing::Test {
 protected:
  Repair() {
    hear(encoded(wire::Roster{}, roster_));
    Ref ref{.size = 1, .home = node(1)};
    directory_.issue(ref);
    hear(encoded(wire::Replicate{from(0), 9, 2}, {1}));
    answer(placement_on(2));
    take_probes();
    outbox_.clear();
  }

  static wire::Route from(int number) { return {kOwner, node(number)}; }

  void hear(const Buffer& message) {
    ASSERT_TRUE(directory_.on_message(first_in(message), now_));
    directory_.on_time(now_);
  }

  wire::Place placement_on(int number) {
    const auto places = take<wire::Place>(outbox_);
    EXPECT_THAT(places, SizeIs(1));
    EXPECT_EQ(places.at(0).to, node(number));
    return places.at(0);
  }

  // The node at that position in the line of node `of`.
  int in_line(int of, std::size_t position = 0) const {
    return Ring(roster_).line(node(of), 0, position + 1).back().port - node(0).port;
  }

  void answer(const wire::Place& place, Failure failure = {}) {
    hear(encoded(wire::Placed{place.tag}, {{0, failure}}));
  }

  // Returns the nodes that the owner has asked about since the last call.
  std::vector<Address> take_probes() {
    for (const wire::Guard& guard : take<wire::Guard>(outbox_)) {
      guard.is_wanted != 0 ? static_cast<void>(guarded_.insert(guard.route.node))
                           : static_cast<void>(guarded_.erase(guard.route.node));
    }
    std::vector<Address> probed;
    for (const wire::Probe& probe : take<wire::Probe>(outbox_)) {
      probed.push_back(probe.route.node);
      open_probes_.try_emplace(probe.route.node, now_);
    }
    return probed;
  }

  void answer_probe(const Address& holder, bool is_alive) {
    if (open_probes_.erase(holder) == 0) return;
    hear(encoded(wire::Probed{{kOwner, holder}, is_alive ? 1U : 0U}));
  }

  void view_has(int number, wire::Health health) {
    std::ranges::find(roster_, node(number), &wire::RosterEntry::address)->health = health;
    hear(encoded(wire::Roster{}, roster_));
  }

  void break_link(int number) {
    hear(encoded(wire::LinkLost{from(number)}));
    take_probes();
  }

  // Its link breaks, and the probe's connection is refused.
  void kill(int number) {
    break_link(number);
    ASSERT_TRUE(open_probes_.contains(node(number)));
    answer_probe(node(number), false);
  }

  // Answers probes as the owner's node would. Returns the nodes that were probed.
  std::vector<Address> beat(std::initializer_list<int> silent = {}) {
    take_probes();
    directory_.on_time(now_ += ticks_length(kTimeout, kAskAfter));
    for (const int number : silent) {
      if (guarded_.contains(node(number))) hear(encoded(wire::Overdue{from(number)}));
    }
    take_probes();
    std::vector<Address> probed;
    for (const auto& [holder, since] : std::map(open_probes_)) {
      probed.push_back(holder);
      const auto is_it = [&](int number) { return node(number) == holder; };
      const bool is_alive = std::ranges::none_of(silent, is_it);
      if (is_alive || now_ - since >= ticks_length(kTimeout, Detector::kPatience)) {
        answer_probe(holder, is_alive);
      }
    }
    return probed;
  }

  Items<wire::Roster> roster_ = lined_up_to(40);
  std::map<Address, Time> open_probes_;
  Set<Address> guarded_;
  Time now_;
  Buffer outbox_;
  Directory directory_{from(0), kTimeout, outbox_};
};

}  // namespace plasmid
