// A request that sends objects to other nodes: a worker's push, the second half of its scatter, or
// a placement that its directory has ordered. A push goes on after its worker has ended. The other
// two are cancelled then, since their objects end with the worker.
#pragma once

#include <memory>
#include <vector>

#include "requests/store_full.h"
#include "requests/worker.h"

namespace plasmid {

class PushRequest final : public Request, private Deferred {
 public:
  PushRequest(Worker& worker, wire::Tag tag, std::vector<PushOrder::Item> items, wire::Keep keep,
              Time since, wire::Tag scatter = 0, PushOrder::Occasion occasion = {})
      : Request(worker, tag),
        order_(std::make_shared<PushOrder>(
            PushOrder{std::move(items), [this] { on_done(); }, keep, since, scatter, occasion})) {}
  // For a worker's push that is too long for one round.
  PushRequest(Worker& worker, wire::Tag tag, std::span<const Ref> refs, PeerId to);

  ~PushRequest() override {
    order_->on_done = [] {};
    if (order_->keep != wire::Keep::kCache) cancel();
    transfer_.pushes().abandon(*order_);
  }

  std::optional<Error> objection() const override {
    const PeerId to = order_->items.front().to;
    if (order_->keep != wire::Keep::kCache || worker_.may_push_to(to)) return std::nullopt;
    return too_many_abandoned(worker_.tools(), to);
  }

  void start() override;
  void cancel() override { transfer_.pushes().cancel(*order_); }
  Pending pending() const override;
  // When its queue last moved, if it is a worker's push.
  Time last_progress() const {
    const bool is_push = order_->keep == wire::Keep::kCache;
    return is_push ? transfer_.pushes().last_push_ended(order_->items.front().to) : Time();
  }

 private:
  void on_done();
  // Answers, in steps if the push is long.
  void flush() override;
  std::vector<wire::Outcome> next_outcomes(std::size_t most);

  std::shared_ptr<PushOrder> order_;
  Buffer long_reply_;
  std::size_t answered_ = 0;
};

// Holds a worker back while it has too many pushes queued, or while a push to its chosen node would
// be rejected.
class Throttle final : public Request, public Deferred {
 public:
  Throttle(Worker& worker, wire::Tag tag, PeerId to) : Request(worker, tag), to_(to) {}

  void start() override;
  // Answers once enough pushes have ended. Fails if none that it waits for, nor any ahead of those,
  // has ended for a whole --full-timeout.
  void flush() override;

 private:
  Time last_progress(bool has_few) const;

  PeerId to_;
  Time progress_ = asked_at_;
  std::uint64_t least_backlog_ = UINT64_MAX;
};

}  // namespace plasmid
