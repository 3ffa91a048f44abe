// The nodes that one owner deals with, and which of them it takes for dead.
//
// The owner's node does the probing, and its Detector gives the verdict. The owner only chooses
// when to ask: at every beat for a holder that is being given a copy, or is taken for dead. Any
// other holder is probed only for a reason: a broken link, a reader that cannot find a copy, or the
// node's word that a holder of objects with several copies is overdue.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <tuple>
#include <utility>
#include <vector>

#include "base/timeouts.h"
#include "owner/record.h"
#include "wire/repair_messages.h"

namespace plasmid {

// A beat is kAskAfter ticks.
inline constexpr Ticks kBeatsToGiveUp = kGiveUpAfter / kAskAfter;

class Holders {
 public:
  static constexpr HolderIndex kOwnNode = 0;

  // What has happened to a holder since the last Repairs::apply_news().
  enum class News : std::uint8_t { kNone, kDown, kRestarted };

  Holders(const wire::Route& self, Buffer& outbox);

  HolderIndex index_of(const Address& address);
  const Address& address(HolderIndex index) const { return holders_[index].address; }
  wire::Route route_to(HolderIndex index) const { return {self_, address(index)}; }
  bool is_down_at(const Address& address) const;

  void on_roster(const wire::In<wire::Roster>& roster);
  void on_rack(HolderIndex index, wire::Rack rack) { holders_[index].rack = rack; }
  void on_heard(HolderIndex index);
  void on_probed(HolderIndex index, bool is_alive);
  void on_link_lost(const Address& address);
  void on_restarted(const Address& address);
  // It has dropped all its copies, as it would in a restart.
  void on_emptied(HolderIndex index) { add_news(holders_[index], News::kRestarted); }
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
  void check_the_dead();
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
  // Probes the nodes that are next in line after a failing one, eight for each that is known dead.
  // So nodes that fall silent together cost one timeout, and a whole rack a few.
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
  bool is_overdue(HolderIndex index) const { return holders_[index].probe_age > 0; }
  bool is_late(HolderIndex index) const { return holders_[index].late; }
  // One beat of silence may be only a probe that was sent just before it.
  bool is_silent(HolderIndex index) const { return holders_[index].probe_age > 1; }
  // It has answered a probe in this beat or the last.
  bool is_answering(HolderIndex index) const { return holders_[index].answering_for > 0; }
  bool is_shunned(HolderIndex index) const { return holders_[index].shunned_for > 0; }
  // The view has it down, draining or gone. That is only advice, so it is still the last choice.
  bool is_closed(HolderIndex index) const { return holders_[index].closed; }
  bool is_listed(HolderIndex index) const { return !has_list_ || holders_[index].listed; }
  // A node outside --peers may be gone with its job at any time. It counts only as the home that
  // the user chose, and only for the copy that it was given.
  bool may_count_on(const Location& location) const {
    const bool was_given = location.may_be_primary() || location.may_be_surplus();
    return (location.is_home() && was_given) || is_listed(location.holder());
  }
  bool any_down() const { return down_count_ > 0; }
  // Some node is taken for dead that has not yet been away for a timeout.
  bool any_may_return() const;
  // The same, of the nodes that are taken for dead only because they refused a dial.
  bool any_refused_lately() const;
  // Whether it is such a node, counting the silence before its refusal as time away.
  bool may_be_back_soon(HolderIndex index) const {
    const Holder& holder = holders_[index];
    return holder.has_refused_lately() && holder.silent_before + holder.down_for < kBeatsToGiveUp;
  }

  // Racks count only if the owner's own node has a label. Finding out about others takes probes.
  bool have_racks() const { return rack(kOwnNode).value_or(wire::Rack{}) != wire::Rack{}; }
  // None until it has answered a probe. The nodes that have no label are one rack.
  std::optional<wire::Rack> rack(HolderIndex index) const { return holders_[index].rack; }

  // The first `count` nodes in line after a node, but for the closed. That order is fixed, so one
  // node's copies go to the same few others, and it has few to probe.
  std::vector<HolderIndex> line_after(HolderIndex after, std::size_t count) const;
  // The first live node in that line that is `acceptable`.
  template <class Acceptable>
  std::optional<HolderIndex> choose(HolderIndex after, Acceptable acceptable) const;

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

 private:
  struct Holder {
    bool has_refused_lately() const { return down && refused && down_for < kBeatsToGiveUp; }

    Address address;
    std::optional<wire::Rack> rack{};
    std::uint64_t too_large = ~std::uint64_t{0};  // The least size that is taken not to fit.
    Beat too_large_at = 0;
    bool listed = false;
    bool closed = false;
    bool relied_on = false;
    bool guarded = false;
    bool down = false;
    bool refused = false;  // It is down by a probe, which may have ended early.
    bool wanted = false;   // To be probed at the next beat.
    bool probing = false;  // The node has yet to answer.
    bool probed = false;   // In this beat.
    bool late = false;
    bool room_may_come = false;
    News news = News::kNone;
    Turn answers = 0;              // To probes.
    std::uint32_t found_full = 0;  // When, as a value of `times_found_full_`.
    Ticks probe_age = 0;  // Beats since the open probe. Only the Detector declares a holder dead.
    // In beats.
    Ticks answering_for = 0;
    Ticks shunned_for = 0;
    Ticks down_for = 0;
    Ticks silent_before = 0;  // It was taken for dead.
  };

  using Misgivings = std::tuple<bool, bool, std::uint32_t, Ticks>;
  Misgivings misgivings_about(HolderIndex index) const {
    return {is_closed(index), is_silent(index), holders_[index].found_full,
            holders_[index].shunned_for};
  }

  std::size_t place_after(HolderIndex index) const;
  HolderIndex in_line(std::size_t first, std::size_t steps) const {
    return roster_[(first + (steps * stride_)) % roster_.size()];
  }
  void add_news(Holder& holder, News news);
  void send_probe(HolderIndex index);
  void check_own_node();

  OwnerId self_;
  Buffer& outbox_;
  std::vector<Holder> holders_;
  Map<Address, HolderIndex> indexes_;
  Set<HolderIndex> disconnected_;
  Set<HolderIndex> expected_;        // To answer by the next tick.
  std::vector<HolderIndex> roster_;  // By address.
  std::size_t stride_ = 1;           // Through the roster, from one node in line to the next.
  std::size_t down_count_ = 0;
  std::uint32_t times_found_full_ = 0;
  Beat beats_ = 0;
  HolderIndex last_in_turn_ = kOwnNode;  // See check_own_node().
  Ticks node_silent_for_ = 0;            // In beats.
  bool has_list_ = false;                // The node has --peers.
  bool has_news_ = false;
  bool idle_ = true;
};

template <class Acceptable>
std::optional<HolderIndex> Holders::choose(HolderIndex after, Acceptable acceptable) const {
  const std::size_t first = place_after(after);
  std::optional<HolderIndex> last_choice;
  for (std::size_t i = 0; i < roster_.size(); ++i) {
    const HolderIndex index = in_line(first, i);
    const Misgivings misgivings = misgivings_about(index);
    const bool is_better = !last_choice || misgivings < misgivings_about(*last_choice);
    if (is_down(index) || !is_better || !acceptable(index)) continue;  // The last is the dearest.
    if (misgivings == Misgivings()) return index;
    last_choice = index;
  }
  return last_choice;
}

// Chooses holders so that an object's primaries stand in different racks.
//
// --peers has no labels, so an owner learns a node's rack only by having that node probed. It asks
// about a node when that node's turn comes, and so knows the racks of few.
class Racks {
 public:
  // How many candidates are considered before a rack may take a second primary. That is more than a
  // rack holds, and it bounds the probes where there are fewer racks than copies.
  static constexpr std::size_t kMostCandidates = 64;

  struct Choice {
    std::optional<HolderIndex> holder{};
    bool awaits_probe = false;  // Choose again when a probe is answered, or after a beat.
  };

  explicit Racks(Holders& holders) : holders_(holders) {}

  // The first of the candidates whose rack has none of the object's primaries. A shunned one is a
  // last choice, and a silent one is passed over.
  Choice choose(const Record& record, std::span<const HolderIndex> candidates);

  // True if the racks of all its live primaries are known. The others are probed.
  bool probe_primaries(const Record& record);
  // It is a primary that shares its rack with another, and may give way because it is not the home.
  bool is_crowded(const Record& record, const Location& location) const;
  // As a primary, it would let a crowded one give way.
  bool would_spread(const Record& record, const Location& location) const;

 private:
  void probe_unknown(std::span<const HolderIndex> candidates);
  bool shares_rack(const Record& record, HolderIndex holder) const;

  Holders& holders_;
};

}  // namespace plasmid
