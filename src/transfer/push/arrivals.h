// The receiving side of pushes. An offer waits for room, is fetched like any other object, and
// becomes visible when all that came before it in its queue has. No queue waits for another.
//
// A push waits for room without a limit, so meanwhile it monitors its object as a Read does. Other
// offers need not: they fail after --full-timeout, and end with their owner.
#pragma once

#include <boost/container/deque.hpp>
#include <cstdint>
#include <map>
#include <memory>

#include "cluster/detector/dialbacks.h"
#include "replication/handovers.h"
#include "replication/image_orders.h"
#include "replication/promotion_gate.h"
#include "replication/recheck.h"
#include "store/admission.h"
#include "transfer/bookings.h"
#include "transfer/pull/fetcher.h"
#include "transfer/push/chain.h"
#include "transfer/push/relief.h"

namespace plasmid {

class Arrivals {
 public:
  Arrivals(const Context& context, Peers& peers, const Roster& roster, Detector& detector,
           Dialbacks& dialbacks, Bookings& bookings, Store& store, Admission& admission,
           Fetcher& fetcher, Leases& leases, Handovers& handovers, PromotionGate& promotion_gate,
           SpillBuffers& spill_buffers, Restorer& restorer)
      : context_(context),
        peers_(peers),
        detector_(detector),
        dialbacks_(dialbacks),
        bookings_(bookings),
        store_(store),
        admission_(admission),
        fetcher_(fetcher),
        leases_(leases),
        handovers_(handovers),
        promotion_gate_(promotion_gate),
        spill_buffers_(spill_buffers),
        restorer_(restorer),
        relief_(context, peers, roster, store, admission, leases) {}

  void set_image_maker(ImageMaker& maker) { image_maker_ = &maker; }
  void set_chain(Chain& chain) { chain_ = &chain; }

  // False for a breach of the protocol.
  bool on_offer(PeerId peer, const wire::Offer& offer);
  // Starts the offer that has just come, if it need not wait. Returns what will take its bytes.
  Want* start_latest(PeerId peer, wire::QueueId id) {
    OfferQueue& queue = *find_queue(peer, id);
    start_more(queue);
    return queue.offers.back().run();
  }
  void on_withdraw(PeerId peer, const wire::Withdraw& withdraw);
  void on_noted(PeerId peer);
  void on_reset(PeerId peer);

  // Gives up the room of unfinished pushes, if that comes to `bytes`, and queues them again. For
  // zero, which means that they are merely in the way, it gives up all.
  void give_way(std::uint64_t bytes);

  void tick();
  bool idle() const { return interrupted_.empty() && senders_.empty(); }
  void flush();
  bool is_flushed() const { return changed_.empty(); }
  Time deadline() const { return checking_.empty() ? resume_at_ : context_.now; }

 private:
  struct OfferQueue;

  struct Arrival final : Parcel, Fetcher::Waiter, Detector::Wait {
    Arrival(OfferQueue& in, const wire::Offer& offered, Time began)
        : queue(in), offer(offered), since(began) {}
    const Ref& ref() const override { return offer.ref; }
    void on_arrived() override { on_fetched({}); }
    void on_split() override {
      copy->is_dropped() ? on_fetched({}) : queue.arrivals.fetch(*this, *this);
    }
    void on_fetched(const Failure& failure) override;
    void on_party_failed(const Failure& failure) override { on_fetched(failure); }
    void stop();
    bool is_primary() const { return offer.keep != wire::Keep::kCache; }
    bool is_forwarded() const { return offer.is_chained != 0 && wire::is_placement(offer.keep); }
    // A drain's placements look the same as the further copies of a put.
    bool may_be_for_a_call() const {
      return is_primary() && offer.keep != wire::Keep::kPromoted && offer.follows_loss == 0 &&
             offer.is_handover == 0;
    }
    // It is to be refused if it would have to wait, so that its owner asks another node.
    bool may_go_elsewhere() const {
      return !charge && (offer.keep == wire::Keep::kIfRoomy || offer.keep == wire::Keep::kIfItFits);
    }
    // An orphan may have been dropped just as its owner came back. The next fetch finds out.
    bool must_start_again() const {
      return copy &&
             (copy->dropped == ErrorCode::kObjectCorrupt || copy->dropped == ErrorCode::kOwnerDied);
    }
    HeapBudget::Use heap_use() const {
      using enum HeapBudget::Use;
      if (!is_primary()) return kReading;
      return wire::is_placement(offer.keep) && offer.is_for_put == 0 ? kRepairing : kSaving;
    }
    Lane lane() const {
      const bool is_repair =
          wire::is_placement(offer.keep) && offer.is_for_put == 0 && offer.is_handover == 0;
      if (is_repair) return Lane::kRepairs;
      return is_primary() ? Lane::kPrimaries : Lane::kPushes;
    }

    OfferQueue& queue;
    wire::Offer offer;
    Time since;  // When its call began.
    Pin copy;
    std::optional<ExpectedPrimary> expected;  // While a primary is being fetched.
    Bookings::Charge charge;
    std::optional<Failure> outcome;
    std::unique_ptr<Recheck> recheck;  // Of a copy that was here already.
    std::unique_ptr<ImageOrder> image;
    std::uint32_t waited_for = 0;  // Ticks for which a handover has been first to wait for room.
    bool gave_way = false;
    bool has_joined = false;  // Its copy had its room already, which may have left no headroom.
    bool needs_disk = false;  // Its sender has been told so.
  };

  // The offers from one of a sender's queues. It takes room for the offers that it has, and then
  // goes to the back of Admission's line. It exists while it has an offer or an unnoted refusal.
  struct OfferQueue final : AllocationRequest, ListHook<OfferQueue> {
    OfferQueue(Arrivals& of, PeerId from, wire::QueueId number)
        : arrivals(of), peer(from), id(number) {}
    Allocated try_allocate() override;
    bool give_up() override;
    bool waits_for_room() const { return ListHook<AllocationRequest>::is_linked(); }
    void note_change() { enlist(arrivals.changed_, *this); }

    Arrivals& arrivals;
    PeerId peer;
    wire::QueueId id;
    // A std::deque would allocate each by itself.
    boost::container::deque<Arrival, void,
                            boost::container::deque_options_t<boost::container::block_size<8>>>
        offers;
    std::size_t started = 0;      // How many offers, from the front, have room or have failed.
    std::size_t unmonitored = 0;  // How many offers, from the back, have come since the last flush.
    std::pair<ObjectId, std::uint64_t> told{};  // The last Advancing.
    std::optional<std::uint64_t> waited;        // The offer that lacked room at the last tick.
    // Until this tick, a scatter whose wait for room has just failed begins no other. Its next
    // offers have sat through the same --full-timeout.
    Ticks out_of_time_until = 0;

    // No push is shown after a refusal until the sender has noted it. Were it lost in a reset, that
    // object would be offered again, and might then arrive out of order.
    std::uint64_t unnoted_refusals = 0;
    std::optional<Detector::Watch> watch;  // On the sender, while a refusal is unnoted.
  };

  struct FromPeer {
    void stop_awaiting_dial() {
      dialer.reset();
      undialed_for = 0;
    }

    std::map<wire::QueueId, OfferQueue> queues;
    std::size_t offers = 0;
    // While its primaries wait for it to dial back. Its own silence does not count.
    std::optional<Detector::Watch> dialer;
    Ticks undialed_for = 0;
  };

  // Keeps what has landed, and its fetch, after a reset, for the same offer when it is made again.
  struct Interrupted final : Fetcher::Waiter {
    void on_fetched(const Failure& /*failure*/) override {}

    Pin copy;
    Ticks since = 0;
  };

  OfferQueue* find_queue(PeerId peer, wire::QueueId id) const;
  void erase_if_empty(const OfferQueue& queue);
  void wake_all();
  void interrupt(const Arrival& arrival);
  std::uint32_t window(PeerId peer) const;
  Allocated try_start(Arrival& arrival);
  bool is_for_image_maker(const Arrival& arrival) const {
    return image_maker_ != nullptr && arrival.is_primary() && wire::is_image(arrival.offer.ref);
  }
  void order_image(Arrival& arrival);
  const Address& holder_for(const Arrival& arrival) const {
    return arrival.offer.held != 0 ? peers_.address(arrival.queue.peer) : arrival.offer.ref.home;
  }
  bool wait_for_owner(Arrival& arrival);
  void start_fetch(Arrival& arrival);
  void fetch(const Arrival& of, Fetcher::Waiter& waiter) {
    fetcher_.fetch(of.offer.ref, of.copy, holder_for(of), of.lane(), waiter, of.since);
  }
  void monitor_waiting(OfferQueue& queue, std::size_t first);
  static std::size_t first_to_give_way(const OfferQueue& queue);
  void start_again_from(OfferQueue& queue, std::size_t first);
  bool answers_promptly(PeerId peer) const;
  bool awaits_dial(Arrival& arrival);
  bool awaits_promotions(Arrival& arrival);
  void start_more(OfferQueue& queue);
  bool check_cached(Arrival& arrival, std::uint64_t& allowance);
  void tell_of_progress(OfferQueue& queue);
  void tell_of_wait(OfferQueue& queue);
  void tell_of_stalled_disk(OfferQueue& queue, std::size_t first);
  void tell_of_failures(const OfferQueue& queue);
  bool settle_front(OfferQueue& queue);
  void refuse(OfferQueue& queue, const Failure& failure);
  template <class Answer>
  void answer(const OfferQueue& queue, const Answer& message) {
    Buffer* held = chain_ != nullptr ? chain_->held_answers(queue.peer, queue.id) : nullptr;
    held != nullptr ? wire::append(*held, message) : peers_.send(queue.peer, message);
  }
  bool is_over_quota(const Copy& copy) const {
    return !copy.primary && !store_.is_within_quota(copy.id.owner, copy.layout().footprint());
  }
  std::uint64_t room_for(const Arrival& arrival) const;
  void end_wait_of_handover(OfferQueue& queue);
  void end_wait_for_answers(OfferQueue& queue);
  Failure make_visible(Arrival& arrival);
  Failure failure_here(ErrorCode code, Cause cause) const {
    return {code, cause, context_.settings.self};
  }

  // In refusals.cc.
  const Copy* copy_with_room(const Arrival& arrival) const;
  Failure decline(const Arrival& arrival) const;
  bool reconsider_after_drain(Arrival& arrival);
  void take_booked_room(Arrival& arrival);
  std::uint64_t overdraft(const Arrival& arrival) const;
  std::uint64_t lacking_for(const Arrival& arrival) const;
  Failure why_no_room(const Arrival& arrival, const Copy* copy) const;
  Failure why_not_primary(const Arrival& arrival) const;

  const Context& context_;
  Peers& peers_;
  Detector& detector_;
  Dialbacks& dialbacks_;
  Bookings& bookings_;
  Store& store_;
  Admission& admission_;
  Fetcher& fetcher_;
  Leases& leases_;
  Handovers& handovers_;
  PromotionGate& promotion_gate_;
  SpillBuffers& spill_buffers_;
  Restorer& restorer_;
  Relief relief_;
  ImageMaker* image_maker_ = nullptr;
  Chain* chain_ = nullptr;
  StableMap<PeerId, FromPeer> senders_;
  std::size_t queues_ = 0;  // Of all senders.
  List<OfferQueue> changed_;
  bool any_awaits_dial_ = false;
  Time resume_at_ = kNever;        // For the offers that await promotions.
  Map<PeerId, Time> undialed_at_;  // The last refusal of each sender for want of a dial.
  List<OfferQueue> checking_;      // Their hashing goes on at the next flush.
  std::map<ObjectId, Interrupted> interrupted_;
};

}  // namespace plasmid
