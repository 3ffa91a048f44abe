// A whole scatter, or a put or draft of several batches or copies. It lasts while the worker sends
// the batches, books their room if the call is large, and watches their destinations. When one of
// those has failed, the worker is told once, by the refusal of an Allocate.
#pragma once

#include "requests/long_calls.h"
#include "requests/put/call_booking.h"
#include "requests/put/drafts.h"

namespace plasmid {

class Scatter final : public Request,
                      public Ticking,
                      private Deferred,
                      private CallBooking::Caller {
 public:
  // A call whose shares are all this many times smaller than its own node's spare room goes without
  // a booking. That saves a round trip, and it has little to write again if a node refuses it.
  static constexpr std::uint64_t kRoomOverSmallShare = 64;

  Scatter(Worker& worker, wire::Tag tag, const wire::In<wire::Scatter>& scatter);

  void start() override;
  // Begins the call, or another attempt at it. The watchlist goes on, so that a failed destination
  // costs no second timeout.
  void attempt(const wire::In<wire::Scatter>& scatter);
  void tick() override;
  Time since() const { return watchlist_.since(); }
  // Ranks it among the scatters to a busy node: the shorter first, and the older of equal ones.
  // Time::min() for one whose shares are too small to take turns.
  Time due() const { return due_; }
  wire::CallNumber number() const { return number_; }

  // Has the batch ask for its extents once the call has its room, or refuses it.
  void add(Drafts& drafts);
  // Whether nothing of the call is staged before this batch.
  bool is_first(const Drafts& drafts) const { return !is_sending() && &drafts_.front() == &drafts; }
  void on_sealed(OwnerId owner, bool is_forwarded) {
    if (booking_) booking_->tell_plan_to(owner, is_forwarded);
  }
  // A staged batch has been sealed, and has been stored or has failed.
  void on_sending() { ++sending_; }
  void on_stored_at(PeerId home, const ObjectId& object);
  void on_failed_at(PeerId home);
  // Of those that have stored some of this attempt's objects.
  std::vector<wire::Outcome> lost_homes() const;
  void on_sent();
  bool is_sending() const { return sending_ > 0; }

 private:
  struct Home {
    std::optional<std::uint64_t> life;  // That stored the first.
    std::optional<Lateness::Watch> watch;
    std::vector<std::pair<ObjectId, std::uint64_t>>
        sole;  // Runs of objects with one copy: the first, and how many.
  };

  bool has_lost_any(const Home& home, std::optional<Address> silent) const;

  void flush() override;
  void on_begun() override;
  void on_refused(const Error& error, bool is_victim) override;
  void on_lost() override;
  void on_own_plan(const wire::In<wire::CopyPlan>& plan) override;
  bool waits_for_booking() const { return booking_ && !booking_->has_begun(); }
  void admit(Drafts& drafts);
  void refuse(Drafts& drafts);
  void watch_all_if_any_is_suspect();
  bool has_lapsed();
  bool has_lost_a_home();

  Watchlist watchlist_{transfer_, context_.now};
  std::vector<Address> unwatched_;  // Homes that are not in the watchlist yet.
  std::vector<PeerId> failed_;      // Failed destinations that the worker has yet to be told of.
  std::map<PeerId, Home> holding_;  // In this attempt.
  List<Drafts> drafts_;
  wire::CallNumber number_ = 0;
  wire::Tenant tenant_{};
  std::optional<CallBooking> booking_;
  bool is_for_draft_ = false;
  bool is_in_job_ = false;
  bool is_answered_ = false;  // In this attempt.
  std::optional<Error> deadlock_;
  Time due_;
  std::size_t sending_ = 0;  // Batches.
  Time active_at_;           // When it last had a batch under way.
};

}  // namespace plasmid
