// The hunt for another copy of one object, and the verdict if there is none.
//
// A search asks the owner who holds the object, and asks each of those candidates whether it does.
// Search::deadline is the one place that decides whether an awaited object is lost.
//
// For a job's object the owner's part is played by its steward, which may change during the search.
// The ref names two candidates, so the steward matters only once both have failed.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/containers.h"
#include "cluster/detector/detector.h"
#include "ownership/holder/shares.h"
#include "transfer/pull/questions.h"
#include "transfer/wait_reason.h"
#include "wire/owner_messages.h"

namespace plasmid {

class Search {
 public:
  // A node that may have a whole copy. The hook lists the claims that one node has made.
  struct Candidate : ListHook<Candidate> {
    Candidate(Detector& detector, const Party& party, const ObjectId& object, Time unlisted)
        : watch(detector, party), question(object), unlisted_at(unlisted) {}

    bool has_claimed() const { return is_linked(); }

    Detector::Watch watch;
    Question question;
    Time unlisted_at;              // When the owner last gave a complete list without this node.
    Time denied_at = Time::min();  // When it had no copy. A later claim clears this.
    bool owes_answer = false;
    bool has_ever_claimed = false;  // A reset voids its claim, but must not cost it its time.
  };

  // Denials by one home of its own objects, with no pause of a timeout between them.
  struct Denials {
    Time first = Time::min();
    Time last = Time::min();
  };

  struct Tools {
    const Context& context;
    Peers& peers;
    Detector& detector;
    Questions& questions;
    const Roster& roster;
    StableMap<PeerId, List<Candidate>> claimants{};  // Of all searches.
    Map<PeerId, Denials> by_homes{};
    // The members that refs' second holders have led to, at one version of the roster.
    Map<decltype(Ref::second), PeerId> seconds{};
    std::uint64_t seconds_version = 0;
    Time pursued_at = Time::min();  // The latest step of any search.

    // kSelf if the ref names none, or no member is that one.
    PeerId second_holder_of(const Ref& ref);
  };

  // What the object's swarm, if it has one, may yet deliver without a whole copy.
  struct Prospects {
    Time last_block = Time::min();
    std::vector<const Detector::Watch*> feeders{};  // They have blocks to give.
  };

  // `holder` is the one that is in trouble.
  // REQUIRES: `ref` outlasts the search.
  Search(Tools& tools, const Ref& ref, PeerId holder);

  // Asks the party's node whether it has a copy. It becomes a candidate if it is not one already.
  // If the owner is unsure of it, it is no recorded holder, and counts as unlisted until now.
  void ask(const Party& party, bool is_unsure);
  bool has_candidate(PeerId peer) const { return candidates_.contains(peer); }

  // `asked` is when the question, or the grant, was sent.
  void on_claim(PeerId peer, Time asked);
  void on_denial(PeerId peer, const Failure& why, Time asked);
  // What the peer has claimed may have been true only of an earlier life.
  void on_reset(PeerId peer);
  void remove(PeerId peer);
  // The owner has answered, and each holder that it named has been passed to ask().
  void on_listed(wire::Fate fate, bool is_complete, Time asked);
  void note_damage(const Failure& why);

  // Many candidates have been asked, and some have yet to answer. A step of the search takes time
  // in proportion to their number, so it is not worth taking one for each denial.
  bool awaits_a_crowd() const { return is_crowded() && owed_answers_ > 0; }

  // A candidate that says it has a copy. One that is `healthy` comes first.
  template <class Healthy>
  std::optional<PeerId> claimant(Healthy healthy) const;

  // `since` is when one waiter's call began. deadline() is the tick at which that call fails unless
  // more is heard, and verdict() is its error.
  Ticks deadline(Time since, const Prospects& swarm) const;
  Failure verdict(Time since) const;
  // Sends the questions that are due for that call, and returns when to call again.
  Time pursue(Time since, const Prospects& swarm);
  // The fetch has a healthy holder again. A later pursue() resumes asking.
  void stop_asking_owner() { lookup_.unlink(); }

  WaitReason wait_reason() const;

 private:
  // A holder beyond the first few. Its node is probed, but it is asked about the object only if
  // it is not overdue and the others have not helped. A whole cluster may hold each of many
  // objects.
  struct Reserve {
    Detector::Watch watch;
    Time unlisted_at;
  };

  void add_candidate(const Party& party, Time unlisted_at);
  void put_question(Candidate& candidate);
  void note_answer(Candidate& candidate);
  void note_denial_by_home();
  bool is_crowded() const;
  bool is_cut_short();
  void call_up_reserves(Time since);
  void dismiss_unnamed_reserves();
  bool may_have_gained(const Candidate& candidate) const;
  bool is_denied(const Candidate& candidate, Time since) const {
    return candidate.denied_at >= since;
  }
  Time next_lookup(Time since, const Prospects& swarm) const;
  Duration grace() const;
  Time waits_from(Time since) const {
    return std::max(since, started_ - tools_.context.length_of(late_by_));
  }
  Time final_list_due(Time since, const Prospects& swarm) const;

  void seek_without_steward(Time since);
  void follow_steward();
  bool is_steward_of_no_help(Time since) const;
  bool has_lost_steward(Time since) const;
  bool has_outwaited_steward(Time since) const;
  Ticks patience_with_steward(Time since, const Prospects& swarm) const;
  Failure blame_holders(Time since) const;

  Tools& tools_;
  const Ref& ref_;
  Party owner_;
  const PeerId home_;
  const Time started_;
  const Ticks late_by_;  // What it took to suspect the holder. No wait adds that to the verdict.
  Time trouble_since_;   // Earlier than `started_` if the home was already denying other objects.
  std::optional<Detector::Watch> owner_watch_;  // Never empty.
  Time sought_at_ = Time::min();
  std::shared_ptr<const SeekRound> last_round_;  // It began once the steward had timed out.
  Time round_at_ = Time::min();
  bool lists_a_denier_ = false;  // The list that is arriving names a node that has said no.
  std::uint16_t guesses_ = 0;    // The nodes in that list of which the owner is unsure.
  Question lookup_;
  Time asked_at_ = kNever;  // When `lookup_` last joined its line.
  // When the owner was asked for its latest list, and for its latest complete one.
  Time answered_ = Time::min();
  Time listed_ = Time::min();
  Time ask_for_all_at_ = kNever;  // If the latest list was not complete.
  Time last_denial_ = Time::min();
  Time last_seen_ =
      Time::min();  // The latest claim, or denial by a node that had seemed to hold it.
  PeerId last_denier_ = kSelf;
  std::uint32_t owed_answers_ = 0;
  Failure loss_;  // What the waiters are told, unless a candidate is silent.
  std::map<PeerId, Candidate> candidates_;
  std::vector<Reserve> reserves_;
  std::vector<bool> is_reserve_;  // By PeerId.
  std::vector<bool> is_named_;    // The reserves that have been named since the last list ended.
};

template <class Healthy>
std::optional<PeerId> Search::claimant(Healthy healthy) const {
  std::optional<PeerId> any;
  for (const auto& [peer, candidate] : candidates_) {
    if (!candidate.has_claimed()) continue;
    if (healthy(peer)) return peer;
    any = peer;
  }
  return any;
}

}  // namespace plasmid
