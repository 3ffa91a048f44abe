// Admits workers' questions whose answers are much longer than they are: the pages of a list, the
// holders of many objects, the keys of a job. Only a few are open with any one party, so that
// party's queue does not grow with this node's workers. None is put while its worker has not read
// earlier answers, or while the heap has no room for its own. See journal/long-answers.md.
#pragma once

#include <functional>

#include "base/containers.h"
#include "cluster/context.h"
#include "store/heap_budget.h"

namespace plasmid {

class QuestionLines {
 public:
  // Any other party is an owner or a share.
  static constexpr OwnerId kCatalog{};
  // A Locate of no more objects needs no turn.
  static constexpr std::size_t kMostInShortLocate = 64;
  // The bytes that have been sent to a worker, and that its socket has not taken.
  using Unread = std::function<std::size_t(OwnerId worker)>;

  // A call's place in one line at a time. It is out, waits, or has the turn.
  class Ticket : public ListHook<Ticket> {
   public:
    // `on_turn` is called from flush() when a wait has ended, and should call take() again.
    Ticket(QuestionLines& lines, OwnerId worker, std::function<void()> on_turn)
        : lines_(lines), worker_(worker), on_turn_(std::move(on_turn)) {}
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket() { leave(); }

    // Whether the question may be sent now. It is not repeated while others wait. Instead it goes
    // to the back once it is overdue, since the party may be ignoring only this one.
    bool take(OwnerId party);
    void on_answered();
    void leave();

    bool has_turn() const { return has_turn_; }
    bool is_waiting() const { return is_linked(); }
    // Whether it waits for its question's first turn, and the party has not been silent since then.
    bool has_excuse_since(Time then) const;

   private:
    friend class QuestionLines;

    QuestionLines& lines_;
    const OwnerId worker_;
    const std::function<void()> on_turn_;
    OwnerId party_{};
    Time turn_began_;
    bool has_turn_ = false;
    bool has_asked_ = false;  // In this turn.
    bool was_overdue_ = false;
    bool is_parked_ = false;
  };

  QuestionLines(const Context& context, HeapBudget& heap, Unread unread)
      : context_(context), heap_(heap), unread_(std::move(unread)) {}

  void flush();
  bool is_flushed() const { return ready_.empty(); }
  Time deadline() const { return parked_.empty() ? kNever : look_at_; }

  std::uint64_t collected = 0;  // The bytes that lists have gathered for their workers.

 private:
  struct Line {
    std::size_t open = 0;
    List<Ticket> waiting;
    Time moved_at = Time::min();
  };

  bool is_clogged(OwnerId worker) const;
  bool has_room_for(const Ticket& ticket);
  bool enter(Ticket& ticket);
  bool give_turn(Ticket& ticket, Line& line);
  void serve(OwnerId party);
  void unpark_some();

  const Context& context_;
  HeapBudget& heap_;
  const Unread unread_;
  StableMap<OwnerId, Line> lines_;
  std::vector<OwnerId> ready_;               // A ticket has left their lines.
  StableMap<OwnerId, List<Ticket>> parked_;  // By worker. They wait for room for their answers.
  std::size_t open_ = 0;                     // In all lines.
  Time moved_at_ = Time::min();              // Of any line.
  Time turn_given_at_ = Time::min();
  Time look_at_ = Time::min();
};

}  // namespace plasmid
