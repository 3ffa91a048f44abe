// One question to each member for many inherited shares: "Which of these do you know?"
//
// An heir's census of a share would ask every member, and all of a lost node's shares go to one
// heir. So beyond the first few, only the members that name a share in a survey are asked for a
// census of it. The others count as having no copy. One that gets a copy later reports it unasked,
// as it would after a census. A survey is put only after its shares' stewards have been appointed,
// so no such report can have gone to an earlier steward. See journal/surveys.md.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>

#include "jobs/cluster.h"

namespace plasmid::jobs {

class Roll;
class Surveys;

// It lasts while the Roll of any of its shares relies on it.
class Survey : public std::enable_shared_from_this<Survey> {
 public:
  explicit Survey(Surveys& all) : all_(all) {}

  // Asks the members that are new in the view, and gives up those that are absent.
  void follow_view();
  // By every member that is present.
  bool is_answered() const { return is_put_ && awaited_.empty(); }
  bool is_moving() const { return !is_answered() && quiet_for_ < kAskAfter; }
  bool awaits_only_the_silent() const;

 private:
  friend class Surveys;

  void ask(PeerId member);
  void on_answer(const Life& member, std::span<const OwnerId> known);
  void wake_stewards();

  Surveys& all_;
  wire::Tag tag_ = 0;
  std::vector<OwnerId> shares_;
  bool is_put_ = false;
  std::optional<std::uint64_t> view_version_;
  std::map<Life, Time> awaited_;  // With when each was last asked.
  std::set<Life> answered_;
  Ticks quiet_for_ = 0;
};

class Surveys {
 public:
  struct Host {
    std::function<Roll*(OwnerId share)> wake_roll;  // Null if it has no steward here.
    std::function<std::uint16_t(const Address& member)> protocol_of;
  };

  Surveys(Cluster& cluster, Host host) : cluster_(cluster), host_(std::move(host)) {}

  // For a new heir. Null if it may ask every member by itself.
  std::shared_ptr<Survey> join(OwnerId share);

  void answer(PeerId from, const wire::In<wire::AskKnown>& ask);
  void on_known(PeerId from, const wire::In<wire::Known>& known);
  void on_time();
  void tick();
  bool needs_ticks() const { return !open_.empty(); }
  Time deadline() const { return unput_.empty() ? kNever : put_at_; }

 private:
  friend class Survey;

  bool can_ask(PeerId member) const;

  Cluster& cluster_;
  const Host host_;
  std::deque<std::shared_ptr<Survey>> unput_;
  Time put_at_;
  std::map<wire::Tag, std::shared_ptr<Survey>> open_;  // Some member has yet to answer.
  std::size_t asked_singly_ =
      0;  // Pairs of share and member, in the timeout after `counted_from_`.
  Time counted_from_ = Time::min();
};

}  // namespace plasmid::jobs
