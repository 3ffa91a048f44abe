// This node as the steward of one share. It runs the same Directory as a worker, and to the rest of
// the node it is one more worker, whose socket is a pair of buffers.
//
// A Directory takes an object that it does not know for freed. An heir's may only be behind, so the
// steward answers for such objects itself, from the share's freed set and from its Roll.
//
// An heir that has no heap for all the records repairs one window of numbers after another, each as
// a Steward of its own. It names all the share's holders to a reader, and clears no doubt.
#pragma once

#include <list>
#include <span>

#include "base/agenda.h"
#include "jobs/commits.h"
#include "jobs/pages.h"
#include "ownership/directory/directory.h"
#include "wire/dataset_names.h"

namespace plasmid::jobs {

class Steward;

struct StewardAgenda : Agenda<Steward> {
  List<Steward> restless;  // Heirs, and founders with work in hand. Any member may concern them.
};

// It is flushed only after wake(), which all that can give it work must call. That is also when it
// catches up with the view, so a founder at rest sleeps through changes that spare its holders.
class Steward : public Agenda<Steward>::Entry, public ListHook<Steward> {
 public:
  Steward(Cluster& cluster, StewardAgenda& agenda, Share& share, bool is_founder,
          wire::NumberRange window, std::shared_ptr<Survey> survey);

  Share& share() const { return share_; }
  Buffer& inbox() { return wake().heard_; }
  Directory& directory() { return wake().directory_; }
  Roll& roll() { return wake().roll_; }
  Commits& commits() { return wake().commits_; }
  std::size_t objects() const { return directory_.objects(); }
  bool knows_all() const { return is_founder_ || roll_.is_complete(); }
  // It has the records of one window only.
  bool is_partial() const { return !window_.is_all(); }
  // In this window, and in the earlier ones of this pass.
  Uncounted::Seen seen() const;
  void follow(const Uncounted::Seen& earlier) { earlier_ = earlier; }

  void on_holdings(PeerId from, const wire::In<wire::Holdings>& report);
  void on_forwarded(PeerId home, const wire::In<wire::Forwarded>& forwarded);
  // Of a notice, the holders are told only if its caller's Free has not come in a few ticks. That
  // caller waits for them, and has those that are silent told in another way.
  void on_freed(std::span<const NumberSet::Run> runs, bool is_notice);
  // The catalog has lost its counts, or has found this many objects lost.
  void recount() {
    wake().reported_.reset();
    must_pass_again_ = must_pass_again_ || (is_partial() && !is_passing_);
  }
  void on_lost(std::uint64_t count);
  void expect_free(PeerId caller, wire::Tag tag) { open_frees_.emplace(caller, tag); }
  // For a steward that resigns. Their callers then tell the holders themselves.
  void give_back_frees();
  void on_ask_commit(PeerId from, const wire::In<wire::AskCommit>& ask);
  void on_ask_refs(PeerId from, const wire::AskRefs& ask);
  // Each of its objects that has a copy has all.
  bool is_mended() const { return knows_all() && directory_.lacking().short_of_copies == 0; }

  // Passes messages both ways between the directory and its Worker.
  void flush();
  bool is_flushed() const { return heard_.empty() && said_.empty(); }
  Steward& wake();
  // Returns the window with which to begin anew, if any.
  std::optional<wire::NumberRange> tick();
  // It is in the middle of nothing, though it may have failed.
  bool is_at_rest() const {
    return !is_held() && !is_passing_ && is_flushed() && unapplied_.empty() && noticed_.empty() &&
           cluster_.tools.workers.at(share_.id)->requests().empty();
  }
  // A loss may have come after an earlier window's turn.
  bool& must_pass_again() { return wake().must_pass_again_; }
  // True once it has been empty for --orphan-time, and nothing can be put into it.
  bool is_spent_after_round();

 private:
  Time deadline() const;
  bool needs_ticks() const {
    return roll_.needs_ticks() || commits_.needs_ticks() || pages_.needs_ticks() || is_passing_ ||
           must_pass_again_;
  }
  bool is_held() const {
    return !is_founder_ && roll_.is_counting() && !roll_.awaits_only_the_silent();
  }
  bool take_heap(std::uint64_t bytes, HeapBudget::Use use);
  wire::NumberRange window_from(std::uint64_t first);
  bool keep_what_fits(std::vector<wire::Holding>& holdings);
  bool on_message(const wire::Message& message);
  std::pair<HolderIndex, std::uint64_t> meet(PeerId holder, std::uint64_t incarnation);
  bool may_be_with_a_newcomer(std::uint64_t number) const;
  void on_lookup(const wire::In<wire::Lookup>& lookup);
  bool on_leaving(wire::In<wire::Leaving> leaving);
  bool pass_on(const wire::Message& message);
  void free_some();
  void note_found(std::span<const wire::Holding> holdings);
  void report();
  void report_pass();
  void hint_again();

  Cluster& cluster_;
  StewardAgenda& agenda_;
  Share& share_;
  const bool is_founder_;
  const wire::NumberRange window_;
  std::uint64_t view_version_ = cluster_.shares.version();
  Buffer heard_;
  Buffer said_;
  Permits::Permit permit_{cluster_.permits,
                          [this] { directory().resume_repairs(cluster_.context.now); }};
  Directory directory_;
  Roll roll_;
  Pages pages_{cluster_, share_, directory_, roll_};
  Commits commits_{cluster_, directory_, heard_, said_};
  std::list<std::pair<Time, NumberSet::Run>> noticed_;
  bool must_announce_ = false;
  std::list<NumberSet::Run> unapplied_;  // Frees that the directory has yet to hear of.
  std::optional<wire::ShareCounts> reported_;
  NumberSet found_;  // An heir's new records, since then.
  std::uint64_t unrecorded_lost_ = 0;
  std::set<std::pair<PeerId, wire::Tag>> open_frees_;
  std::set<Address> hinted_;  // The holders that have been sent a Demote lately.
  Time hint_again_at_ = kNever;
  const bool may_overdraw_ =
      wire::has_images(share_.id) || (!is_founder_ && !cluster_.tools.heap.is_ample());
  std::uint64_t overdraft_ = 0;
  int empty_rounds_ = 0;
  bool is_passing_ = !window_.is_all();
  bool must_pass_again_ = false;
  std::uint64_t beyond_ = UINT64_MAX;  // The lowest number after the window.
  Uncounted::Seen earlier_{};
  std::size_t unsaved_ = 0;
  Ticks stuck_for_ = 0;
};

// A member's side of a roll call. An heir asks about every share of a dead node, and their entries
// would take the heap that is kept for repairs. So a node that is short of it keeps none for a
// share that it has never heard of. False if this has not answered.
bool answer_for_unknown_share(Cluster& cluster, PeerId from, const wire::RollCall& call);

// A holder's side. Two stewards that reach different members can each undo what the other orders.
// So for a timeout after one has promoted a copy, another's Demote is ignored, and this is true.
bool is_contested(Cluster& cluster, PeerId from, const wire::Message& message);

}  // namespace plasmid::jobs
