// What one node does as the *keeper* of one path's dataset: it tells those who want the dataset
// where to fetch it, and lets one of them read the master copy if nobody has it.
//
// A keeper has no state that it cannot rebuild. When it knows too little, it takes a *census*: it
// polls every member. So any node can be a keeper at any moment, and two at once cost no more than
// a second read of the master copy.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "datasets/core/census.h"
#include "datasets/core/failed_sources.h"
#include "datasets/core/schedule.h"
#include "datasets/core/site.h"

namespace plasmid::datasets {

class Keeper {
 public:
  Keeper(Site& site, const Key& key) : site_(site), key_(key) {}

  // False if the status is malformed.
  bool on_status(const Address& from, const wire::In<Status>& status);
  void on_leads(const wire::In<wire::DatasetLeads>& leads) {
    if (census_) census_->on_leads(leads);
  }
  // True if any of them matters to this keeper.
  bool on_broken(const BrokenLinks& links);
  // It may be called in any beat, and must be by next_beat().
  void on_beat();
  Beats next_beat() const;
  // Acts on all that it has heard since the last call.
  void advance();
  // That takes a pass over all members, so a crowd's messages should share it.
  Time rests_until() const { return rests_until_; }

  bool is_idle() const { return members_.empty(); }
  // Whether a worker's call waits for this keeper, on any node.
  bool is_awaited() const;

 private:
  struct Member {
    Status status;
    wire::Shape shape;
    Beats heard = 0;
    std::optional<Advice> told;  // Since it last asked.

    bool wants_source() const { return status.asks != Asks::kNothing; }
    bool is_loading() const { return status.stage == Status::Stage::kLoading; }
  };

  bool is_fresh(const Member& member) const { return site_.beats() - member.heard < kAnswerWithin; }
  bool has_census();
  void poll(const Address& node) const { site_.send(node, wire::DatasetPoll{key_}); }
  void poll_members() const;
  void forget_silent_members();
  void on_refused(const Address& peer);

  const Member* find_source(const FailedSources& failed) const;
  Step step_without_source(const Address& asker, const Member& member);
  void advise(const Address& asker, Member& member);

  Site& site_;
  Key key_;
  std::map<Address, Member> members_;
  // The members that have lately said that they are whole. See find_source().
  std::vector<Address> sources_;
  std::optional<Address> loader_;
  std::vector<Address> loading_;  // The members that say so, at the last advance().
  Time rests_until_ = Time::min();
  std::optional<Census> census_;  // Once it is over, it serves until the next beat.
};

}  // namespace plasmid::datasets
