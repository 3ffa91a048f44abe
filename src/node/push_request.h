#pragma once

#include <memory>
#include <vector>

#include "node/worker.h"

namespace plasmid {

// A worker's push, or the second half of its scatter. A push outlives its worker. A scatter does
// not, since its objects would not.
class PushRequest final : public Request {
 public:
  PushRequest(Worker& worker, wire::Tag tag, std::vector<PushOrder::Item> items)
      : Request(worker, tag),
        is_scatter_(items.front().staged),
        order_(std::make_shared<PushOrder>(PushOrder{std::move(items), [this] { answer(); }})) {}

  ~PushRequest() override {
    order_->on_done = [] {};
    if (is_scatter_) cancel();
  }

  void start() override { transfer_.pushes.start(order_); }
  void cancel() override { transfer_.pushes.cancel(*order_); }

 private:
  void answer() {
    std::vector<wire::Outcome> outcomes;
    outcomes.reserve(order_->items.size());
    for (const PushOrder::Item& item : order_->items) outcomes.push_back({0, item.failure});
    reply<wire::Done>(outcomes);
  }

  bool is_scatter_;
  std::shared_ptr<PushOrder> order_;
};

}  // namespace plasmid
