// Who gets memory next.
//
// Claims are met whole, so two never hold half each. They stand in a line for each rank, and the
// one at its head has room made for it: by eviction, then by spilling, or by joining holes.
//
// Strict order would deadlock, since the head may be waiting for a worker who is waiting behind it.
// No order would starve a large claim. So a line is *closed* while the memory that was held when it
// closed is draining, and *open* to whatever fits once that has stalled. If more of that memory is
// released after all, the line was opened too soon: it closes again, with twice the patience.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <tl/expected.hpp>

#include "base/list.h"
#include "base/time.h"
#include "store/compactor.h"
#include "store/spiller.h"
#include "store/store.h"

namespace plasmid {

// Why a claim could not be met.
struct Shortfall {
  std::uint64_t lacking = 0;  // Zero if the bytes are free, but no hole takes one of its objects.
  std::uint64_t total = 0;
  std::uint64_t footprint = 0;  // Of that object.
};

using Taken = tl::expected<void, Shortfall>;

inline Taken short_of_bytes(std::uint64_t lacking) {
  return tl::unexpected(Shortfall{.lacking = lacking});
}

inline Taken short_of_holes(std::uint64_t total, std::uint64_t footprint) {
  return tl::unexpected(Shortfall{.total = total, .footprint = footprint});
}

// The store has refused room for one object.
inline Taken short_of_room(const Store& store, const Ref& ref) {
  const std::uint64_t bytes = store.footprint(ref);
  return bytes > store.obtainable() ? short_of_bytes(bytes - store.obtainable())
                                    : short_of_holes(bytes, bytes);
}

// Destroying a claim withdraws it.
class Claim : public ListHook<Claim> {
 public:
  // Takes all that it needs from the store, or else nothing and says why. It must not submit.
  virtual Taken try_take() = 0;

  // What it waits for has not stirred for the whole --full-timeout. True to stop waiting.
  virtual bool give_up() = 0;

 protected:
  ~Claim() = default;

 private:
  friend class Admission;
  Time since_;
  bool leads_ = false;  // It is at the head of its line, and the line has closed for it.
  std::uint64_t hopeless_below_ = 0;  // It is not tried again while less memory is unpinned.
};

class Admission {
 public:
  // A line waits while one before it is closed, but for a turn now and then. A turn keeps no room,
  // so a head that has waited for a second is *overdue*, and the others wait for it instead.
  enum class Rank : std::uint8_t { kWorker, kPush, kStaging };

  Admission(Store& store, Spiller& spiller, Duration full_timeout, const Time& now)
      : store_(store), spiller_(spiller), full_timeout_(full_timeout), now_(now) {}

  // Meets the claim now if it fits and no closed line is in its way, or else queues it.
  void submit(Claim& claim, Rank rank);
  // The same for a worker. A claim of very few `bytes` slips past a closed line, as long as those
  // that did so come to very little too.
  void submit_for_worker(Claim& claim, std::uint64_t bytes);
  void queue(Claim& claim, Rank rank);
  bool is_clear_for(Rank rank) const;

  // With eviction and spilling.
  std::uint64_t to_be_had() const { return store_.obtainable() + spiller_.spillable(); }
  // What must be obtainable before new primaries take `bytes`, so that they leave room to read.
  std::uint64_t with_headroom(std::uint64_t bytes) const {
    return std::max(bytes, std::min(bytes + spiller_.headroom(), to_be_had()));
  }

  // Meets the queued claims that have come to fit. True if that may have made more work.
  bool admit_waiting();

  // What the first worker lacked when its line opened, for pushes to give up.
  std::optional<Shortfall> take_shortfall() { return std::exchange(shortfall_, {}); }

  void expire();
  bool idle() const;
  Time deadline() const;
  std::uint64_t waiting() const;
  std::uint64_t moved_bytes() const { return compactor_.moved_bytes(); }

 private:
  struct Line {
    List<Claim> claims;
    bool open = false;
    bool just_opened = false;      // And its head has not been tried since.
    bool opened_too_soon = false;  // What its head waits for has drained further since.
    bool relieved = false;         // Room is being made for its head.
    bool overdue = false;          // While it is closed, it goes before all others.
    Era closed_in = 0;             // Its head waits for the memory that was taken before this.
    Duration patience{};           // For how long it stays closed while none of that drains.
    Time opens_at;
    Time open_until;  // At least.
    Time turn_at;     // When it is next tried even if it is outranked, or nothing has changed.
    Time overdue_at;
    Time last_hope;  // Its head fails when this is a whole --full-timeout ago.

    bool is_closed() const { return !open && !claims.empty(); }
  };

  const Line* overdue_line() const;
  void close(Line& line, Duration patience);
  void open(Line& line);
  void start_with_new_head(Line& line);
  void follow(Line& line, const Store::News& news, bool outranked);
  bool admit_heads(Line& line);
  bool admit_the_rest(Line& line, bool retry_all);
  Taken attempt(Claim& claim, Line& line);
  bool await_refill(const Shortfall& shortfall, const Line& line, std::uint64_t refilling_before);
  bool make_room(const Shortfall& shortfall, Line& line);
  std::uint64_t unpinned() const { return store_.obtainable() + store_.idle_bytes(); }

  Store& store_;
  Spiller& spiller_;
  Compactor compactor_{store_};
  Duration full_timeout_;
  const Time& now_;
  std::array<Line, 3> lines_;
  std::optional<Shortfall> shortfall_;
  std::uint64_t slipped_past_ = 0;  // Bytes, since a line last closed.

  // Attempts that failed are not made again until something has changed.
  bool changed_ = false;
  bool was_overdue_ = false;  // Any line, at the last admit_waiting().
  std::uint64_t releases_seen_ = 0;
  Time last_stir_;  // When a claim was last met, or a head had reason to hope.
};

}  // namespace plasmid
