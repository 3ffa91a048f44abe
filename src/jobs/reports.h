// A holder's side of its dealings with stewards. It has a feed to the steward in its own view, and
// to any other node that has called the roll. A feed begins with all the share's copies here, and
// goes on with each change. It has one message open at a time.
//
// A feed ends when its steward resigns, restarts or is found absent. One that begins again says so,
// and the steward then forgets what it had heard.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "jobs/frees.h"

namespace plasmid::jobs {

class Reports {
 public:
  Reports(Cluster& cluster, Frees& frees) : cluster_(cluster), frees_(frees) {}

  // Takes the share's changes.
  void on_changed(Share& share);
  // For a forwarded copy, which its home names to the founder. In case that word is lost, it goes
  // with the share's next report, or in half a timeout.
  void report_later(const ObjectId& id);
  void on_roll_call(PeerId from, const wire::RollCall& call);
  void on_noted(PeerId from, const wire::In<wire::HoldingsNoted>& noted);
  // Sends its steward a report even if nothing has changed, for what the answer may say.
  void check_in(OwnerId id);
  void forget(OwnerId id);
  bool is_busy(OwnerId id) const { return busy_.contains(id); }

  void on_new_view();
  void on_reset(PeerId node, Cause cause);
  void flush();
  Time deadline() const { return due_; }
  void tick();
  bool needs_ticks() const { return !busy_.empty() || !put_off_.empty(); }

 private:
  struct Feed {
    bool has_news() const { return must_speak || from || !changes.empty(); }

    Life to;
    std::uint64_t term = wire::kNoTerm;
    std::optional<std::uint64_t> from{};  // Copies from this number on have yet to be listed.
    wire::NumberRange window{};
    std::vector<std::uint64_t> changes{};
    std::size_t distinct_changes = 0;  // The size of `changes` after its last deduplication.
    std::uint64_t call = 0;            // The latest roll call,
    std::uint64_t answered_call = 0;   // and the latest that has been answered in full.
    std::uint64_t omits_puts_from = UINT64_MAX;  // A number. The founder has recorded those.
    bool must_speak = false;
    bool is_anew = false;
    bool is_to_heir = false;
    bool is_repeated = false;  // Since the steward's last answer.
    bool is_pressing = false;  // Some news is to follow that answer at once.
    // The open message.
    wire::Tag tag = 0;
    Time sent_at{};
    Ticks unanswered_for = 0;
    std::vector<std::uint64_t> sent{};
  };
  struct Held {
    Feed* feed_to(PeerId node);

    std::vector<Feed> feeds;
    PeerId steward{};
    std::optional<Address> founder;  // Its key in `by_founder_`.
    bool has_had_copies = false;
    std::vector<std::uint64_t> forwarded;
    Ticks forwarded_due = 0;
  };
  struct Founder {
    PeerId steward{};
    Set<OwnerId> shares{};
  };

  Feed& feed_to_steward(OwnerId id, Held& held);
  Feed& begin_feed(OwnerId id, Held& held, PeerId to);
  void end_feed(OwnerId id, Held& held, PeerId to);
  void file_under(OwnerId id, Held& held, std::optional<Address> founder);
  void set_unreached(Share& share, PeerId steward);
  void follow_view(OwnerId id);
  static void add_change(Feed& feed, std::uint64_t number);
  bool may_act_for(const Feed& feed, const Share& share) const;
  static void take_forwarded(Held& held);
  void list_some(OwnerId id, Feed& feed);
  void ask_for_frees(Share& share, const Feed& feed);
  void send(OwnerId id);
  void send(Share& share, Feed& feed);
  wire::Holding describe(const Share& share, std::uint64_t number) const;

  Cluster& cluster_;
  Frees& frees_;
  Map<OwnerId, Held> held_;
  // So that a change of the view, or a reset, costs nothing for the shares that it leaves alone.
  std::map<Life, Set<OwnerId>> by_target_;
  std::map<Address, Founder> by_founder_;
  std::set<OwnerId> acted_for_;  // Share::unreached is set, or has changed.
  std::set<OwnerId> busy_;       // A feed of theirs has news, or an open message.
  std::set<OwnerId> pressing_;   // Theirs is sent at `due_`.
  std::deque<std::pair<Ticks, OwnerId>> put_off_;
  Time due_ = kNever;
  Ticks ticks_ = 0;
  Ticks reported_at_ = 0;
};

}  // namespace plasmid::jobs
