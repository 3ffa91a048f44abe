// The sending side of pushes, scatters and placements: queues that are offered in order, a window
// at a time.
//
// All pushes to one destination share a queue, since they are promised an order. Nothing else is,
// so nothing else shares a queue with what may be stuck for a reason of its own. Each scatter has
// one. So has each owner, for the placements that come from one source and need about the same
// room. Those that fit leave a queue whose next offer does not.
//
// A link has only so many offers. Those beyond the lasting ones are lent: when one waits for room
// while another queue has none, it is withdrawn, and its queue goes to the back of the line. The
// lasting ones keep their places at the destination, so that their waits end.
//
// The destination answers an offer with grants when it has room, unless it has given Credits, and
// the Sender shares the link among destinations. So nothing here is touched for each block, a
// finished push leaves at once, and the length of a queue costs nothing.
//
// A long push enters its queue in steps. Later pushes to that destination enter behind it.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "base/fifo.h"
#include "cluster/detector/lateness.h"
#include "store/store.h"
#include "wire/backlog.h"
#include "wire/peer_messages.h"

namespace plasmid {

class Sender;

// The objects of one call.
struct PushOrder {
  struct Item {
    Ref ref;
    PeerId to{};
    Staging
        staged{};  // For a scatter: the only copy, until the destination has stored its primary.
    Failure failure{};
  };

  // The refs of a long push, until all have become items.
  struct Intake {
    Intake(const wire::Message& request, std::span<const Ref> all, std::uint64_t& promised_heap)
        : refs(request, all), for_items(promised_heap, all.size() * sizeof(Item)) {}

    wire::KeptItems<Ref> refs;
    wire::BacklogShare for_items;
  };

  // See wire::Place.
  struct Occasion {
    bool follows_loss;
    bool is_for_put;
    wire::CallNumber call;  // See wire::Offer,
    bool is_chained;        // and so for this.
  };

  bool is_scatter_of_job() const;
  bool may_go_elsewhere() const;
  bool may_pass_over() const;
  std::size_t size() const { return intake ? intake->refs.items().size() : items.size(); }

  std::vector<Item> items;
  std::function<void()> on_done;  // Not after cancel().
  wire::Keep keep = wire::Keep::kCache;
  Time since{};           // When its call began.
  wire::Tag scatter = 0;  // The call, if the order is one of a scatter's batches.
  Occasion occasion{};
  Time due = Time::min();    // A large scatter's, which ranks it among others. See Scatter::due().
  bool is_handover = false;  // See wire::Offer.
  wire::Resort resort = wire::Resort::kNone;
  std::vector<std::pair<PeerId, wire::QueueId>> queues{};
  std::unique_ptr<Intake> intake{};
  std::size_t entered = 0;         // How many of `items` have been queued.
  std::uint64_t first_serial = 0;  // Of a worker's push. Its items are numbered from this on.
  std::size_t monitored = 0;       // How many of its last items have had their turn to be.
  std::size_t settled = 0;
  bool cancelled = false;
  std::unique_ptr<wire::BacklogShare> abandoned{};
};

class PushQueues {
 public:
  PushQueues(const Context& context, Peers& peers, Detector& detector, Lateness& lateness,
             const Store& store, Sender& sender)
      : context_(context),
        peers_(peers),
        detector_(detector),
        lateness_(lateness),
        store_(store),
        sender_(sender) {}

  // REQUIRES: at least one item.
  void start(const std::shared_ptr<PushOrder>& order);
  void cancel(PushOrder& order);

  // For an order that no worker's backlog counts any longer. It runs on, and is counted here.
  void abandon(PushOrder& order);
  bool has_too_many_abandoned() const {
    return abandoned_bytes_ >= context_.settings.abandoned_push_bytes;
  }
  // Too many are abandoned, and a push to that node would only join a long queue.
  bool is_clogged(PeerId to) const;

  // No open offer of that queue is older.
  std::optional<Time> offered_since(PeerId peer, wire::QueueId id) const {
    const Queue* queue = find_queue(peer, id);
    if (queue == nullptr || queue->offered.empty()) return std::nullopt;
    return queue->offered_at;
  }

  // These two return false for a breach of the protocol.
  bool on_stored(PeerId peer, const wire::Stored& stored);
  bool on_refused(PeerId peer, const wire::Refused& refused);
  void on_full(PeerId peer, const wire::Full& full);
  void on_waiting(PeerId peer, const wire::Waiting& waiting);
  void on_failed(PeerId peer, const wire::Failed& failed);
  void on_monitor_failed(PeerId peer, const wire::MonitorFailed& failed);
  void on_needs_disk(PeerId peer, const wire::NeedsDisk& needs);
  // What has another node to go to then fails with Cause::kLate.
  void on_late(PeerId peer);
  // REQUIRES: the Sender has yet to hear of it.
  void on_reset(PeerId peer);

  // Fails what waits for silent destinations, and returns them: their links must be reset.
  std::vector<PeerId> tick();
  void flush();
  Time deadline() const;
  // Of a push. Scatters and placements share the link by round robin alone: see Leads.
  bool is_destination(PeerId peer) const {
    return find_queue(peer, wire::QueueId::kPushes) != nullptr;
  }
  // The owners whose scatters are on their way there.
  std::vector<OwnerId> scattering_to(PeerId peer) const;
  std::size_t queued() const { return queued_; }
  // When an object of a worker's push to that node last arrived or failed, if more is queued for
  // it. Scatters and repairs do not count.
  Time last_push_ended(PeerId to) const;

 private:
  struct Changed;
  struct Deferred;
  struct Starved;
  struct OfScatters;
  struct OfPushes;

  struct Entry {
    std::shared_ptr<PushOrder> order;
    std::size_t index;
    std::uint64_t number = 0;  // Of its offer.
    // Settled early, or queued anew. An offer keeps its place until it is answered.
    bool is_closed = false;
    bool was_offered = false;
    bool is_lent = false;

    bool is_void() const { return is_closed || order->cancelled; }

    PushOrder::Item& item() const { return order->items[index]; }
    std::uint64_t footprint() const { return Layout(item().ref.size).footprint(); }
    // The entries that wait in a queue of pushes are sorted by this.
    std::uint64_t serial() const { return order->first_serial + index; }
  };
  using Entries = std::deque<Entry>;

  // What the entries of one queue have in common.
  struct Key {
    bool operator==(const Key&) const = default;
    friend std::size_t hash_value(const Key& key) {
      return boost::hash_value(std::tuple(key.to, key.owner, key.scatter, key.source.port,
                                          key.source.ip.back(), key.size_class));
    }

    PeerId to{};
    wire::Keep keep = wire::Keep::kCache;
    OwnerId owner{};
    wire::Tag scatter = 0;
    Address source{};
    int size_class = 0;
    std::uint32_t passed = 0;  // How many larger placements, which waited for room.
    bool needs_disk = false;   // The destination's, which has stalled.
    Time due = Time::min();    // A job's workers share an owner, and their tags may be equal.
  };

  struct Destination;

  struct Queue : ListHook<Queue>,
                 ListHook<Changed>,
                 ListHook<Deferred>,
                 ListHook<Starved>,
                 ListHook<OfScatters>,
                 ListHook<OfPushes> {
    Queue(Destination& destination, const Key& common, wire::QueueId number)
        : to(destination), key(common), id(number) {}

    Destination& to;
    Key key;
    wire::QueueId id;
    Fifo<Entry, 8> offered;
    Entries waiting;
    Time offered_at;  // No later than its oldest open offer.
    std::uint64_t offered_bytes = 0;
    std::uint64_t next_number = 0;
    Time deferred_at;
    std::optional<std::size_t> window;  // Once the destination has said how many it can take.
    bool has_cancelled = false;         // They are erased at the next flush, all in one pass.
    FruitlessTries restarts;            // Only those that cut off one of its own objects.
    bool may_pass_over = false;         // Some of its entries have another node to go to.
    bool is_bystander = false;          // Since the last of those, one has cut off only others.
    std::set<std::uint64_t> monitored;  // By the destination, until they are settled. As serials.
    bool wants_monitors = false;        // One has failed since the last flush.
    Time repeat_monitors_at = kNever;
    Time last_monitor_failed = Time::min();
  };

  // It exists while it has a queue, and a queue while it has an entry.
  struct Destination {
    Destination(Detector& detector, PeerId id) : peer(id), watch(detector, Party{id}) {}

    PeerId peer;
    Detector::Watch watch;
    std::optional<Lateness::Watch> lateness;  // Once it has had a queue that may pass it over.
    List<Queue> queues;
    List<Queue, OfScatters> scatters;  // Those of them.
    std::size_t queue_count = 0;
    std::size_t offered = 0;            // In all its queues.
    std::size_t lent = 0;               // Of those.
    List<Queue, Starved> starved;       // These can offer nothing until another's offer is settled.
    List<Queue, Deferred> deferred;     // Scatters that wait for their turn, earliest `due` first.
    std::uint64_t scattered_bytes = 0;  // That scatters have on offer.
    Time last_scattered = Time::min();  // When one of those offers was last settled.
    Time last_push_ended;
    FruitlessTries restarts;  // Since any offer was settled, or a connection kept up.
  };

  static Key key_of(const PushOrder& order, const PushOrder::Item& item);
  Queue& queue_for(const Key& key);
  Queue* find_queue(PeerId peer, wire::QueueId id) const;
  static Entry* find_offer(Queue& queue, std::uint64_t number);
  // Calls `visit` with each entry that is not void, and whether it is on offer.
  template <class Visit>
  static void for_each_open(Queue& queue, Visit visit) {
    for (Entry& entry : queue.offered) entry.is_void() ? void() : visit(entry, true);
    for (Entry& entry : queue.waiting) entry.is_void() ? void() : visit(entry, false);
  }
  Map<ObjectId, Queue*> scatters_to(PeerId peer) const;
  void enter(const std::shared_ptr<PushOrder>& order);
  void enter_some();
  // These two are in offers.cc.
  std::uint32_t plan_offers(const Queue& queue) const;
  void offer_more(Queue& queue);
  void serve_starved(Destination& to);
  void give_up_turn(Queue& queue);
  bool holds(const Ref& ref) const {
    const Copy* copy = store_.find(ref.id);
    return copy != nullptr && copy->is_whole();
  }
  bool takes_us_for_dead(const Entry& entry, const Failure& why) const;
  void withdraw(const Queue& queue, const Entry& entry);
  void move_to(Queue& queue, Entry& entry);
  void start_over(Queue& queue, bool gives_up);
  void settle_offered(Queue& queue, const Failure& failure);
  void settle(Entry& entry, const Failure& failure);
  template <class Predicate>
  bool fail_if(Queue& queue, Predicate is_due);
  void erase_void(Queue& queue);
  void erase_if_empty(Queue& queue);
  std::uint32_t age_ms(const PushOrder& order) const;

  // In passing_over.cc.
  void watch_for_lateness(Queue& queue);
  bool is_reason_to_pass_over(const PushOrder& order, const PushOrder::Item& item) const;
  void pass_over(Queue& queue);

  // In scatter_turns.cc.
  bool must_wait_for_turn(const Queue& queue) const;
  bool defer(Queue& queue);  // False if it may make its offers now.
  void serve_deferred(Destination& to);
  void review_deferred();

  // In push_monitoring.cc.
  static Entries::iterator first_from(Queue& queue, std::uint64_t serial);
  static Entry* find_waiting(Queue& queue, std::uint64_t serial);
  void monitor_more(Queue& queue);
  void monitor_parties(Queue& queue, PushOrder& order, std::size_t count);
  void monitor_batch(Queue& queue, PushOrder& order, std::size_t count);
  void send_monitor(const Queue& queue, const Entry& entry);
  void tick_monitors(Queue& queue);
  void stop_monitoring(PeerId peer, std::uint64_t first, std::size_t count);

  const Context& context_;
  Peers& peers_;
  Detector& detector_;
  Lateness& lateness_;
  const Store& store_;
  Sender& sender_;
  std::uint64_t abandoned_bytes_ = 0;
  StableMap<PeerId, Destination> destinations_;
  StableMap<Key, Queue> queues_;
  Map<std::pair<PeerId, wire::QueueId>, Queue*> by_id_;
  List<Queue, OfPushes> of_pushes_;
  std::uint64_t last_queue_id_ = 0;
  std::uint64_t next_serial_ = 0;
  List<Queue, Changed> changed_;
  std::set<PeerId> deferring_;
  Time review_deferred_at_ = kNever;
  std::map<PeerId, std::deque<std::shared_ptr<PushOrder>>> entering_;
  Time last_step_ = Time::min();
  std::size_t queued_ = 0;
};

}  // namespace plasmid
