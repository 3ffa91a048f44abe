// A fetch's questions to the owner, for as long as it knows of no whole copy that answers.
#pragma once

#include <algorithm>
#include <boost/container/flat_set.hpp>
#include <cstdint>

#include "transfer/peers.h"
#include "wire/owner_messages.h"

namespace plasmid {

class Search {
 public:
  // One deadline serves the whole fetch, so the silence that led here counts toward it.
  Search(const Ref& ref, Peers& peers, Ticks already_waited)
      : id_(ref.id), peers_(peers), owner_node_(peers.id_of(ref.owner_node)), age_(already_waited) {
    ask();
  }

  void tick() {
    ++age_;
    if (!asking_) ask();
  }

  // Soon it has asked every holder there is. Not while the owner is out of reach, or a whole swarm
  // would ask them all at once when it came back.
  void on_answer() {
    asking_ = false;
    limit_ = std::min(4 * limit_, wire::kMostItems);
  }

  void on_reset(PeerId peer) {
    if (peer == owner_node_ && asking_) ask();
  }

  // True the first time that the owner names this holder.
  bool note_holder(PeerId holder) {
    const bool is_new = named_.insert(holder).second;
    if (is_new) last_named_ = age_;
    return is_new;
  }
  bool has_named(PeerId holder) const { return named_.contains(holder); }

  // A holder has said that it has no copy. That holds until it is asked again.
  void note_denial(PeerId holder) { denied_.insert(holder); }
  bool take_denial(PeerId holder) { return denied_.erase(holder) > 0; }

  // With no holder left to hear from, there is only a report on its way to wait for.
  bool has_run_out(bool awaits_holders) const {
    if (!awaits_holders) return age_ >= kReportWithin + kAskAfter;
    return age_ >=
           std::max(kGiveUpAfter, last_named_ + kAskAfter);  // The owner may have been late.
  }

 private:
  void ask() {
    peers_.send(owner_node_, wire::Locate{{id_.owner}, 0, id_.number, limit_});
    asking_ = true;
  }

  ObjectId id_;
  Peers& peers_;
  PeerId owner_node_;
  Ticks age_;
  Ticks last_named_ = 0;
  bool asking_ = false;
  std::uint64_t limit_ = 4;
  boost::container::flat_set<PeerId> named_;
  boost::container::flat_set<PeerId> denied_;
};

}  // namespace plasmid
