// A steward's knowledge of which members have reported all their copies of its share.
//
// A member's first answer to a roll call is its census. Later calls only flush its feed, and serve
// one purpose. A directory that names no holder of an object may be behind: the last holder's word
// that it has let go can overtake the next one's word that it has the copy. So an object is lost
// only if a whole call has passed without a report of it. The member that had it when that call
// began would have reported it, whether it still had it or not.
#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "jobs/surveys.h"

namespace plasmid::jobs {

class Roll {
 public:
  // The node that made the share needs no census. An heir with a `survey` needs it only of the
  // members that the survey names, until it has to make a call.
  Roll(Cluster& cluster, const wire::Route& share, bool is_founder, wire::NumberRange window,
       std::shared_ptr<Survey> survey);

  // Whether the report belongs to a feed that this steward has heard from its start.
  bool accepts(PeerId from, const wire::Holdings& report);
  void on_report(PeerId from, const wire::In<wire::Holdings>& report, bool is_all_recorded);
  // Has it report all its copies again.
  void recount(PeerId node);
  // The same, if a survey is the only reason not to have asked it.
  void count_in(PeerId node);

  // Every member that is present has reported all its copies, and all have been recorded.
  bool is_complete() const { return have_all_answered() && unrecorded_.empty(); }
  bool have_all_answered() const {
    return uncounted_.empty() && knows_members() && (!survey_ || survey_->is_answered());
  }
  bool has_counted(PeerId node) const;
  // The census is still getting somewhere, so a repair now might be needless.
  bool is_counting() const {
    return (quiet_for_ < kAskAfter && !std::ranges::includes(silent_, uncounted_)) ||
           (survey_ && survey_->is_moving());
  }
  // All that it waits for are silent by the view. Their copies are to be replaced in any case.
  bool awaits_only_the_silent() const;
  // Whether a whole call has passed without a report of the object. If not, one is made.
  bool has_missed(std::uint64_t number);
  // The same for all objects at once: every member has answered that call or a later one, and no
  // object has lost its last holder since.
  bool is_settled_by(std::uint64_t call) const;
  // Has such a call made, if none has been.
  void settle(std::uint64_t call);
  std::uint64_t next_call() const { return call_ + 1; }
  void unsettle() { unsettled_in_ = call_; }
  Address first_awaited() const;
  bool is_founder() const { return is_founder_; }
  // Some of the members that may have copies of these objects, of which this steward has no
  // record. A verdict needs them even during another object's call.
  std::vector<PeerId> unheard(std::span<const std::uint64_t> numbers, bool is_for_verdict) const;
  // A node there has just drained and ended. It may have left its copies to a node that this one
  // has yet to hear of.
  bool has_just_left(const Address& node) const;
  bool has_any_just_left() const { return is_recent(cluster_.roster.last_left_at()); }

  // It is still asked, but no repair waits for it.
  void excuse(PeerId node) { silent_.insert(node); }
  void on_new_view();
  void tick();
  void recount_if_heap_is_back();
  bool needs_ticks() const { return !awaited_.empty() || !sought_.empty() || wants_call_; }

 private:
  struct Member {
    Life life;
    std::uint64_t term = wire::kFirstTerm;
    bool has_begun = true;  // It has reported in this term.
    Time asked_at{};
    std::uint64_t answered_call = 0;
  };

  bool knows_members() const;
  bool is_recent(Time left_at) const;
  Member& member(PeerId node);
  void ask(PeerId node);
  void count_everyone();
  void begin_call();
  void end_call();
  void void_calls();

  Cluster& cluster_;
  const wire::Route share_;
  const bool is_founder_;
  const wire::NumberRange window_;
  std::shared_ptr<Survey> survey_;
  std::map<PeerId, Member> members_;
  std::set<PeerId> away_;  // A founder counts them again when they are back.
  std::set<PeerId> uncounted_;
  std::set<PeerId> unrecorded_;   // There was no heap for all that they reported.
  std::set<PeerId> provisional_;  // They have copies that a put has yet to commit.
  std::set<PeerId> awaited_;      // They have yet to answer the latest call.
  std::set<PeerId> silent_;       // Those of them that have let a whole call pass without a word.
  std::uint64_t call_ = 1;
  std::uint64_t ended_call_ = 0;
  std::uint64_t unsettled_in_ = 1;
  bool is_calling_ = false;
  bool wants_call_ = false;
  Map<std::uint64_t, std::uint64_t> sought_;  // The call that must end, for each object.
  Ticks quiet_for_ = 0;                       // Since the latest call or census got anywhere.
  Ticks unsought_for_ = 0;
};

}  // namespace plasmid::jobs
