// Decides who gets memory next, when there is not enough for all.
//
// A request is met whole or not at all, so two requests never hold half each. Requests wait in one
// line for each rank. Room is made for the request at the head of a line: by evicting cache, then
// by spilling primaries, or by joining holes.
//
// Strict order would deadlock, since the head may need memory from a worker who is waiting behind
// it. No order at all would starve a large request. So each line has a Gate, which lets other
// requests pass the head only while the memory that the head waits for is not draining.
//
// Trying a request costs time in proportion to its objects, and a busy node releases memory many
// thousand times a second. So a failed attempt is repeated only as its Backoff allows.
//
// An attempt that looks at very many objects takes a step in each round of the loop. All the lines
// stand still until it is over, so that to them it is one event like any other attempt.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <tl/expected.hpp>

#include "base/containers.h"
#include "base/time.h"
#include "base/timeouts.h"
#include "store/compactor.h"
#include "store/copy.h"
#include "store/progress.h"
#include "store/spill.h"
#include "store/store.h"

namespace plasmid {

// Whether requests may pass the head of one of Admission's lines.
//
// A gate closes for each new head, and stays closed while the memory that was held at that moment
// is draining. Once that memory has stalled for the gate's patience, the gate opens. If more of the
// memory drains after all, the gate was opened too soon, and it closes again with more patience.
//
//                 nothing drains             more drains             its least time
//                 for its patience                                   open has passed
//     kClosed ----------------------> kOpen -------------> kClosing -----------------> kClosed
class Gate {
 public:
  bool is_open() const { return state_ != State::kClosed; }
  Duration patience() const { return patience_; }
  // Whether memory that was taken in this epoch was already held when the gate last closed.
  bool waits_for(Epoch taken_in) const { return taken_in < closed_in_; }

  bool is_due_to_open(Time now) const { return state_ == State::kClosed && now >= until_; }
  bool is_due_to_close(Time now) const { return state_ == State::kClosing && now >= until_; }
  Time opens_at() const { return is_open() ? kNever : until_; }

  void close(Time now, Epoch epoch, Duration patience) {
    state_ = State::kClosed;
    closed_in_ = epoch;
    patience_ = patience;
    until_ = now + patience;
  }

  void open(Time at_least_until) {
    state_ = State::kOpen;
    until_ = at_least_until;
  }

  // Some of the memory that it waits for has been released, or is about to be.
  void on_draining(Time now) {
    if (is_open()) {
      state_ = State::kClosing;
    } else {
      until_ = now + patience_;
    }
  }

 private:
  enum class State : std::uint8_t { kClosed, kOpen, kClosing };

  State state_ = State::kClosed;
  Time until_;  // It neither opens nor closes by itself before then.
  Epoch closed_in_ = 0;
  Duration patience_{};
};

// Why a request could not be met.
struct Shortfall {
  std::uint64_t lacking = 0;  // Zero if the bytes are free, but no hole takes one of its objects.
  std::uint64_t total = 0;
  std::uint64_t footprint = 0;  // Of the object that found no hole.
  bool is_of_heap = false;      // The store has room, but the node has no heap for more copies.
  bool is_unfinished = false;   // The attempt has more steps to take.

  bool is_out_of_date() const { return lacking == 0 && footprint == 0 && !is_of_heap; }
};

using Allocated = tl::expected<void, Shortfall>;

inline Allocated short_of_bytes(std::uint64_t lacking) {
  return tl::unexpected(Shortfall{.lacking = lacking});
}

inline Allocated short_of_holes(std::uint64_t total, std::uint64_t footprint) {
  return tl::unexpected(Shortfall{.total = total, .footprint = footprint});
}

inline Allocated short_of_heap() { return tl::unexpected(Shortfall{.is_of_heap = true}); }

inline Allocated unfinished() { return tl::unexpected(Shortfall{.is_unfinished = true}); }

// The room has come while the attempt was being undone.
inline Allocated try_again() { return tl::unexpected(Shortfall{}); }

// Says why the store has refused an extent for one object.
inline Allocated short_of_room(const Store& store, const Ref& ref) {
  const std::uint64_t bytes = Layout(ref.size).footprint();
  return bytes > store.obtainable() ? short_of_bytes(bytes - store.obtainable())
                                    : short_of_holes(bytes, bytes);
}

// When an attempt that looked at many objects, and failed, is worth making again: as soon as enough
// memory is obtainable, and otherwise seldom enough to take a few percent of the node's time.
struct Backoff {
  static constexpr std::size_t kCheapAttempt = 64;  // Objects. So few are tried at every change.
  static constexpr Duration kPerObject = std::chrono::microseconds(10);

  static Time end_after(std::size_t objects, Time now) {
    return objects > kCheapAttempt ? now + (kPerObject * static_cast<Duration::rep>(objects))
                                   : Time::min();
  }
  bool is_over(Time now, std::uint64_t obtainable) const {
    return now >= until || obtainable >= enough;
  }

  Time until = Time::min();
  std::uint64_t enough = 0;
};

// Destroying a request withdraws it.
class AllocationRequest : public ListHook<AllocationRequest> {
 public:
  // Takes all that it needs from the store, or takes nothing and says why. It must not submit
  // requests. After unfinished() it is called again in later rounds, until it says something else.
  virtual Allocated try_allocate() = 0;

  // Its room is for cache, and so comes back.
  virtual bool is_read() const { return false; }

  // How many objects try_allocate() looks at.
  virtual std::size_t objects() const { return 1; }

  // Called when the request has made no progress for a whole --full-timeout: see progress.h.
  // Returns true to leave the line.
  virtual bool give_up() = 0;

 protected:
  ~AllocationRequest() = default;

 private:
  friend class Admission;
  Time since_;
  Epoch epoch_ = 0;     // Memory from before this was held when it began to wait.
  bool leads_ = false;  // It is at the head of its line, and the gate has closed for it.
  bool is_unfinished_ = false;
  bool is_last_try_ = false;          // The unfinished attempt is the one before it is given up.
  std::uint64_t hopeless_below_ = 0;  // It is not tried again while less memory is unpinned.
};

// Holds pinned memory that is only cache or could be spilled, and lets go of it when asked.
class Reclaimer {
 public:
  // True if `bytes` are on their way back to the store, or as many as it has. It lets go of nothing
  // if it has fewer than `least`, and spills what it keeps only for those. It must not touch the
  // store before the call has returned.
  virtual bool reclaim(std::uint64_t bytes, std::uint64_t least) = 0;
  // Whether it has cache, in use or not, that a loss could turn into a last copy.
  virtual bool may_have_last_copies() const = 0;

 protected:
  ~Reclaimer() = default;
};

// Sends pieces of copies to peers. Each pins its copy, and the pins of a transfer overlap, so they
// end only in a *lull*, in which no more pieces are sent from memory.
class Server {
 public:
  // The memory that a lull would soon unpin: that of cache, and of primaries if they are wanted.
  virtual std::uint64_t bytes_in_service(bool with_primaries) const = 0;

 protected:
  ~Server() = default;
};

class Admission {
 public:
  // While a line is closed, lines of later ranks are tried only in an occasional turn. A turn
  // reserves nothing, so a head that has waited for a second becomes *overdue*, and its line then
  // goes before all the others.
  enum class Rank : std::uint8_t { kWorker, kPush, kStaging };
  static constexpr Duration kBetweenTurns = std::chrono::milliseconds(250);

  Admission(Store& store, Spiller& spiller, Duration full_timeout, const Time& now)
      : store_(store), spiller_(spiller), full_timeout_(full_timeout), now_(now) {}

  void set_reclaimer(Reclaimer& reclaimer) { reclaimer_ = &reclaimer; }
  void set_server(const Server& server) { server_ = &server; }
  // A head gets one lull before it fails, if that may make its room.
  bool is_in_lull() const;

  // Meets the request now if it fits and no closed line is in its way, or else queues it.
  void submit(AllocationRequest& request, Rank rank);
  // The same for a worker. A request for very few `bytes` slips past a closed line, as long as all
  // the requests that have slipped past add up to very little.
  void submit_for_worker(AllocationRequest& request, std::uint64_t bytes);
  // The same for a read of copies that are all in memory. It needs no room, but its pins keep room
  // from others. Of the copies that could_yield_room(), `shared_bytes` are pinned and `bytes` not.
  void submit_local_read(AllocationRequest& request, std::uint64_t bytes,
                         std::uint64_t shared_bytes);
  // Whether this copy could be evicted or spilled if it had no pins.
  bool could_yield_room(const Copy& copy) const {
    return !copy.host().must_be_kept() || spiller_.can_spill();
  }
  void queue(AllocationRequest& request, Rank rank);
  // Meets a queued request out of turn, if it fits.
  void retry(AllocationRequest& request);
  bool is_clear_for(Rank rank) const;

  // The bytes that eviction and spilling together could provide.
  std::uint64_t obtainable_by_spilling() const {
    return store_.obtainable() + spiller_.spillable();
  }
  // The part of that which the spill file has room for.
  std::uint64_t obtainable_within_limit() const {
    return store_.obtainable() + std::min(spiller_.spillable(), spiller_.room_on_disk());
  }
  // Whether so many could be had if nothing were pinned.
  bool fits_unpinned(std::uint64_t bytes) const {
    return spiller_.can_spill()
               ? with_headroom(bytes) <= obtainable_within_limit() + store_.pinned_bytes()
               : bytes + store_.primary_bytes() <= store_.capacity();
  }
  // What a primary that could as well go to another node should leave of that.
  std::uint64_t readers_share() const { return store_.capacity() / 4; }
  std::uint64_t largest_spilled() const { return spiller_.largest(); }
  // What must be obtainable before new primaries take `bytes`, so that they leave room to read.
  // `largest_new` bounds the footprint of those that can be spilled.
  std::uint64_t with_headroom(std::uint64_t bytes, std::uint64_t largest_new) const {
    return std::max(bytes + spiller_.least_headroom(bytes, largest_new),
                    std::min(bytes + spiller_.headroom(), obtainable_by_spilling()));
  }
  std::uint64_t with_headroom(std::uint64_t bytes) const { return with_headroom(bytes, bytes); }
  // The Reclaimer is asked for that headroom even if the primary itself fits in a hole.
  bool headroom_may_take_last_copies(std::uint64_t bytes) const {
    return reclaimer_ != nullptr && reclaimer_->may_have_last_copies() &&
           with_headroom(bytes) > store_.obtainable();
  }

  // Whether this pinned copy may become a primary, as by an adoption, and still leave room to read.
  // Unlike a put, that waits for no spilling: it is enough that the disk is sure to have room.
  bool leaves_headroom(const Copy& copy) const {
    return with_headroom(0) <= store_.obtainable() + spiller_.room_on_disk() &&
           spiller_.headroom_for_waste(0, copy.layout().footprint()) <= store_.obtainable();
  }

  // Whether a full disk would leave no room to read back, even with every view ended, if `added`
  // bytes joined `fixed` ones that are never spilled.
  bool disk_denies_headroom(std::uint64_t fixed, std::uint64_t added) const {
    const std::uint64_t headroom = spiller_.least_headroom(added, 0);
    const std::uint64_t idle = store_.idle_bytes();
    const std::uint64_t staying = idle - std::min(idle, spiller_.room_on_disk());
    return headroom > 0 && fixed + staying + added + headroom > store_.capacity();
  }

  // Whether a new primary of this size may take its room at once, with no request.
  bool can_spare(std::uint64_t size) {
    return idle() && with_headroom(Layout(size).footprint()) <= store_.obtainable() &&
           store_.make_entries(1, HeapBudget::Use::kSaving);
  }

  // An owner has just been asked about its sheltered copies. Nothing is spilled for their room
  // while a prompt answer may come, and no request fails for it before the holders are asked too.
  void await_answers(Duration timeout) {
    answers_due_at_ = now_ + promotion_grace(timeout);
    answers_end_at_ = now_ + (kAskAfter * promotion_grace(timeout));
  }
  // The sheltered bytes, while they are expected to become cache again at any moment.
  std::uint64_t awaited_cache() const {
    return now_ < answers_due_at_ || store_.has_newly_sheltered() ? store_.sheltered_bytes() : 0;
  }

  // Requests may have come to fit, for a reason that the store does not show.
  void note_change() { changed_ = true; }

  // Takes a step of an unfinished attempt, if there is one.
  void begin_round();
  // Meets the queued requests that have come to fit. True if that may have made more work.
  bool admit_waiting();

  // A view of a copy that stays pinned has ended. It began when closings() was `began_at`.
  void on_shared_view_ended(const Copy& copy, std::uint16_t began_at) {
    on_shared_use_ended(could_yield_room(copy), began_at);
  }
  // The same for any memory. It `could_yield` if it can be evicted or spilled once it is unused.
  void on_shared_use_ended(bool could_yield, std::uint16_t began_at);
  // How often a gate has closed. It wraps around.
  std::uint16_t closings() const { return closings_; }

  // Whether the head of a line has gone so long without progress.
  bool has_waited_in_vain(Duration length) const;
  // What the first of the workers' calls lacks, if it is a read and has waited so.
  std::uint64_t lacking_for_read(Duration length) const;

  // What the first worker lacked when its line opened. Pushes are asked to give that much back.
  std::optional<Shortfall> take_shortfall() { return std::exchange(shortfall_, {}); }

  // A line has *stalled* if its head has seen no progress for a while. That is said again after
  // pauses that double, so that memory which would never be released by itself can be asked for.
  struct Stall {
    bool awaits_pins = false;  // The end of some pins might let a request in.
  };
  std::optional<Stall> take_stall() { return std::exchange(stall_, {}); }

  // Fails the requests that have seen no progress for a whole --full-timeout.
  void expire();
  // Treats a queued request now as expire() would at the end of its wait.
  void expire_early(AllocationRequest& request, Rank rank);
  bool idle() const;
  Time deadline() const;
  std::uint64_t waiting() const;
  std::uint64_t moved_bytes() const { return compactor_.moved_bytes(); }

 private:
  // How the request at the head of a line is faring. It starts afresh with each head.
  struct Head {
    // It lacks bytes that only a release can give.
    bool awaits_bytes() const { return shortfall.lacking > 0 && !is_making_room; }

    Time overdue_at = kNever;
    bool is_overdue = false;
    bool is_making_room = false;  // Spilling or compaction is under way for it.
    // What the head's last attempt found. Spilling and compaction go by this while the head backs
    // off.
    Backoff backoff{};
    Shortfall shortfall{};
    std::uint64_t compactions = 0;
    Time lull_began = kNever;
    Time lull_until = Time::min();
    bool is_lull_draining = false;
    Time next_stall = Time::min();
  };

  struct Line {
    List<AllocationRequest> requests;
    Gate gate;
    Head head;
    WaitClock clock;  // The head's. Those behind it wait their turn for as long as this is renewed.
    Backoff rest;     // For one pass over all the requests behind the head.
    Time turn_at;  // When the line is next tried even if it is outranked, or nothing has changed.
    bool awaits_pins = false;  // Some request's attempt found that, since the last Stall.

    bool is_closed() const { return !gate.is_open() && !requests.empty(); }
  };

  bool is_for_workers(const Line& line) const { return &line == &lines_.front(); }
  const Line* overdue_line() const;
  bool awaits_only_frees() const;
  void close(Line& line, Duration patience);
  void open(Line& line);
  void start_with_new_head(Line& line, bool has_moved_up);
  WaitClock::Sight sight_for(const Line& line, const Store::News& news) const;
  Time last_progress(const AllocationRequest& request, const Line& line) const;
  bool awaits_compaction(const Shortfall& shortfall, Time progress);
  void follow(Line& line, const Store::News& news, bool outranked);
  bool is_put_off(Line& line) const;
  bool admit_heads(Line& line);
  bool admit_the_rest(Line& line, bool retry_all);
  struct Attempt {
    Allocated taken;
    bool is_making_room;
  };
  Allocated ask(AllocationRequest& request);
  bool shelters_hold(const Shortfall& shortfall) const;
  Attempt attempt(AllocationRequest& request, Line& line);
  void continue_attempt(AllocationRequest& request, Line& line);
  void note_failure_of_head(const Line& line, const Shortfall& shortfall);
  void fail_unless_excused(AllocationRequest& request, Line& line, const Attempt& last);
  // To hold up readers is of no use if spilling and the end of every pin would not give enough.
  bool awaits_pins(const Head& head) const {
    return head.awaits_bytes() && pins_hold(head.shortfall.lacking);
  }
  bool pins_hold(std::uint64_t lacking) const {
    return lacking <= store_.pinned_bytes() + spiller_.spillable();
  }
  Duration longest_stall_pause() const;
  Time stalls_at(const Line& line) const;
  void note_stall_if_due(Line& line);
  bool has_lull(const Line& line) const;
  bool begin_lull(Head& head, const Shortfall& shortfall);
  void follow_lull(Head& head);
  void fail_expired();
  void meet_or_fail(AllocationRequest& request, Line& line);
  Allocated try_head(Line& line);
  std::uint64_t enough_for(const Shortfall& shortfall) const;
  bool reclaim(std::uint64_t bytes, const Shortfall& shortfall);
  bool make_room(const Shortfall& shortfall, Line& line, bool leads);
  bool join_holes(const Shortfall& shortfall, Line& line, bool leads);
  std::uint64_t unpinned() const { return store_.obtainable() + store_.idle_bytes(); }

  Store& store_;
  Spiller& spiller_;
  Reclaimer* reclaimer_ = nullptr;
  const Server* server_ = nullptr;
  Compactor compactor_{store_};
  Duration full_timeout_;
  const Time& now_;
  std::array<Line, 3> lines_;
  std::optional<Shortfall> shortfall_;
  std::optional<Stall> stall_;
  bool shortfall_is_due_ = false;  // The workers' line has opened, and its head is yet to be tried.
  std::uint64_t slipped_past_ = 0;  // Bytes, since a line last closed.

  Time answers_due_at_ = Time::min();
  Time answers_end_at_ = Time::min();

  std::size_t met_in_round_ = 0;  // Objects.
  std::uint16_t closings_ = 0;
  bool has_unfinished_ = false;
  bool expiry_is_due_ = false;  // expire() has been put off for an unfinished attempt.

  // Attempts that failed are not made again until something has changed.
  bool changed_ = false;
  bool was_overdue_ = false;  // Any line, at the last admit_waiting().
  std::uint64_t releases_seen_ = 0;
  ProgressLog log_{full_timeout_};
};

}  // namespace plasmid
