// A node's view of the cluster, and all that keeps it current. Like the Core that drives it, it
// does no I/O:
//
//     any events;  flush();  send what was queued;  sleep until deadline()
//
// The view is advice, and two nodes may disagree for any length of time. Only State::kGone is
// proof. A node that has nobody to expect, no seed and no caller sends nothing and is never woken.
// docs/membership.md has the rules.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "cluster/membership/absences.h"
#include "cluster/membership/acquaintances.h"
#include "cluster/membership/catch_up.h"
#include "plasmid/error.h"

namespace plasmid::membership {

class Membership {
 public:
  static constexpr std::size_t kLargeCluster = 16;

  struct Options {
    Address self;
    std::uint64_t incarnation;
    Duration timeout;
    wire::Rack rack{};
    std::size_t most_absent = 16'384;          // See View.
    bool is_fixed = false;                     // It dials nobody, so the expected members stay up.
    std::vector<std::uint64_t> ended_lives{};  // See Settings.
  };

  // `now` is the caller's clock.
  Membership(const Options& options, const Time& now, ViewLinks& links);

  // The members to expect, which is --peers. Each counts as up until it is found down. One that is
  // taken off the list is left out of this node's roster until it restarts.
  void expect(std::span<const Address> listed);
  // Any members, through which to find the others, which is --join.
  void join(std::vector<Address> seeds);
  // What its last life knew. It founds no cluster alone while one of those members is silent.
  void recall(Acquaintances acquaintances) { recalled_ = std::move(acquaintances); }
  // What its next life should recall.
  Acquaintances acquaintances() const;
  // Those of its last life's, until it has joined.
  const std::vector<Address>& awaited_acquaintances() const { return observer_.acquaintances(); }
  // Some hosts in those options were not found, and so are in neither list.
  void set_has_unknown_hosts(bool has);
  // What this node says of itself.
  void set_draining(bool is_draining) {
    must_speak_ = std::exchange(is_draining_, is_draining) != is_draining || must_speak_;
  }
  void say_it_stops() { must_speak_ = is_stopping_ = true; }
  // These six are for absences.h. The first four tell the neighbours at once.
  void say_copies_went();
  void claim_holder(const Address& holder);
  void set_claim(std::uint8_t claim, bool is_made);
  void say(std::span<const Record> records);
  bool has_claimed(std::uint8_t claim) const { return (claims_ & claim) == claim; }
  void note_job(std::uint32_t stamp) { view_.note_job(stamp); }
  // Dials an address once, since a new life there may know of no member.
  void look_for(const Address& address) {
    if (!options_.is_fixed) observer_.dial_once(address);
  }
  // To be called at each tick for as long as an owner on this node does not answer.
  void note_silent_owner() {
    must_speak_ = std::exchange(silent_owner_for_, kAskAfter) == 0 || must_speak_;
  }
  // A connection has opened with a long round trip. Many of those within a timeout mean that a
  // crowd has filled this node's link, and its record then says so for a while.
  void note_slow_connection();
  // A crowd has spoken to this node in one tick. That means the same if no heartbeat is answered
  // promptly.
  void note_crowd();
  void set_room(std::uint64_t free_bytes) { free_bytes_ = free_bytes; }
  // Puts a seed or an acquaintance in the view though it has never answered, so that it can be
  // removed.
  void expect_if_seed(const Address& address) {
    if (observer_.is_seed(address) || observer_.is_acquaintance(address))
      gossip_.say({.address = address});
  }
  // Declares all the member's incarnations gone. False if the view has no such member.
  bool remove(const Address& address);
  // The same for those that the present one has displaced. False if there are none, or if it has
  // not had the name for a timeout, since two living nodes keep displacing each other.
  bool remove_displaced(const Address& address);
  // Declares this node gone, and queues that at once. REQUIRES: its workers' owners have ended, or
  // will never be heard from again.
  void leave();
  // After leave(): other members may live, so its next life may have to tell them.
  bool may_leave_unheard() const;

  // False if the link must be reset, as for a breach of the protocol.
  [[nodiscard]] bool on_message(const ViewLink& link, const wire::Message& message);
  // The far end has closed the link, which no firewall does. on_reset() follows.
  void on_hang_up(const ViewLink& link);
  // The link broke, or its dial failed. `is_vacant`: nothing listens there.
  void on_reset(const ViewLink& link, bool is_vacant = false);

  // This node cannot watch its subjects just now, so their silence says nothing about them.
  void fall_behind();

  // Returns the addresses whose entries have changed in a way that matters. See View::take_changed.
  Set<Address> flush();
  Time deadline() const;

  const View& view() const { return view_; }
  bool counts(const Member& member) const { return member.counts(); }
  // Those that count, this node among them, by address. Empty if it is in no cluster.
  std::vector<Member> members() const;
  // Whether the view is no older than that, as far as any can be. Over slow links it never is.
  bool is_current_at(Time since) const;

  // It differs from Options::incarnation once this node has been told that it is gone.
  std::uint64_t incarnation() const { return incarnation_; }
  // The last other incarnation that the view had at this node's name.
  struct Rival {
    std::uint64_t incarnation = 0;
    Time seen_at = Time::min();
  };
  const Rival& rival() const { return rival_; }
  bool is_displaced() const {
    return view_.find(options_.self)->record.incarnation != incarnation_;
  }
  // It is there now, and its observers have nothing against it.
  bool has_living_rival() const;
  // See CatchUp for these four.
  bool has_joined() const { return catch_up_.has_joined(); }
  bool is_caught_up() const { return catch_up_.is_caught_up(); }
  Time lapsed_at() const { return catch_up_.lapsed_at(); }
  // Or it may be on the smaller side of a cut.
  bool is_long_out_of_touch() const {
    return catch_up_.is_long_out_of_touch() || may_be_outnumbered(view_);
  }
  // When this node last resumed from a pause so long that others may have passed it over.
  Time woke_at() const;
  // For a call that has waited in vain for this node to catch up.
  Error not_caught_up() const;
  bool is_behind() const { return behind_for_ > 0; }
  // A node of a large cluster is *starved* while its ticks keep coming late. Its peers may then be
  // as short of CPU as it is, so three of its ticks in four do not count against a slow answer or
  // dial.
  bool discounts_tick() const { return starved_for_ > 0 && ticks_ % 4 != 0; }
  // The same for one peer, which may itself have said that it is starved or congested.
  bool discounts_tick_of(const Address& peer) const {
    return discounts_tick() || (ticks_ % 4 != 0 && says_it_is_slow(peer));
  }
  // Observers find such a member down although it runs, so that counts only after a long while.
  bool says_it_is_slow(const Address& peer) const;
  // To be called in each round with a deadline that this node sleeps for, to see how late it wakes.
  void note_timer(Time due) {
    if (due > std::exchange(last_round_, now_) && due <= now_) note_lateness(now_ - due);
  }
  // This node has to wait for a core, in a cluster so large that probes could add much to that.
  bool is_overloaded() const { return overloaded_until_ > now_; }
  // This node's link, or that peer's, is full. A further connection would only lengthen its queue.
  bool is_congested(const Address& peer) const;
  bool is_large() const { return view_.members().size() >= kLargeCluster; }
  // None of its subjects answers, so its view says nothing of who lives.
  bool is_cut_off() const { return !observer_.hears_anybody(); }
  Time in_touch_at() const { return observer_.in_touch_at(); }
  std::size_t silent_subjects() const { return observer_.unconnected(); }
  std::uint64_t dials() const { return observer_.dials(); }

 private:
  bool on_observe(const ViewLink& link, const wire::Observe& observe);
  bool is_sought(const Address& caller, const wire::Observe& observe) const;
  void note_joined();
  bool could_found() const { return is_own_seed_ || !has_seeds_; }
  std::uint64_t origin_of_acquaintances() const;
  std::vector<Address> acquaintances_to_dial() const;
  void follow_hang_ups();
  CatchUp::Given given() const;
  void bury(const Address& address, std::uint64_t incarnation, std::uint8_t flags = Record::kGone);
  void note_lateness(Duration lateness);
  void say_it_is_slow();
  void tick(Duration lateness);
  void speak_for_self();
  bool is_alone() const {
    return options_.is_fixed || (view_.members().size() == 1 && !has_seeds_ && callers_.empty() &&
                                 observer_.acquaintances().empty());
  }

  const Options options_;
  const Time& now_;
  ViewLinks& links_;
  std::uint64_t incarnation_;
  View view_;
  Gossip gossip_;
  Observer observer_;
  CatchUp catch_up_{now_, options_.timeout, view_, observer_};
  Ticker ticker_;
  Ticks ticks_ = 0;
  Ticks behind_for_ = 0;         // Counts down from the last tick that came late.
  Ticks starved_for_ = 0;        // The same, if that was not the first.
  std::uint8_t late_ticks_ = 0;  // A bit for each of the last eight.
  Time last_round_;
  Time woke_at_ = Time::min();
  Duration mean_lateness_{};
  Time overloaded_until_ = Time::min();
  Time congested_until_ = Time::min();
  std::size_t slow_connections_ = 0;  // In this timeout.
  Ticks silent_owner_for_ = 0;        // Counts down.
  std::map<Address, Ticks> callers_;  // Who has dialed this node, and for how long it is silent.
  std::vector<Address> listed_;
  Acquaintances recalled_;
  std::uint64_t origin_ = 0;  // As in a record.
  bool has_seeds_ = false;
  bool is_own_seed_ = false;
  bool has_unknown_hosts_ = false;
  bool is_draining_ = false;
  bool is_stopping_ = false;
  bool has_left_ = false;
  bool is_self_listed_ = true;  // Or there is no list.
  bool must_speak_ = true;      // Its own record in the view may be out of date.
  Rival rival_;
  std::uint64_t free_bytes_ = 0;
  std::uint8_t room_ = 0;  // As in a record.
  std::uint8_t claims_ = 0;
  wire::MemberSet holders_;
  std::uint64_t stand_ins_ = 0;
  std::map<Address, std::pair<std::uint64_t, Time>> hang_ups_;  // Which life did, and when.
  std::uint32_t counter_ = 0;
};

}  // namespace plasmid::membership
