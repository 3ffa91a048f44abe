// All of a node's fetches, and their recovery from failures. A fetch brings one object into the
// store for its waiters, or tells them why it cannot. An object has at most one.
//
// A fetch relies on one holder at a time, at first the ref's home. While that holder is healthy,
// the fetch simply waits for its turn: slow is not dead. When the holder denies having a copy,
// stalls, is suspect or loses its link, the fetch starts a Search, and turns to the first other
// holder that answers. None of that fails a call. Only the search's deadline does.
//
// A small object needs no fetch until then: see Run.
#pragma once

#include <boost/intrusive/set.hpp>

#include "base/containers.h"
#include "cluster/detector/lateness.h"
#include "ownership/holder/leases.h"
#include "transfer/pull/download.h"
#include "transfer/pull/run.h"
#include "transfer/pull/search.h"
#include "transfer/wait_reason.h"

namespace plasmid {

class Fetcher {
  struct Fetch;

 public:
  // A holder's denial must start the search as early as its silence would.
  static constexpr Ticks kPollEvery = Detector::kProbeAfter + 1;

  // Something that waits for a fetch. A fetch that has no waiter left is given up.
  class Waiter : public ListHook<Waiter> {
   public:
    Waiter() = default;
    Waiter(const Waiter&) = delete;
    Waiter& operator=(const Waiter&) = delete;

    // With no failure, the copy is whole. This call must not destroy any waiter.
    virtual void on_fetched(const Failure& failure) = 0;
    // Only for a dataset's image: the fetch has turned to this holder. It must not call back.
    virtual void on_holder(PeerId /*holder*/) {}
    // See follow(). It is kSelf while the fetch has none. This call must not use the Fetcher.
    virtual void on_turned_to(PeerId /*holder*/) {}
    void stop_waiting();

   protected:
    ~Waiter() { stop_waiting(); }

   private:
    friend class Fetcher;
    Fetch* fetch_ = nullptr;
    Time since_;
    bool takes_bytes_ = false;
  };

  Fetcher(Context& context, Peers& peers, const Roster& roster, Detector& detector,
          Lateness& lateness, Questions& questions, Store& store, const Leases& leases,
          Receiver& receiver, Swarms& swarms)
      : context_(context),
        peers_(peers),
        detector_(detector),
        lateness_(lateness),
        questions_(questions),
        leases_(leases),
        receiver_(receiver),
        searches_{context, peers, detector, questions, roster},
        downloads_{context, peers, store, receiver, swarms, roster.shares()} {}

  // Starts to fill `copy` from `holder`, or joins the fetch that is filling it. `since` is when the
  // waiter's call began, which may have been to wait for something else.
  // REQUIRES: the copy is arriving, and is not dropped.
  void fetch(const Ref& ref, const Pin& copy, const Address& holder, Lane lane, Waiter& waiter,
             Time since);
  static bool suits_a_run(const Ref& ref, const Copy& copy) {
    return copy.is_blank() && Layout(ref.size).is_small() && copy.matches(ref) &&
           !copy.is_dropped();
  }
  // Instead of fetch(). Successive calls for one holder make a run. False, with nothing done, if
  // the object needs a fetch. `goes_next`: it must be what its run chooses next.
  bool add_to_run(Parcel& parcel, const Ref& ref, const Pin& copy, PeerId holder, Lane lane,
                  bool goes_next = false);
  // REQUIRES: it is under way.
  void split_off(Parcel& parcel) { split(parcel); }
  // For a reader that is still waiting for room. It takes no bytes, but hears of a failure as early
  // as it would with room. REQUIRES: the store has no whole copy.
  void monitor(const Ref& ref, Waiter& waiter, Time since);
  // The same for a push, whose object is to come from `pusher`.
  void monitor_push(const Ref& ref, const Address& pusher, Waiter& waiter, Time since);
  // The same for a reader that takes some blocks by itself. It is told each holder that the fetch
  // relies on, and reports its setbacks with that holder.
  void follow(const Ref& ref, Waiter& waiter, Time since);
  void report(const Waiter& waiter, const Download::Setback& setback) {
    on_setback(*waiter.fetch_, setback);
  }
  // Asks the holder whether it still has the object, ahead of the next poll.
  void poll_now(const ObjectId& id);
  // Starts the fetches and runs that were asked for since the last call. Those from one holder may
  // share a swarm.
  void start_together();

  bool is_downloading(const ObjectId& id);
  PeerId second_holder_of(const Ref& ref) { return searches_.second_holder_of(ref); }
  // Nothing speaks against the peer, here or in the view.
  bool is_well(PeerId peer) const;
  bool is_searching() const { return searches_.pursued_at >= context_.now - context_.length_of(1); }
  void on_freed(const ObjectId& id);
  // Checks a block that has landed once more, and fetches it again if it has gone bad.
  void audit(const ObjectId& id, std::uint32_t block);

  void on_answers(PeerId peer, const wire::In<wire::Answers>& answers);
  void on_found(const wire::In<wire::Found>& found);
  void on_listed(PeerId peer, const wire::In<wire::Listed>& listed);
  void on_referral(PeerId peer, const wire::Referral& referral);
  // The peer has stalled, or is suspect.
  void on_slow(PeerId peer);
  // It delivers, but far more slowly than others.
  void on_lagging(const Receiver::Lag& lag);
  void on_reset(PeerId peer);

  void tick();
  void flush();
  bool is_flushed() const;
  Time deadline() const;

  std::size_t fetches() const { return fetches_.size() + runs_.parcels(); }
  // These two REQUIRE that `waiter` is waiting.
  static bool is_searching(const Waiter& waiter) {
    const Fetch& fetch = *waiter.fetch_;
    return fetch.search() != nullptr && fetch.recovery->healthy_since == kNever;
  }
  WaitReason wait_reason(const Waiter& waiter) const;

 private:
  // As the Receiver's shortest stall.
  static constexpr Duration kAnswerWithin = std::chrono::milliseconds(150);

  struct Starting;
  struct Subscribing;
  struct Polled;
  struct Deserted;

  using ReviewHook =
      boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  // A holder that kept sending bad bytes, or none. That settles only the calls that had begun.
  struct Bar {
    PeerId holder;
    Time at;
  };

  // All that a fetch needs only once something has gone wrong.
  struct Recovery : ReviewHook {
    explicit Recovery(Fetch& of) : fetch(of) {}
    bool operator<(const Recovery& other) const { return review_at < other.review_at; }

    Fetch& fetch;
    std::optional<Search> search;
    Time review_at = kNever;
    Time healthy_since = kNever;  // When the search found a healthy holder.
    std::vector<Bar> barred;      // Oldest first.
    // Holders whose disks have stalled. They are asked again at `retry_at`.
    std::vector<PeerId> delayed;
    Time retry_at = kNever;
    Time spares_leavers_until = Time::min();  // See has_left().
    std::uint32_t denials = 0;
    FruitlessTries resets;
    // The holder that referred the fetch to a relay, and to which it turns back at any trouble.
    std::optional<Detector::Watch> referrer;
  };

  struct Fetch : ListHook<Starting>, ListHook<Subscribing>, ListHook<Polled>, ListHook<Deserted> {
    Fetch(Fetcher& of, const Ref& sought) : fetcher(of), ref(sought), poll(sought.id) {}

    Search* search() const { return recovery && recovery->search ? &*recovery->search : nullptr; }
    const Swarm* swarm() const { return download ? download->swarm() : nullptr; }

    Fetcher& fetcher;
    Ref ref;
    // The node that is pushing the object. Every search asks it, since the owner may not know of
    // its copy.
    PeerId pusher = kSelf;
    bool is_followed = false;
    List<Waiter> waiters;
    std::optional<Detector::Watch> holder;
    Ticks polled_at = 0;
    Time subscribed_at;
    Question poll;
    std::optional<Download> download;  // While any waiter takes the bytes.
    std::unique_ptr<Recovery> recovery;
  };

  // The fetches that rely on one holder and have no search.
  struct Holder : ListHook<Holder> {
    List<Run> runs;                // Oldest first.
    List<Fetch, Polled> polled;    // In the order in which they were last polled.
    List<Fetch, Polled> troubled;  // These wait for their turn to start a search.
    // Set if a connection has broken since those were troubled.
    std::optional<Receiver::Yield> broke_after;
  };

  // An object that may share a swarm.
  struct Sharer {
    PeerId holder;
    ObjectId id;
    std::uint64_t size;
    Swarm::Member* member;
  };

  Fetch* find(const ObjectId& id) const;
  Fetch& join(const Ref& ref, Waiter& waiter, Time since, bool takes_bytes);
  void start(Fetch& fetch);
  void end(Fetch& fetch, const Failure& failure);
  void on_download_changed(Download& download);
  void on_setback(Fetch& fetch, const Download::Setback& setback);
  static void tell_followers(Fetch& fetch);
  void on_deserted(Fetch& fetch);

  bool is_healthy(PeerId peer) const;
  bool has_left(const Fetch& fetch, PeerId peer) const;
  PeerId first_holder(const Ref& ref, PeerId home);
  bool is_healthy_for(const Fetch& fetch, PeerId peer) const;
  static bool is_fed_by_others(const Fetch& fetch);
  Party party_for(const Ref& ref, PeerId holder) const;
  Party party_for(const Fetch& fetch, PeerId holder) const;
  void set_holder(Fetch& fetch, PeerId holder);
  void rely_on(Fetch& fetch, PeerId holder);
  void keep_polling(Fetch& fetch);
  void poll(PeerId peer, Holder& holder);
  void poll(Fetch& fetch);

  // In splitting.cc.
  std::vector<Sharer> list_sharers();
  void share_swarms();
  Fetch* find_or_split(const ObjectId& id);
  Fetch* split(Parcel& parcel);
  std::size_t split_old_runs(List<Run>& runs, Ticks age);
  void split_troubled(Run& run, const std::optional<Receiver::Yield>& broke_after);
  void split_unanswered();

  // In recovery.cc.
  static Recovery& recovery_of(Fetch& fetch);
  Search* recover(Fetch& fetch);
  void recover_unanswered();
  void recover_some();
  bool take_step();
  void ask(Fetch& fetch, PeerId peer, bool is_unsure = false);
  void forget_claim(Fetch& fetch, PeerId peer, const Receiver::Yield& yield);
  void lose_holder(Fetch& fetch);
  void on_denial(Fetch& fetch, PeerId peer, const Download::Setback& setback);
  void on_delay(Fetch& fetch);
  void review_by(Fetch& fetch, Time time);
  void review_some();
  void review(Fetch& fetch);
  bool settle_on_holder(Fetch& fetch);
  void lift_old_bars(Fetch& fetch);
  void ask_those_who_left(Fetch& fetch, const Search::Prospects& prospects);
  void judge(Fetch& fetch);

  const Context& context_;
  Peers& peers_;
  Detector& detector_;
  Lateness& lateness_;
  Questions& questions_;
  const Leases& leases_;
  const Receiver& receiver_;
  Search::Tools searches_;
  Download::Tools downloads_;
  Run::Table runs_{downloads_, [this](Parcel& parcel) {
                     Fetch* fetch = split(parcel);
                     return fetch == nullptr ? nullptr : &*fetch->download;
                   }};
  List<Run, StartingRuns> starting_runs_;
  bool is_run_open_ = false;  // No other want has been queued since the last of those was made.
  List<Run, SubscribingRuns> subscribing_runs_;
  List<Run, SplittingRuns> splitting_;
  List<Fetch, Starting> starting_;
  List<Fetch, Subscribing> subscribing_;  // Those that have a second holder, oldest first.
  List<Fetch, Deserted> deserted_;        // A waiter has left each of these.
  StableMap<PeerId, Holder> holders_;
  List<Holder> troubled_;
  Time round_;  // When the latest step of recovery was taken, and how many were taken then.
  std::size_t steps_ = 0;
  boost::intrusive::multiset<Recovery, boost::intrusive::constant_time_size<false>> reviews_;
  Pool<Fetch> pool_;
  Map<ObjectId, Pool<Fetch>::Pointer> fetches_;
};

}  // namespace plasmid
