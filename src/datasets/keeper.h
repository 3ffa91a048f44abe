// What one node does as the *keeper* of one dataset: it tells those who want the dataset where to
// fetch it, lets one of them read the master copy if nobody has it, and keeps the right number of
// primaries.
//
// A keeper has no state that it cannot rebuild. When it knows too little, it takes a *census*: it
// polls every member. So any node can be a keeper at any moment, and two at once cost no more than
// a second read of the master copy or a surplus primary.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "datasets/site.h"

namespace plasmid::datasets {

class Keeper {
 public:
  Keeper(Site& site, const Key& key) : site_(site), key_(key) {}

  // False if the status is malformed.
  bool on_status(const Address& from, const wire::In<Status>& status);
  void on_refused(const Address& peer);
  void ask_again(const Address& peer);
  void on_beat();
  // Acts on all that it has heard since the last call.
  void advance();

  // Tells the members that have or want the dataset that it has been freed.
  void tell_freed() const;

  bool is_idle() const { return members_.empty(); }

 private:
  struct Member {
    Status status;
    wire::Shape shape;
    Beats heard = 0;
    std::optional<Advice> told;  // Since it last asked.

    bool is_whole() const { return status.stage == Status::Stage::kWhole; }
    bool counts() const { return status.is_primary != 0 && status.is_draining == 0; }
  };

  struct Census {
    Beats began = 0;
    std::set<Address> awaited;  // Once it is over, these are the members that were silent.
    bool is_over = false;       // It then serves until the next beat.
  };

  bool is_fresh(const Member& member) const { return site_.beats() - member.heard < kAnswerWithin; }
  bool is_lately_ordered(const Address& node) const;
  bool has_census();
  void poll(const Address& node);
  void poll_successors();

  Advice advise(const Address& asker, const Member& member);
  bool is_being_loaded_by_other_than(const Address& asker) const;

  void count_primaries();
  void add_primaries(std::size_t count);
  void put_new_racks_first(std::vector<Address>& nodes, std::set<wire::Rack> used) const;
  void demote_surplus();

  Site& site_;
  Key key_;
  std::map<Address, Member> members_;
  // The members that have lately said that they are whole. Everyone is sent to the first, so that
  // there is one swarm.
  std::vector<Address> sources_;
  std::optional<Address> loader_;
  std::optional<Census> census_;
  std::uint64_t room_ = 0;

  std::uint32_t primaries_ = 0;
  bool is_changing_primaries_ = false;
  // When each was told to become a primary. One that has failed is not asked again.
  std::map<Address, Beats> ordered_;
  std::optional<Beats> short_since_;
  ErrorCode stuck_{};
  Beats retry_at_ = 0;
};

}  // namespace plasmid::datasets
