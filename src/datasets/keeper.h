// What one node does as the *keeper* of one dataset: it tells those who want the dataset where to
// fetch it, lets one of them read the master copy if nobody has it, and keeps the right number of
// primaries.
//
// A keeper has no state that it cannot rebuild. When it knows too little, it takes a *census*: it
// polls every member. So any node can be a keeper at any moment, and two at once cost no more than
// a second read of the master copy or a surplus primary. What a keeper knows may be out of date, so
// it cannot take a primary away: it only suggests a Handover to the holder.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "datasets/census.h"
#include "datasets/failed_sources.h"
#include "datasets/schedule.h"
#include "datasets/site.h"

namespace plasmid::datasets {

class Keeper {
 public:
  Keeper(Site& site, const Key& key);

  // Takes the heap for the new keeper that a status asks for. False if there is none.
  static bool take_heap(Site& site, const Address& from, const wire::In<Status>& status);

  // False if the status is malformed.
  bool on_status(const Address& from, const wire::In<Status>& status);
  void on_decline(const Address& from, Room room);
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

  // Tells the members that have or want the dataset that it has been freed.
  void tell_freed() const;

  bool is_idle() const { return members_.empty(); }
  // Whether a worker's call waits for this keeper, on any node.
  bool is_awaited() const;

 private:
  struct Member {
    Status status;
    wire::Shape shape;
    Beats heard = 0;
    std::optional<Beats> polled;     // First, since it was heard.
    std::optional<Advice> told;      // Since it last asked.
    bool is_told_to_stay = false;    // The same.
    Beats waiting_since = 0;         // For room.
    std::vector<Address> witnesses;  // In the latest ReleaseDataset.
    Beats released = 0;
    std::uint64_t most_arrived = 0;
    Serial answered = 0;     // The last poll that it has answered.
    Serial doubt_began = 0;  // When this keeper first heard of the doubt in its status.

    bool is_whole() const { return status.stage == Status::Stage::kWhole; }
    // The keeper counts on its copy, and so has to notice its death.
    bool is_watched() const { return status.role != Role::kCache; }
    // No eviction can end a fetch from it.
    bool is_lasting_source() const { return is_whole() && is_watched(); }
  };

  // A KeepDataset. The node may miss it, and is then told again.
  struct Order {
    std::optional<Beats> given;
    Room room{};  // As the node last said in declining.
    std::size_t times = 0;
    ErrorCode declined{};
    bool is_passed_over = false;  // It has declined, or has waited too long for room.
  };

  bool is_fresh(const Member& member) const { return site_.beats() - member.heard < kAnswerWithin; }
  bool is_asked() const;
  void note_arrivals(const Address& node, Member& member);
  bool has_census(bool is_direct = false);
  void poll(const Address& node);
  void poll_members();
  void poll_successors();
  void forget_silent_members();
  void on_refused(const Address& peer);
  void ask_again(const Address& peer);

  const Status* find_source(const FailedSources& failed) const;
  Advice advise(const Address& asker, const Member& member);
  bool is_loss_proved();
  bool is_being_loaded_by_other_than(const Address& asker) const;

  // These are in primaries.cc.
  bool is_putting() const;
  bool is_leaving() const;
  bool is_lately_ordered(const Address& node) const;
  bool is_to_be_primary(const Address& node, const Member& member) const;
  bool counts(const Address& node, const Member& member) const;
  bool has_waited_for_room(const Member& member) const;
  Room room_of(const Address& node, const Member& member) const;
  void send_order(const Address& node, bool is_provisional);
  void count_primaries();
  void make_final();
  std::optional<Rank> find_last_to_retain() const;
  bool must_retain(const Address& node) const;
  bool can_clear(const Address& holder, const Member& member, const Address& doubter) const;
  bool is_cleared(const Address& doubter) const;
  void poll_to_clear(const Address& doubter);
  bool has_census_for_repair();
  std::vector<Address> find_candidates() const;
  void add_primaries(std::size_t count, std::size_t waiting_for_room);
  void give_up_for_now();
  void put_new_racks_first(std::vector<Address>& nodes, std::set<wire::Rack> used) const;
  std::set<wire::Rack> racks_of(const std::vector<Address>& nodes) const;
  bool would_spread(const Member& member, const std::set<wire::Rack>& used) const;
  bool is_spreading(const Address& node, const Member& member,
                    const std::set<wire::Rack>& used) const;
  void spread(const std::set<wire::Rack>& used);
  void poll_other_racks(const std::set<wire::Rack>& used);
  void release_surplus(std::vector<Address> sound);

  Site& site_;
  Key key_;
  std::map<Address, Member> members_;
  // The members that have lately said that they are whole. See find_source().
  std::vector<Address> sources_;
  std::optional<Address> loader_;
  std::vector<Address> loading_;  // The members that say so, at the last advance().
  Time rests_until_ = Time::min();
  std::optional<Census> census_;    // Once it is over, it serves until the next beat.
  std::size_t empty_censuses_ = 0;  // Complete ones in a row, since a copy was last heard of.
  Need need_;
  Beats poll_successors_at_;

  std::uint32_t primaries_ = 0;
  bool has_whole_primary_ = false;      // Whether it counts or not.
  std::optional<Rank> last_to_retain_;  // Empty while too few copies are retained.
  bool is_changing_primaries_ = false;
  std::map<Address, Order> orders_;
  std::optional<Beats> short_since_;
  ErrorCode stuck_{};
  Beats retry_at_ = 0;
  CensusTurns::Turn turn_;
  // While primaries share a rack.
  Beats spread_at_ = 0;
  Beats poll_racks_at_ = 0;
  std::size_t racks_polled_ = 0;
};

}  // namespace plasmid::datasets
