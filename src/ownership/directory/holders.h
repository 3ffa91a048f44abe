// The nodes that one owner deals with, and which of them it takes for dead.
//
// The owner's node passes on its view of the cluster: the Ring, and who is down. The view cannot
// show that only the path from here is cut, and is a timeout behind a crash. So the owner also has
// its node probe a holder, but only for a reason: a slow placement, a broken link, a reader that
// cannot find a copy, or a warning from the node's Guards. An idle owner sends nothing.
//
// A node may have thousands of stewards. They share one Ring, and each has an entry only for the
// members that it has dealt with, and for those that are absent.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <tuple>
#include <utility>
#include <vector>

#include "base/timeouts.h"
#include "ownership/directory/copy_plans.h"
#include "ownership/directory/record.h"
#include "ownership/directory/ring.h"
#include "wire/repair_messages.h"

namespace plasmid {

// A beat is kAskAfter ticks.
inline constexpr Ticks kBeatsToGiveUp = kGiveUpAfter / kAskAfter;

class Holders {
 public:
  static constexpr HolderIndex kOwnNode = 0;

  // What has happened to a holder since the last Repairs::apply_news().
  enum class News : std::uint8_t { kNone, kDown, kEmptied, kRestarted };

  Holders(const wire::Route& self, Buffer& outbox);

  HolderIndex index_of(const Address& address);
  const Address& address(HolderIndex index) const { return holders_[index].address; }
  wire::Route route_to(HolderIndex index) const { return {self_, address(index)}; }
  bool is_down_at(const Address& address) const;

  void on_roster(const wire::Roster& roster, std::shared_ptr<const Ring> ring);
  void on_rack(HolderIndex index, wire::Rack rack) { holders_[index].rack = rack; }
  void on_heard(HolderIndex index);
  void on_probed(HolderIndex index, const wire::Probed& probed);
  void on_link_lost(const Address& address);
  void on_restarted(const Address& address);
  // It has dropped all its copies, as it would in a restart, or is to report them all anew.
  void on_emptied(HolderIndex index) { add_news(holders_[index], News::kEmptied); }
  void take_for_dead(HolderIndex index);
  void on_timed_out(HolderIndex index);

  // For an owner that was itself silent for so long that its holders may have given up on it.
  void doubt(HolderIndex index) { add_news(holders_[index], News::kDown); }
  void doubt_the_guarded();

  // It has been given a primary, so its fate matters.
  void rely_on(HolderIndex index) { holders_[index].relied_on = true; }
  std::vector<HolderIndex> relied_on() const;
  // Has it probed now, or at the next beat if it has been probed in this one.
  void check(HolderIndex index);
  // But for those whose return the view will show.
  void check_the_dead();
  using Serial = std::uint64_t;
  Serial next_probe() const { return probes_sent_ + 1; }
  // Whether the view has every dead node down, and each has failed a probe from `first` on. This
  // sends the probes that it needs.
  bool confirm_the_dead(Serial first);
  // Those whose links have been lost since the last call, and that were not probed for it.
  void check_the_disconnected();
  // For a probe that is sent after now. await() has it sent, and is true once it has been answered.
  using Turn = std::uint32_t;
  Turn next_turn(HolderIndex index) const {
    return holders_[index].answers + (holders_[index].probing ? 2 : 1);
  }
  bool await(HolderIndex index, Turn turn);
  // Probes it now. If it has not answered by the next tick(), it is late until it does. Both
  // changes are news.
  void expect_prompt_answer(HolderIndex index);
  bool needs_tick() const { return !expected_.empty(); }
  void tick();
  // For a node that is silent though the view has it up. Probes its neighbours, and many more if
  // one of those is silent too, so that a whole rack that is cut off from here costs one timeout.
  void scout_beyond(HolderIndex failing);
  // Has the node watch it, until beat() is told that there is nothing to guard.
  void guard(HolderIndex index);
  // Makes it a last choice for a while.
  void shun(HolderIndex index);
  // A node that was found full comes after all the others, until it has taken a copy again. So
  // however long each refusal takes, retries work their way through the whole line.
  void on_full(HolderIndex index) {
    holders_[index].found_full = ++times_found_full_;
    set_room_may_come(index, false);
  }
  // It last had room, or lacked only what was in use. It is worth waiting for more than others.
  bool room_may_come(HolderIndex index) const { return holders_[index].room_may_come; }
  void set_room_may_come(HolderIndex index, bool may) { holders_[index].room_may_come = may; }
  void on_stored(HolderIndex index) { holders_[index].found_full = 0; }
  using Beat = std::uint32_t;
  Beat beats() const { return beats_; }
  // What a node's refusals have shown of its room. That a small object would fit says nothing of
  // a larger one, and a copy that the node has already needs no room.
  void on_declined(const Location& location, std::uint64_t size, bool would_fit);
  // Only the refusals from that beat on count, since room comes and goes.
  bool lacks_room(HolderIndex index, const Record& record, Beat since) const;

  bool is_down(HolderIndex index) const { return holders_[index].down; }
  // It is taken for dead, and yet the view has had it up for a timeout since. Others can reach it.
  bool is_beyond_cut(HolderIndex index) const {
    return is_down(index) && holders_[index].disputed_for > kBeatsToGiveUp;
  }
  bool is_overdue(HolderIndex index) const { return holders_[index].probe_age > 0; }
  bool is_suspect(HolderIndex index) const { return is_suspicion(holders_[index].health); }
  bool is_late(HolderIndex index) const { return holders_[index].late; }
  // One beat of silence may be only a probe that was sent just before it.
  bool is_silent(HolderIndex index) const { return holders_[index].probe_age > 1; }
  // It has answered a probe in this beat or the last.
  bool is_answering(HolderIndex index) const { return holders_[index].answering_for > 0; }
  bool is_shunned(HolderIndex index) const { return holders_[index].shunned_for > 0; }
  // The view has it down, draining or gone. That is only advice, so it is still the last choice.
  bool is_closed(HolderIndex index) const {
    return holders_[index].health >= wire::Health::kDraining;
  }
  bool is_listed(HolderIndex index) const {
    return ring_->members().empty() || index == kOwnNode || holders_[index].listed;
  }
  // A node that is no member may be gone with its job at any time. It counts only as the home that
  // the user chose, and only for the copy that it was given.
  bool may_count_on(const Location& location) const {
    const bool was_given = location.may_be_primary() || location.may_be_surplus();
    return (location.is_home() && was_given) || is_listed(location.holder());
  }
  bool knows_other_nodes() const { return holders_.size() > 1 || ring_->members().size() > 1; }
  bool any_down() const { return down_count_ > 0; }
  // Some node is taken for dead that has not yet been away for a timeout.
  bool any_may_return() const;
  // The same, of the nodes that are taken for dead only for a refused dial or a suspicion.
  bool any_refused_lately() const;
  // Whether it is such a node, counting the silence before its refusal as time away.
  bool may_be_back_soon(HolderIndex index) const {
    const Holder& holder = holders_[index];
    return holder.has_refused_lately() && holder.silent_before + holder.down_for < kBeatsToGiveUp;
  }

  // Racks count only if the owner's own node has a label.
  bool have_racks() const { return rack(kOwnNode).value_or(wire::Rack{}) != wire::Rack{}; }
  // Primaries that share a rack move apart, to the racks of the members that are up.
  std::size_t racks_to_spread_over() const { return have_racks() ? open_racks_ : 0; }
  // The nodes that have no label are one rack.
  std::optional<wire::Rack> rack(HolderIndex index) const { return holders_[index].rack; }

  // True if its rack is known. The roster lacks those of members that have only just
  // started, so such a node is probed.
  bool learn_rack(HolderIndex index);

  // The best live node that is `acceptable`, among the first `most` in the line of `from`.
  template <class Acceptable>
  std::optional<HolderIndex> choose(HolderIndex from, Acceptable acceptable,
                                    std::size_t most = SIZE_MAX) {
    return choose(from, acceptable, most, [](const wire::RosterEntry& /*any*/) { return false; });
  }
  // Those that are skipped do not count among the first, and take no memory.
  template <class Acceptable, class Skips>
  std::optional<HolderIndex> choose(HolderIndex from, Acceptable acceptable, std::size_t most,
                                    Skips skips);
  // A node's partners take turns at the head of its line. A turn lasts for so many bytes, or until
  // that partner has all the placements that it may.
  void count_turn(HolderIndex from, HolderIndex to, std::uint64_t bytes);
  void end_turn(HolderIndex from, HolderIndex to);
  CopyPlans& copy_plans() { return copy_plans_; }

  // Also true when a holder has come back.
  bool has_news() const { return has_news_; }
  bool has_bad_news() const {
    return std::ranges::any_of(holders_, [](const Holder& of) { return of.news != News::kNone; });
  }
  News news_of(HolderIndex index) const { return holders_[index].news; }
  void clear_news();

  // For an owner that has no objects left. Dead holders become last choices, and are no longer
  // probed.
  void stop_watching();
  void beat(bool anything_to_guard);
  bool idle() const { return idle_; }
  bool is_guarding() const { return is_guarding_; }

 private:
  struct Holder {
    bool has_refused_lately() const { return down && refused && down_for < kBeatsToGiveUp; }
    bool is_absent() const { return health == wire::Health::kAbsent; }

    Address address;
    std::optional<wire::Rack> rack{};
    std::uint64_t too_large = ~std::uint64_t{0};  // The least size that is taken not to fit.
    Beat too_large_at = 0;
    std::uint32_t partner = 0;  // Which of its partners has the turn.
    std::uint64_t bytes_in_turn = 0;
    Serial last_probe = 0;  // Zero once the holder has been heard since.
    bool listed = false;
    wire::Health health = wire::Health::kUp;
    bool relied_on = false;
    bool guarded = false;
    bool down = false;
    bool refused = false;  // It is down by a probe or a suspicion, and may be back soon.
    bool wanted = false;   // To be probed at the next beat.
    bool probing = false;  // The node has yet to answer.
    bool probed = false;   // In this beat.
    bool late = false;
    bool room_may_come = false;
    News news = News::kNone;
    Turn answers = 0;              // To probes.
    std::uint32_t found_full = 0;  // When, as a value of `times_found_full_`.
    Beat probe_age = 0;  // Beats since the open probe. Only the Detector declares a holder dead.
    // In beats.
    Beat answering_for = 0;
    Beat shunned_for = 0;
    Beat down_for = 0;
    Beat disputed_for = 0;   // It is down, and up in the view.
    Beat silent_before = 0;  // It was taken for dead.
  };

  static bool is_suspicion(wire::Health health) {
    return health == wire::Health::kSuspect || health == wire::Health::kSilent;
  }

  using Misgivings = std::tuple<wire::Health, bool, std::uint32_t, Ticks>;
  Misgivings misgivings_about(HolderIndex index) const {
    const Holder& holder = holders_[index];
    return {holder.health, is_silent(index), holder.found_full, holder.shunned_for};
  }

  std::optional<HolderIndex> find(const Address& address) const;
  void follow_ring(HolderIndex index, bool has_new_partner);
  void set_health(HolderIndex index, wire::Health health);
  void add_news(Holder& holder, News news);
  void send_probe(HolderIndex index);

  OwnerId self_;
  Buffer& outbox_;
  std::vector<Holder> holders_;
  Map<Address, HolderIndex> indexes_;  // Empty while they are few.
  Set<HolderIndex> disconnected_;
  Set<HolderIndex> expected_;  // To answer by the next tick.
  std::shared_ptr<const Ring> ring_;
  std::size_t open_racks_ = 0;  // At the last on_roster(). A steward's Ring changes in place.
  CopyPlans copy_plans_;
  std::uint32_t first_partner_ = 0;
  Serial probes_sent_ = 0;
  std::size_t down_count_ = 0;
  std::uint32_t times_found_full_ = 0;
  Beat beats_ = 0;
  bool has_news_ = false;
  bool idle_ = true;
  bool is_guarding_ = false;
};

template <class Acceptable, class Skips>
std::optional<HolderIndex> Holders::choose(HolderIndex from, Acceptable acceptable,
                                           std::size_t most, Skips skips) {
  std::optional<HolderIndex> best;
  const auto is_ideal = [&](HolderIndex index) {
    const Misgivings misgivings = misgivings_about(index);
    const bool is_better = !best || misgivings < misgivings_about(*best);
    if (is_down(index) || !is_better || !acceptable(index)) return false;  // The last is dearest.
    best = index;
    return misgivings == Misgivings();
  };
  ring_->walk(Address(address(from)), holders_[from].partner, [&](Ring::Place place) {
    const wire::RosterEntry& member = ring_->members()[place];
    return !skips(member) && (is_ideal(index_of(member.address)) || --most == 0);
  });
  // The line leaves out the source, whose copy may be cache, and this node if it is no member.
  if (!is_ideal(kOwnNode) && holders_[from].listed) is_ideal(from);
  return best;
}

}  // namespace plasmid
