// The hunt for another copy of one object, and the verdict if there is none.
//
// A search asks the owner who holds the object, and asks each of those candidates whether it does.
// Search::deadline is the one place that decides whether an awaited object is lost.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "transfer/detector.h"
#include "transfer/questions.h"
#include "transfer/wait_reason.h"

namespace plasmid {

class Search {
 public:
  // A node that may have a whole copy.
  struct Candidate : ListHook<Candidate> {
    Candidate(Detector& detector, const Party& party, const ObjectId& object, Time unlisted)
        : watch(detector, party), question(object), unlisted_at(unlisted) {}

    Detector::Watch watch;
    Question question;
    Time unlisted_at;              // The owner did not know of its copy then.
    Time denied_at = Time::min();  // It had no copy then, and has not claimed one since.
    bool has_claimed = false;
  };

  struct Tools {
    const Context& context;
    Peers& peers;
    Detector& detector;
    Questions& questions;
    StableMap<PeerId, List<Candidate>> candidates{};  // Of all searches.
  };

  // What the object's swarm, if it has one, may yet deliver without a whole copy.
  struct Prospects {
    Time last_block = Time::min();
    std::vector<const Detector::Watch*> feeders{};  // They have blocks to give.
  };

  Search(Tools& tools, const Ref& ref);

  // Asks the party's node whether it has a copy. It becomes a candidate if it is not one already.
  void ask(const Party& party);
  bool has_candidate(PeerId peer) const { return candidates_.contains(peer); }

  void on_claim(PeerId peer);
  // `asked` is when the question, or the grant, was sent.
  void on_denial(PeerId peer, const Failure& why, Time asked);
  // What the peer has claimed may have been true only of an earlier life.
  void on_reset(PeerId peer);
  void remove(PeerId peer) { candidates_.erase(peer); }
  // The owner has answered, and each holder that it named has been passed to ask().
  void on_listed(wire::Fate fate, bool is_complete, Time asked);
  void note_damage(const Failure& why);

  // A candidate that says it has a copy. One that is `healthy` comes first.
  template <class Healthy>
  std::optional<PeerId> claimant(Healthy healthy) const;

  // These take the time at which one waiter's call began. The first gives the tick at which that
  // call fails, unless more is heard, and the second gives its error.
  Ticks deadline(Time since, const Prospects& swarm) const;
  Failure verdict(Time since) const;
  // Asks what that call needs to have asked by now, and says when to come back.
  Time pursue(Time since, const Prospects& swarm);
  // For as long as the fetch has a healthy holder again.
  void stop_asking_owner() { lookup_.unlink(); }

  WaitReason wait_reason() const;

 private:
  // A holder beyond the first few. Its node is probed, but it is asked about the object only once
  // it has answered and the others have not helped. A whole cluster may hold each of many objects.
  struct Reserve {
    Detector::Watch watch;
    Time unlisted_at;
  };

  void add_candidate(const Party& party, Time unlisted_at);
  void call_up_reserves(Time since);
  bool is_denied(const Candidate& candidate, Time since) const {
    return candidate.denied_at >= since;
  }
  Time next_lookup(Time since, const Prospects& swarm) const;
  Duration grace() const;
  Time final_list_due(Time since, const Prospects& swarm) const;

  Tools& tools_;
  const Party owner_;
  const Time started_;
  Detector::Watch owner_watch_;
  Question lookup_;
  // When the owner was asked for its latest list, and for its latest complete one.
  Time answered_ = Time::min();
  Time listed_ = Time::min();
  Time last_denial_ = Time::min();
  Failure loss_;  // What the waiters are told, unless a candidate is silent.
  std::map<PeerId, Candidate> candidates_;
  std::vector<Reserve> reserves_;
  std::vector<bool> is_reserve_;  // By PeerId.
};

template <class Healthy>
std::optional<PeerId> Search::claimant(Healthy healthy) const {
  std::optional<PeerId> any;
  for (const auto& [peer, candidate] : candidates_) {
    if (!candidate.has_claimed) continue;
    if (healthy(peer)) return peer;
    any = peer;
  }
  return any;
}

}  // namespace plasmid
