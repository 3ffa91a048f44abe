// Brings one object into this node's store, or ends with the reason why it cannot.
//
// A fetch has sources. While one of them is whole and answers, it only waits its turn: slow is not
// dead. Otherwise it searches, asking the owner and every holder that the owner names at once. It
// is lost only on the owner's word; an owner that says nothing is caught by its lease.
//
// Each waiter has one deadline, which runs from the start of its call. Only a sign that a whole
// copy is there puts it off: neither a new search, nor a new lead, nor a new fetch.
//
// Readers who still wait for room take no bytes, but hear of a failure as soon. A fetch that has
// only those is a *scout*, and has no copy.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "store/store.h"
#include "transfer/leases.h"
#include "transfer/search.h"
#include "transfer/source.h"
#include "transfer/swarm.h"
#include "transfer/wait_reason.h"

namespace plasmid {

class Fetch;

enum class Interest : std::uint8_t { kBytes, kVerdict };

// Waits for a fetch. A fetch that nobody waits for is given up.
class FetchWaiter : public ListHook<FetchWaiter> {
 public:
  FetchWaiter() = default;
  FetchWaiter(const FetchWaiter&) = delete;
  FetchWaiter& operator=(const FetchWaiter&) = delete;

  // Without a failure, the copy is whole. It must not destroy any waiter.
  virtual void on_fetched(const Failure& failure) = 0;

  // If not, it can go on under a silent owner for as long as its source answers.
  virtual bool needs_owner() const { return true; }

  void stop_waiting();
  // REQUIRES: it is waiting.
  WaitReason wait_reason() const;

 protected:
  ~FetchWaiter() { stop_waiting(); }

 private:
  friend class Fetch;
  Fetch* fetch_ = nullptr;
  Ticks since_ = 0;
  Interest interest_ = Interest::kBytes;
};

// What all of a node's fetches share.
struct FetchTools : Swarm::Tools {
  struct Ticking;
  struct Finished;

  Store& store;
  Leases& leases;
  StableMap<PeerId, List<Source>> sources_by_peer{};
  List<Fetch, Ticking> ticking{};    // A small fetch from a healthy source needs no timer.
  List<Fetch, Finished> finished{};  // Ended, or left by a waiter.
};

class Fetch final : public OwnerWatch,
                    public ListHook<FetchTools::Ticking>,
                    public ListHook<FetchTools::Finished> {
 public:
  // Without a copy, it is a scout.
  Fetch(FetchTools& tools, const Ref& ref, Pin copy, Lane lane);

  const Ref& ref() const { return ref_; }
  const ObjectId& id() const { return ref_.id; }
  bool has_ended() const { return has_ended_; }
  bool is_scout() const { return !copy_; }
  bool has_waiters() const { return !waiters_.empty(); }
  bool has_takers() const;
  // `since` is when its call began to wait, which may have been for something else.
  void add_waiter(FetchWaiter& waiter, Ticks since, Interest interest = Interest::kBytes);
  // Of which one is a scout. The earlier ends, and its waiters lose no time.
  void take_over_from(Fetch& earlier);
  WaitReason wait_reason() const;

  // Starts on a peer that should have a whole copy, without first asking whether it does.
  void try_holder(PeerId peer);

  // The same for a pusher, which is also asked in any search: the owner may not know of its copy.
  void try_pusher(PeerId peer) { try_holder(pusher_ = peer); }

  void on_holding(PeerId peer, const wire::In<wire::Holding>& holding);
  void on_have(PeerId peer, const wire::In<wire::Have>& have);
  void on_watched_by(PeerId peer);
  void on_referred(PeerId peer, const Address& relay);
  void on_located(const wire::In<wire::Located>& located);

  void on_piece(Source& source, std::uint32_t block, std::uint64_t checksum, Time vouched);
  void on_missing(Source& source, std::uint32_t block);
  // Checks a block that has landed once more, and fetches it again if it has gone bad.
  void audit(std::uint32_t block);

  void on_doubted(Source& source);
  void on_unreachable(Source& source);
  void on_reset(PeerId peer);
  void on_owner_lost(const Failure& failure) override { end(failure); }
  bool on_owner_silent(const Failure& failure) override;
  void on_freed() { end({ErrorCode::kObjectFreed, Cause::kNone, ref_.owner_node}); }
  void tick();

  void end(const Failure& failure);

 private:
  friend struct Source;
  friend class FetchWaiter;

  std::optional<Range> choose(Source& source);
  void on_granted(Source& source, std::uint32_t block);
  void want_again(std::uint32_t block);
  void on_mismatch(Source& source, std::uint32_t block);

  bool is_referable() const;
  bool turn_back_from(Source& source);

  bool can_add(PeerId peer);
  Source& add_source(PeerId peer);
  void ask(PeerId peer);
  void unwatch(const Source& source);
  void remove_source(Source& source);
  void lose_source(Source& source, const Failure& why);
  bool is_in_good_hands(const Source& source) const;
  bool is_progressing() const {
    return swarm_ && copy_->has(copy_->layout().root()) && swarm_->starved_for() < kSuspectAfter;
  }
  void take_hope_from(const Source& source);
  void update_search();
  void deny_relays();
  void continue_search();
  void judge_search();
  void shed_sources();
  void check_again();
  void blame(const Failure& why);
  Failure verdict_of_search(Ticks since) const;
  template <class Verdict>
  void judge_waiters(Verdict verdict_for);

  FetchTools& tools_;
  Ref ref_;
  Pin copy_;
  Lane lane_;
  bool has_ended_ = false;
  bool granted_ = false;          // The one block of a small object.
  bool awaits_refusal_ = false;   // The missing piece that follows a referral.
  std::uint8_t setbacks_ = 0;     // Weighted losses of the last whole source, until a piece lands.
  std::uint8_t scouted_for_ = 0;  // Ticks. It may wrap.
  Ticks hope_ = 0;                // When a whole copy was last known to be there.
  Failure loss_;                  // What to say if it comes to that.
  PeerId pusher_ = kSelf;
  PeerId referrer_ = kSelf;  // It stays a source, turned away, so that its silence is counted.
  List<FetchWaiter> waiters_;
  Sources sources_;
  std::vector<PeerId> barred_;  // They keep sending bad bytes, or none.
  std::unique_ptr<Swarm> swarm_;
  std::unique_ptr<Search> search_;
};

}  // namespace plasmid
