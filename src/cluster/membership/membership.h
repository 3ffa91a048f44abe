// A node's view of the cluster, and all that keeps it current. Like the Core that drives it, it
// does no I/O:
//
//     any events;  flush();  send what was queued;  sleep until deadline()
//
// The view is advice, and two nodes may disagree for any length of time. Only State::kGone is
// proof. Who is a member is the catalog's word: see catalog::Enrolment. A node that has no other
// member sends nothing and is never woken. docs/membership.md has the rules.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "cluster/membership/observer.h"
#include "wire/member_messages.h"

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

  // Replaces the members of a fixed roster.
  void expect(std::span<const Address> listed);
  // What the catalog has recorded, of this node or of another.
  void learn(const wire::Life& life);
  // The catalog has admitted this node, and has told it of all members.
  void note_joined(bool is_cluster_of_one);
  void set_catalog_away_since(Time since) { catalog_away_since_ = since; }
  // What this node says of itself.
  void set_draining(bool is_draining) {
    must_speak_ = std::exchange(is_draining_, is_draining) != is_draining || must_speak_;
  }
  void say_it_stops() { must_speak_ = is_stopping_ = true; }
  // Dials an address once, out of turn.
  void look_for(const Address& address) {
    if (!options_.is_fixed) observer_.dial_once(address);
  }
  // See Observer::probe().
  bool probe_subjects(std::size_t most, const std::function<bool(const Address&)>& will_do) {
    return observer_.probe(most, will_do);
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
  // Declares this node gone, and queues that at once. REQUIRES: its workers' owners have ended, or
  // will never be heard from again.
  void leave();

  // False if the link must be reset, as for a breach of the protocol.
  [[nodiscard]] bool on_message(const ViewLink& link, const wire::Message& message);
  // The link broke, or its dial failed. `is_vacant`: nothing listens there.
  void on_reset(const ViewLink& link, bool is_vacant = false);

  // This node cannot watch its subjects just now, so their silence says nothing about them.
  void fall_behind();

  // Returns the addresses whose entries have changed in a way that matters. See View::take_changed.
  Set<Address> flush();
  Time deadline() const;

  const View& view() const { return view_; }
  // All but the retired, this node among them, by address. Empty if it is in no cluster.
  std::vector<Member> members() const;
  // Whether the view is no older than that, as far as any can be. Over slow links it never is.
  bool is_current_at(Time since) const;

  // It differs from Options::incarnation once this node has been told that it is gone.
  std::uint64_t incarnation() const { return incarnation_; }
  // Zero until the catalog has admitted it.
  std::uint32_t term() const { return term_; }
  // That of the latest life at the address, or zero.
  std::uint32_t term_of(const Address& address) const;
  Set<Address> take_succeeded() { return view_.take_succeeded(); }
  // Another node has been given its name. That is final.
  bool is_displaced() const { return is_displaced_; }
  bool has_joined() const { return has_joined_; }
  Time joined_at() const { return joined_at_; }
  // It has compared its view with those of its subjects, or has tried to.
  bool has_tried_subjects() const {
    return has_joined_ && (is_alone() || observer_.has_tried_all());
  }
  // It has joined, and some member has lately answered it, or no other runs.
  bool is_caught_up() const {
    return has_joined_ && lapsed_at() <= now_ - ticks_length(options_.timeout, kBriefly);
  }
  // The last moment at which others may have had it down, and so have passed it over.
  Time lapsed_at() const { return is_silent_for(kDownAfter) ? now_ : lapsed_at_; }
  // The members that it observes, and has down.
  std::vector<Address> subjects_down() const;
  // It may be missing frees: the catalog is away, and some member has gone silent with it.
  bool is_long_out_of_touch() const;
  // When this node last resumed from a pause so long that others may have passed it over.
  Time woke_at() const;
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
  bool is_silent_for(Ticks ticks) const {
    return has_joined_ && !was_alone_ && current_at_ < now_ - ticks_length(options_.timeout, ticks);
  }
  void note_contact();
  bool have_all_others_stopped() const;
  void bury(const Address& address, std::uint64_t incarnation, std::uint8_t flags = Record::kGone);
  void note_lateness(Duration lateness);
  void say_it_is_slow();
  void tick(Duration lateness);
  void speak_for_self();
  bool is_alone() const {
    return options_.is_fixed || !has_joined_ || (view_.members().size() == 1 && callers_.empty());
  }

  const Options options_;
  const Time& now_;
  ViewLinks& links_;
  std::uint64_t incarnation_;
  View view_;
  Gossip gossip_;
  Observer observer_;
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
  std::uint32_t term_ = 0;
  std::uint32_t lapses_ = 0;
  bool has_joined_ = options_.is_fixed;
  bool is_cluster_of_one_ = options_.is_fixed;
  bool is_displaced_ = false;
  Time joined_at_ = Time::min();
  Time catalog_away_since_ = kNever;
  bool was_alone_ = true;  // At the last look. It has no ticks then.
  Time current_at_ = Time::min();
  Time lapsed_at_ = Time::min();
  bool is_draining_ = false;
  bool is_stopping_ = false;
  bool has_left_ = false;
  bool must_speak_ = true;  // Its own record in the view may be out of date.
  std::uint64_t free_bytes_ = 0;
  std::uint8_t room_ = 0;  // As in a record.
  std::uint32_t counter_ = 0;
};

}  // namespace plasmid::membership
