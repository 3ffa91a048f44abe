// The sending side of pushes: one queue for each destination, offered in order, a window at a time.
//
// An offer moves no payload. The destination answers it with grants when it has room, and the
// Sender shares the link among destinations. So nothing here is touched for each block, a finished
// push leaves at once, and the length of a queue costs nothing.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "store/store.h"
#include "transfer/detector.h"
#include "wire/backlog.h"
#include "wire/peer_messages.h"

namespace plasmid {

// The objects of one call.
struct PushOrder {
  struct Item {
    Ref ref;
    PeerId to{};
    Pin staged{};  // For a scatter: the only copy, until the destination has stored its primary.
    Failure failure{};
  };

  std::vector<Item> items;
  std::function<void()> on_done;  // Not after cancel().
  wire::Keep keep = wire::Keep::kCache;
  Time since{};  // When its call began.
  std::size_t settled = 0;
  bool cancelled = false;
  std::unique_ptr<wire::BacklogShare> abandoned{};
};

class PushQueues {
 public:
  PushQueues(const Context& context, Peers& peers, Detector& detector, const Store& store)
      : context_(context), peers_(peers), detector_(detector), store_(store) {}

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

  // These two return false for a breach of the protocol.
  bool on_stored(PeerId peer, const wire::Stored& stored);
  bool on_refused(PeerId peer, const wire::Refused& refused);
  void on_full(PeerId peer, const wire::Full& full);
  // The peer has acknowledged a piece.
  void on_progress(PeerId peer);
  void on_reset(PeerId peer);

  // Fails what waits for silent destinations, and returns them: their links must be reset.
  std::vector<PeerId> tick();
  void flush();
  std::size_t queued() const { return queued_; }
  // When an object of a worker's push last arrived or failed. Scatters and repairs do not count.
  Time last_push_ended() const { return last_push_ended_; }

 private:
  struct Active;
  struct Changed;

  // Until the destination says how many it can take.
  static constexpr std::size_t kFirstWindow = 64;

  struct Entry {
    std::shared_ptr<PushOrder> order;
    std::size_t index;
    std::uint64_t number = 0;  // Of its offer, on this link.
    // Settled early, or queued anew. An offer keeps its place until it is answered.
    bool is_closed = false;

    bool is_void() const { return is_closed || order->cancelled; }

    PushOrder::Item& item() const { return order->items[index]; }
  };

  struct Queue : ListHook<Active>, ListHook<Changed> {
    explicit Queue(PeerId id) : peer(id) {}

    PeerId peer;
    std::deque<Entry> offered;
    std::deque<Entry> waiting;
    std::uint64_t offered_bytes = 0;
    std::uint64_t next_number = 0;
    std::size_t window = kFirstWindow;
    FruitlessTries restarts;     // Since anything was settled or acknowledged.
    bool has_cancelled = false;  // They are erased at the next flush, all in one pass.

    std::optional<Detector::Watch> watch;
  };

  void offer_more(Queue& queue);
  bool takes_us_for_dead(const Entry& entry, const Failure& why) const;
  void start_over(Queue& queue);
  void settle_offered(Queue& queue, const Failure& failure);
  void settle(Entry& entry, const Failure& failure);
  template <class Predicate>
  bool fail_if(Queue& queue, Predicate is_due);
  void erase_void(Queue& queue);
  void note_if_empty(Queue& queue);

  const Context& context_;
  Peers& peers_;
  Detector& detector_;
  const Store& store_;
  std::uint64_t abandoned_bytes_ = 0;
  StableMap<PeerId, Queue> queues_;
  List<Queue, Active> active_;
  List<Queue, Changed> changed_;
  std::size_t queued_ = 0;
  Time last_push_ended_;
};

}  // namespace plasmid
