// A fetch brings one object into this node's store, or ends with the reason why it cannot.
//
// This class has what all fetches share: the waiters, the sources, and the search for more sources.
// What is done with a source depends on the kind of fetch:
//
//     Fetch
//       Scout            has no copy to fill, and only finds out whether the object is lost
//       Download         fills a copy, and checks each block that lands
//         SmallDownload  takes the one block from one source at a time
//         LargeDownload  takes many blocks from many sources at once, as part of a swarm
//
// While one source has the whole object and answers, the fetch simply waits for its turn: slow is
// not dead. Otherwise the fetch searches, by asking the owner and every holder that the owner
// names. An object is called lost only on its owner's word. A silent owner is noticed by Leases.
//
// Each waiter has one deadline, which runs from the start of its call. Only a sign that a whole
// copy exists puts the deadline off. A new search, a new lead or a new fetch does not.
#pragma once

#include <cstdint>
#include <limits>
#include <memory>
#include <span>
#include <vector>

#include "store/store.h"
#include "transfer/leases.h"
#include "transfer/search.h"
#include "transfer/source.h"
#include "transfer/swarm/swarm.h"
#include "transfer/wait_reason.h"

namespace plasmid {

class Download;
class Fetch;

// A reader that is still waiting for room cannot take the bytes, but must hear of a failure.
enum class Interest : std::uint8_t { kBytes, kVerdict };

// Something that waits for a fetch. A fetch that has no waiter left is given up.
class FetchWaiter : public ListHook<FetchWaiter> {
 public:
  FetchWaiter() = default;
  FetchWaiter(const FetchWaiter&) = delete;
  FetchWaiter& operator=(const FetchWaiter&) = delete;

  // With no failure, the copy is whole. This call must not destroy any waiter.
  virtual void on_fetched(const Failure& failure) = 0;

  // A waiter that does not need the owner goes on under a silent one, while its source answers.
  virtual bool needs_owner() const { return true; }

  void stop_waiting();
  // Has the holder asked whether it still has the object, if the fetch is waiting for its turn
  // there. It keeps its place. False if there is nobody to ask.
  bool ask_ahead();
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
  List<Fetch, Ticking> ticking{};    // All but the small downloads whose source is healthy.
  List<Fetch, Finished> finished{};  // The fetches that have ended, or that a waiter has left.
};

class Fetch : public OwnerWatch,
              public ListHook<FetchTools::Ticking>,
              public ListHook<FetchTools::Finished> {
 public:
  virtual ~Fetch() = default;

  const Ref& ref() const { return ref_; }
  const ObjectId& id() const { return ref_.id; }
  bool has_ended() const { return has_ended_; }
  virtual Download* as_download() { return nullptr; }

  bool has_waiters() const { return !waiters_.empty(); }
  // Whether any waiter wants the bytes.
  bool has_takers() const;
  // `since` is when the waiter's call began to wait, which may have been for something else.
  void add_waiter(FetchWaiter& waiter, Ticks since, Interest interest = Interest::kBytes);
  // Turns a scout into a download or back. The earlier fetch ends, and its waiters lose no time.
  void take_over_from(Fetch& earlier);
  WaitReason wait_reason() const;

  // Starts on a peer that should have a whole copy, if possible without asking whether it does.
  void try_holder(PeerId peer);
  // The same for a pusher, which is also asked in any search: the owner may not know of its copy.
  void try_pusher(PeerId peer) { try_holder(pusher_ = peer); }

  void on_holding(PeerId peer, const wire::In<wire::Holding>& holding);
  void on_located(const wire::In<wire::Located>& located);
  void on_doubted(Source& source);
  void on_unreachable(Source& source);
  void on_reset(PeerId peer);
  void on_owner_lost(const Failure& failure) override { end(failure); }
  bool on_owner_silent(const Failure& failure) override;
  void on_freed() { end({ErrorCode::kObjectFreed, Cause::kNone, ref_.owner_node}); }
  virtual void tick();

  // With no failure, the copy is whole. Only the first call has any effect.
  void end(const Failure& failure);

 protected:
  Fetch(FetchTools& tools, const Ref& ref, Lane lane);

  FetchTools& tools() const { return tools_; }
  Lane lane() const { return lane_; }
  void start_ticking() { enlist(tools_.ticking, *this); }
  void stop_ticking() { ListHook<FetchTools::Ticking>::unlink(); }

  Sources& sources() { return sources_; }
  const Sources& sources() const { return sources_; }
  bool can_add(PeerId peer);
  // Adds the peer as a source, if it can be one, and asks what it holds.
  void ask(PeerId peer);
  void remove_source(Source& source);
  // Removes a source that has failed, and searches for another if need be.
  void lose_source(Source& source, const Failure& why);
  // The same, and this fetch never uses that peer again.
  void bar(Source& source, const Failure& why);
  // A block from this source has passed its check.
  void note_delivery(const Source& source);
  bool has_had_setbacks() const { return setbacks_ > 0; }

  // Null unless the fetch is searching.
  Search* search() const { return search_.get(); }
  void take_hope_from(const Source& source);
  // Starts or ends the search, as the sources that are left require.
  void update_search();

  // Tells the waiters. By now the fetch has no sources, so nothing more lands in its copy.
  virtual void on_ended(const Failure& failure);

 private:
  friend struct Source;
  friend class FetchWaiter;

  // The Receiver's questions to a Source. Want explains them.
  virtual std::optional<Range> choose(Source& source) = 0;
  virtual void on_granted(Source& /*source*/, std::uint32_t /*block*/) {}
  virtual std::uint64_t share_of(const Source& source) const { return source.Want::share(); }

  // Whether even a known holder must be asked before it is sent a grant.
  virtual bool needs_seat() const { return false; }
  // Records what a source says that it holds. False if that is of no use to this fetch.
  virtual bool accept(Source& source, wire::Holds holds);
  // A source has named other nodes that are fetching the object.
  virtual void on_introduced(std::span<const Address> /*others*/) {}
  // A source has failed or is doubted. True if the fetch has replaced it without a search.
  virtual bool turn_back_from(Source& /*source*/) { return false; }
  // A source is about to be destroyed, which revokes its grants.
  virtual void on_leaving(Source& /*source*/) {}
  // For how long no block has landed. Only a fetch of many blocks can have had one and go on.
  virtual Ticks starved_for() const { return std::numeric_limits<Ticks>::max(); }
  // While this holds, no search calls the object lost.
  virtual bool is_progressing() const { return false; }
  // Called in each tick, before the sources are reviewed.
  virtual void on_tick() {}

  Source& add_source(PeerId peer);
  void watch(Source& source);
  bool ask_ahead();
  void unwatch(const Source& source);
  void shed_sources();

  bool is_awaited_home(const Source& source) const;
  bool is_only_way(const Source& source) const;
  bool is_in_good_hands(const Source& source) const;
  void deny_relays();
  void continue_search();
  void judge_search();
  void blame(const Failure& why);
  Failure verdict_of_search(Ticks since) const;
  template <class Verdict>
  void judge_waiters(Verdict verdict_for);

  FetchTools& tools_;
  Ref ref_;
  Lane lane_;
  bool has_ended_ = false;
  std::uint8_t setbacks_ = 0;  // Losses of the last whole source, since a block landed.
  PeerId pusher_ = kSelf;
  Ticks hope_ = 0;  // When a whole copy was last known to exist.
  Failure loss_;    // What the waiters are told if the search finds nothing.
  List<FetchWaiter> waiters_;
  Sources sources_;
  std::vector<PeerId> barred_;  // Peers that keep sending bad bytes, or none.
  std::unique_ptr<Search> search_;
};

}  // namespace plasmid
