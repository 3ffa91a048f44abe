// One node's table of the cluster's members. Records merge in any order and any number of times, so
// nodes that have heard the same records have the same table, with no consensus.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <set>
#include <tuple>
#include <utility>
#include <vector>

#include "base/containers.h"
#include "base/timeouts.h"
#include "wire/view_messages.h"

namespace plasmid::membership {

using Record = wire::MemberRecord;

// Only kGone is proof. The others are advice. A member that is in several states has the last.
enum class State : std::uint8_t { kUp, kSuspect, kDraining, kDown, kGone };

// Each member has one observer on each ring. journal/membership.md has the race of this number.
inline constexpr std::size_t kRings = 5;
// A suspect that has not refuted for this long is down.
inline constexpr Ticks kDownAfter = 10;

// The ids of a node's owners count up from its incarnation.
inline bool could_own(std::uint64_t incarnation, OwnerId owner) {
  return static_cast<std::uint64_t>(owner) - incarnation < std::uint64_t{1} << 40U;
}

struct Member {
  State state() const;
  bool is_suspect() const;  // Most of its observers accuse it.
  bool is_absent() const { return state() >= State::kDown; }
  bool is_heard_of() const { return record.incarnation != 0; }
  // The catalog has retired it, or given its name away. It is then down too.
  bool is_retired() const { return record.is_retired(); }
  // Between half of its free bytes and all of them.
  std::uint64_t room() const;

  Record record;                    // With kDown if this node has it down.
  bool lingers = false;             // A suspect that has let a tick come without refuting.
  std::uint64_t hash = 0;           // Of the address.
  Time absent_since{};              // When this node found it down or gone.
  Time restarted_at = Time::min();  // When this node last saw a new incarnation replace another.
  Time stopping_since = kNever;     // When it said so, or left. Time::min() if that is not known.
  Time accounted_at = Time::min();  // When this life last answered, or nothing listened there.
  Time handed_on_at = Time::min();  // When it last saw a life here end that may have drained.
  Time returned_at = Time::min();   // When it last saw this incarnation come back from an absence.
  Time drained_at = Time::min();    // As `handed_on_at`, for a life that is known to have drained.
};

class View {
 public:
  static constexpr std::size_t kParts = 64;
  using Digests = std::array<std::uint64_t, kParts>;

  // What a record has changed. Minor news, such as of free room, can wait for a heartbeat.
  enum class News : std::uint8_t { kNone, kMinor, kMajor };

  // Beyond `most_absent` retired members and tombstones, the oldest are forgotten. `self` is always
  // among members().
  View(const Time& now, std::size_t most_absent, const Address& self = {})
      : now_(now), most_absent_(most_absent), self_(self) {}

  News merge(Record record);
  // For a new tombstone.
  std::uint32_t next_stamp() const { return std::max(last_stamp_, last_stamp_ + 1); }
  // Counts a tick against each suspect.
  void tick();
  void note_accounted_for(const Address& address) {
    if (Member* member = find_in(members_, address)) member->accounted_at = now_;
  }
  // The catalog has just said this, and has told of all who joined before. So whoever has taken
  // copies from an earlier life at that address is a known member.
  void note_recorded(const Record& record);
  // For a fixed roster.
  void forget(const Address& address);

  // It finds the retired too, so that nothing waits for them.
  const Member* find(const Address& address) const;
  const Map<Address, Member>& members() const { return members_; }
  const Map<Address, Member>& retired() const { return retired_; }
  bool is_gone(const Address& address, std::uint64_t incarnation) const {
    return tombstones_.contains({address, incarnation});
  }
  // Whether the owner ran in an incarnation that is gone, and has not rejoined.
  bool has_ended(const Address& node, OwnerId owner) const;

  const Digests& digests() const { return digests_; }
  std::uint64_t digest() const { return digest_; }
  std::vector<Record> records_unlike(const Digests& theirs) const;

  // The addresses whose state, incarnation or part in the roster has changed, or that have a new
  // tombstone.
  Set<Address> take_changed() { return std::exchange(changed_, {}); }
  // Those that have passed from one life to another.
  Set<Address> take_succeeded() { return std::exchange(succeeded_, {}); }
  bool has_changed() const { return !changed_.empty(); }

 private:
  using Life = std::pair<Address, std::uint64_t>;
  using Absence = std::tuple<std::uint32_t, Address, std::uint64_t, bool>;  // Oldest first.

  struct Tombstone {
    std::uint32_t stamp = 0;
    std::uint32_t term = 0;
  };

  static Record tombstone_of(const Life& life, const Tombstone& kept);
  News bury(const Record& tombstone);
  Member& member_at(const Address& address);
  void replace(Member& member, const Record& record);
  void refile(const Address& address);
  void account(const Record& record, bool is_added);
  void forget_oldest();

  const Time& now_;
  const std::size_t most_absent_;
  const Address self_;
  Map<Address, Member> members_;
  Map<Address, Member> retired_;
  std::map<Life, Tombstone> tombstones_;
  std::set<Absence> absences_;
  Map<Address, Ticks> suspected_for_;  // Of the suspects that are not yet down.
  Digests digests_{};
  std::uint64_t digest_ = 0;
  std::uint32_t last_stamp_ = 0;
  Set<Address> changed_;
  Set<Address> succeeded_;
};

}  // namespace plasmid::membership
