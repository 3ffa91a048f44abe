// Brings each object to the number of primaries that it should have. Making the first copies of a
// put, repairing a loss, promoting a cached copy and draining a node are all this one job.
//
// An object that has too few primaries gets one more at a time: an existing copy is promoted, or
// else a new one is pushed. Spare primaries are demoted to cache only once the object has enough,
// and the home is demoted only if it asks to be. So mistaking a live holder for dead costs some
// copying, and never a copy. Where nodes have racks, a holder in a new rack is tried first.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "owner/demotions.h"
#include "owner/holders.h"
#include "owner/placements.h"
#include "owner/record.h"
#include "owner/stuck.h"

namespace plasmid {

// Whether `bytes` of heap may be taken to record one more copy. An optional one is small cache.
using MayGrow = std::function<bool(std::uint64_t bytes, bool is_optional)>;

class Repairs {
 public:
  Repairs(const wire::Route& self, Records& records, Holders& holders, Buffer& outbox,
          const MayGrow& may_grow)
      : self_(self),
        records_(records),
        holders_(holders),
        racks_(holders),
        outbox_(outbox),
        may_grow_(may_grow),
        placements_(holders, outbox) {}

  // After any change to a record.
  void look_at(std::uint64_t number, const Record& record, bool is_swept = false);
  // The holder has reported on its copy. That may be newer than the answer that is on its way.
  void on_reported(std::uint64_t number, HolderIndex holder, bool held);
  // The holder is draining, so a confirmation of its that is on its way no longer holds.
  void on_leaving(std::uint64_t number, HolderIndex holder);
  // Each destination is told, before its next placement, that a holder may have been lost.
  void warn_of_loss() { placements_.on_loss(); }
  void on_freed(std::uint64_t number);
  void on_link_lost(const Address& address);
  // False if it is malformed.
  bool on_placed(const wire::In<wire::Placed>& placed);

  // Applies the holders' news to every record, and starts a sweep of the records for work. News is
  // rare, and an index by holder would cost every object memory.
  void apply_news();
  // A sweep goes in steps, since a task costs twenty times as much as a change of role.
  bool can_sweep() const { return sweep_from_ && queue_.size() < Placements::kMost; }
  void sweep_some();
  void retry_stuck();
  // For the objects that wait to hear of some holder's rack.
  void choose_again();
  void cancel_placements_of_freed();

  // `follows_loss` is as in wire::Place.
  void flush(bool follows_loss);
  bool has_work() const {
    return (!queue_.empty() || placements_.may_unpark()) && choosing_.size() < Placements::kMost;
  }
  bool idle() const {
    return tasks_.empty() && stuck_.empty() && choosing_.empty() && !sweep_from_ &&
           !placements_.has_parked();
  }

  // The holders that have yet to answer a placement.
  std::vector<HolderIndex> destinations() const;

  bool is_working_on(std::uint64_t number) const;
  // For an object that has too few copies and is not being worked on.
  Failure why_stuck(std::uint64_t number) const;

 private:
  // After this many nodes have refused for one reason, the rest are assumed to refuse too.
  static constexpr std::size_t kFewNodes = 8;
  // To decline takes only a round trip, so more are asked before the owner insists, if they have
  // not refused lately.
  static constexpr std::size_t kMostDeclined = 64;
  // After this many refusals from live nodes, any rack will do: the only room may be in a rack that
  // already has a copy.
  static constexpr std::ptrdiff_t kRefusalsToShareARack = kFewNodes / 2;

  enum class Room : std::uint8_t { kNow, kSoon, kNone };

  struct Task {
    wire::Tag placement = 0;  // Zero while it is in the queue, is parked, or waits for a probe.
    std::vector<HolderIndex> refused_by{};
    Failure last_refusal{};
    Holders::Beat looked_at = 0;  // When it began to insist, or last waited for room in vain.
    bool is_swept = false;
    bool is_parked = false;
    bool insists = false;        // No node had room to spare, so any node with room will do.
    bool lacks_primary = false;  // No primary was live at its last step.
    bool is_overtaken = false;   // The destination of the placement has since begun to drain.
    // Refusals by kind. Nodes that are dead or draining say nothing about the others.
    std::uint8_t declined = 0;  // By nodes in line, before it insisted or since `looked_at`.
    std::uint8_t full = 0;
    std::uint8_t unfetched = 0;

    void look_for_room(Holders::Beat now) {
      looked_at = now;
      declined = 0;
    }
    bool has_history_of(const Task& other) const;
    bool has_history() const { return insists || !refused_by.empty(); }
    bool was_refused_by(HolderIndex holder) const {
      return std::ranges::count(refused_by, holder) > 0;
    }
    bool may_ask(const Record& record, HolderIndex holder) const;
  };

  void apply_news_to(std::uint64_t number, Record& record);
  void unseat_if_unlisted(const Record& record, Location& home) const;
  bool needs_work(const Record& record) const;
  void advance(std::uint64_t number, Task& task, Record& record);
  bool place_in_new_rack(std::uint64_t number, const Task& task, Record& record);
  void copy_elsewhere(std::uint64_t number, Task& task, Record& record, HolderIndex from);
  Room room_at(HolderIndex at, const Task& task, const Record& record) const;
  std::optional<HolderIndex> next_with_room(const Task& task, const Record& record,
                                            HolderIndex from) const;
  wire::Keep keep_at(HolderIndex to, const Task& task, const Record& record) const;
  template <class Suitable>
  const Location* best_of(const Record& record, Suitable suitable) const;
  const Location* copy_to_promote_first(const Task& task, const Record& record);
  bool is_wanted_back(const Record& record, const Location& location) const;
  bool has_live_primary(const Record& record) const;
  bool has_last_copy_in_cache(const Record& record) const;
  bool may_promote(const Record& record, const Location& location, const Task& task) const;
  void promote(std::uint64_t number, const Task& task, Record& record, const Location& copy);
  void place(std::uint64_t number, Record& record, HolderIndex from, HolderIndex to,
             wire::Keep keep);
  bool make_room_in(Record& record) const;
  std::size_t step_for(std::size_t count) const;
  void park(std::uint64_t number, Record& record, const Flow& flow);
  void start_sweep();
  std::uint8_t share_history(const Task& task);
  void resume(const Placements::Parked& parked);
  void demote_spares(std::uint64_t number, Record& record);
  void on_placed_unawaited(std::uint64_t number, HolderIndex holder);
  void settle(std::uint64_t number, const Placement& placement, Failure failure);
  void on_no_fit(std::uint64_t number, Task& task, Record& record, const Location& at);
  bool is_last_and_unreadable(const Record& record, const Location& location,
                              const Failure& failure) const;
  bool note_refusal(Task& task, Location& location, std::uint64_t size, Failure failure);
  void relieve_stand_ins(Record& record, const Location& back) const;
  void give_up(std::uint64_t number, const Failure& failure);
  void requeue(std::uint64_t number, Task& task);
  void cancel_placements_with_news();
  void interrupt_for_last_copies(std::uint64_t number, Task& task, const Record& record);
  void follow_primaries(Task& task, const Record& record) const;

  wire::Route self_;
  Records& records_;
  Holders& holders_;
  Racks racks_;
  Buffer& outbox_;
  const MayGrow& may_grow_;

  Map<std::uint64_t, Task> tasks_;
  std::deque<std::uint64_t> queue_;
  std::vector<std::uint64_t> choosing_;
  std::vector<Task> histories_;  // See Record::history.
  Stuck stuck_;
  std::optional<std::uint64_t> sweep_from_;  // The records from this number on are yet to be swept.
  bool sweeps_again_ = false;                // There has been news since this sweep began.

  Set<HolderIndex> interrupters_;  // Their restarts have ended placements since it was last idle.
  Set<HolderIndex> demoted_;       // These have been sent a Demote on their present links.

  Placements placements_;
  // Empty but during flush().
  Demotions demotions_;
};

}  // namespace plasmid
