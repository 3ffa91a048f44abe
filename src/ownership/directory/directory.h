// An owner's table of its objects and of the nodes that hold them. It answers the questions that
// nodes ask about those objects, and leaves the rest to its parts: Drops, Holders, Repairs and
// Replications.
//
// The directory decides whether an object is live. Numbers count up and are never reused, so an
// object that is absent has been freed for good, and nothing about it need be remembered.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <utility>

#include "base/random.h"
#include "ownership/directory/drops.h"
#include "ownership/directory/holder_checks.h"
#include "ownership/directory/holders.h"
#include "ownership/directory/record.h"
#include "ownership/directory/repairs.h"
#include "ownership/directory/replications.h"
#include "wire/owner_messages.h"

namespace plasmid {

namespace wire {
struct ForwardedCopy;
struct Holding;
}  // namespace wire

class Directory {
 public:
  // `self` names the owner and its node. Messages for that node are appended to `outbox`. Without
  // `may_grow`, every copy is recorded.
  Directory(const wire::Route& self, Duration timeout, Buffer& outbox, MayGrow may_grow = {},
            MayRepair may_repair = {});

  OwnerId id() const { return self_.owner; }

  // Gives a new object its id and owner, and records it.
  void issue(Ref& ref);

  // The same in two steps, for objects that another process makes. Returns the first number.
  std::uint64_t reserve(std::uint64_t count) {
    return std::exchange(next_number_, next_number_ + count);
  }
  // An object is recorded at its home before it gets there, so that no copy is ever unknown.
  Record& record(const Ref& ref);

  // Frees objects with no answer: their refs were never handed out, or nobody else holds them.
  void abandon(std::span<const std::uint64_t> numbers, Time now);

  // Answers a holder that makes the new primaries itself, and changes no record.
  void name_witnesses(const wire::In<wire::Leaving>& leaving);

  bool are_only_here(std::span<const std::uint64_t> numbers);

  static bool takes(const wire::Message& message) {
    return wire::ToOwnerKinds::include(message) || wire::NoticeKinds::include(message);
  }
  // False if it is malformed.
  bool on_message(const wire::Message& message, Time now);

  void on_time(Time now);
  Time deadline() const {
    return std::min({drops_.deadline(), beats_.deadline(), ticks_.deadline(), due_});
  }
  std::size_t objects() const { return records_.size(); }
  // The owner's node is told of each change.
  wire::Lacking lacking() const {
    wire::Lacking all = repairs_.lacking();
    all.lost += unrecorded_lost_;
    return all;
  }

  // The rest is for the steward of a job's share, and mostly in holdings.cc.
  // An idle directory then needs no beats, since its node calls on_frozen() after a pause.
  void rely_on_node_for_pauses() { notices_pauses_ = false; }
  void on_frozen(Time now);
  const Records& records() const { return records_; }
  const Holders& holders() const { return holders_; }
  const Drops& drops() const { return drops_; }
  std::uint64_t bytes() const { return bytes_; }
  bool has(std::uint64_t number) const { return records_.find(number) != nullptr; }
  bool has_reserved(std::uint64_t number) const { return number > 0 && number < next_number_; }
  bool has_copy_at_hand(std::uint64_t number) const;
  bool is_lost(std::uint64_t number) const {
    return has(number) && records_.find(number)->lack == Lack::kAllCopies;
  }
  // An heir has no record of the objects that no holder has reported.
  void set_unrecorded_lost(std::uint64_t count, Time now) {
    unrecorded_lost_ = count;
    schedule(now);
  }
  // After `may_repair` has refused.
  void resume_repairs(Time now) {
    repairs_.resume();
    schedule(now);
  }
  // Not while all that lack copies wait to be tried again.
  bool is_repairing() const { return repairs_.is_active(); }
  // For a Roster without its items.
  void on_roster(const wire::Roster& roster, std::shared_ptr<const Ring> ring, Time now);
  // For an object whose home is to make its further copies.
  void record_forwarded(const Ref& ref, std::uint8_t copies);
  // A home's word, in which an incarnation is zero unless it is the holder's present one. False if
  // the object has been freed.
  bool on_forwarded(HolderIndex home, HolderIndex holder, const wire::ForwardedCopy& copy);
  // For on_forwarded(). It applies the holders' news.
  HolderIndex prepare_for(const Address& holder, Time now);
  // Adopts the objects that it does not know. False if some copy could not be recorded.
  bool on_holdings(const Address& holder, std::span<const wire::Holding> holdings, bool is_anew,
                   std::uint8_t copies, Time now);
  // Sends the holders, and leaves it to the caller to send Listed.
  std::vector<wire::Listing> look_up(const wire::In<wire::Lookup>& lookup, Time now);
  // An heir has no record of some objects that live, so it says itself which are freed.
  using IsFreed = std::function<bool(std::uint64_t number, bool is_known)>;
  void answer(const wire::In<wire::Locate>& locate, const IsFreed& is_freed);
  // Sets its home and second holder. A lost object's ref keeps the home that it has.
  void name_holders(Ref& ref, const Record& record) const;

 private:
  void note_role(std::uint64_t number, Record& record, HolderIndex holder, wire::Change change);
  bool on_notice(const wire::Message& message, Time now);
  bool on_request(const wire::Message& message, Time now);
  void on_restarted(const wire::Route& holder);
  void on_probed(const wire::Probed& probed, Time now);
  void on_report(const wire::In<wire::Report>& report);
  void doubt_if_down(Record& record) const;
  bool has_copy_at_hand(const Record& record) const;
  bool declines(Record& record, HolderIndex holder, Time now);
  bool vacate_location(Record& record, Time now);
  void recall_the_declined();
  void on_replicate(const wire::In<wire::Replicate>& request);
  void on_leaving(const wire::In<wire::Leaving>& leaving, Time now);
  bool has_one_witness(const Record& record, HolderIndex holder,
                       const wire::Leaving& leaving) const;
  void discount(Record& record, HolderIndex holder, const wire::Leaving& leaving);
  void on_advancing(const wire::Advancing& advancing);
  void on_census(const wire::AskCensus& request);
  void free(std::span<const std::uint64_t> numbers, std::optional<wire::Freed> answer, Time now);
  void apply_news();
  bool has_been_frozen(Time now) const { return beats_.deadline() < now - timeout_ / 2; }
  void beat();
  void schedule(Time now);

  wire::Route self_;
  Duration timeout_;
  Buffer& outbox_;
  MayGrow may_grow_;
  Set<HolderIndex> declined_;  // The holders that have a copy which is not recorded.
  // Those that may keep copies for which there was no room in the records. Searches are told.
  std::set<HolderIndex> unrecorded_;
  // The lowest number that was given out after each holder last began its reports anew.
  Map<HolderIndex, std::uint64_t> relisted_below_;
  Set<HolderIndex> reporters_;      // Of on_holdings().
  std::unique_ptr<Random> random_;  // It is large, and a node may have many stewards.
  std::uint64_t next_number_ = 1;
  Records records_;
  std::uint64_t bytes_ = 0;     // Of all their objects.
  std::size_t replicated_ = 0;  // The records that ask for several copies.
  std::uint64_t unrecorded_lost_ = 0;
  wire::Lacking told_;
  Drops drops_;
  Holders holders_;
  Repairs repairs_;
  Replications replications_;
  HolderChecks holder_checks_{records_, holders_, unrecorded_, outbox_};
  Ticker beats_;
  Ticker ticks_{timeout_};
  Ticks beat_count_ = 0;
  bool notices_pauses_ = true;
  bool is_loss_new_ = false;    // A holder has been lost since the last on_time().
  Time lost_at_ = Time::min();  // When the repairs after the latest loss began.
  Time warn_again_at_ = Time::min();
  Time due_ = kNever;  // Work is put off to on_time(), so that many messages share it.
};

}  // namespace plasmid
