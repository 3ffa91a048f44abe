// A dataset that was put is a job's object, its *image*. To stewards, handovers and drains it is
// like any other. But its room must be mapped to files before a byte lands, so Arrivals does not
// fetch an image itself. It orders one from the ImageMaker, and makes a primary of the result.
#pragma once

#include <functional>

#include "base/containers.h"
#include "base/time.h"
#include "transfer/pull/fetcher.h"
#include "wire/peer_messages.h"

namespace plasmid {

// Keeps what the Fetcher says of an image, for the maker's next flush.
struct ImageWaiter final : Fetcher::Waiter {
  void on_fetched(const Failure& failure) override {
    verdict = failure;
    wake();
  }
  void on_holder(PeerId holder) override {
    new_holder = holder;
    wake();
  }

  std::function<void()> wake;
  Failure verdict;
  PeerId new_holder = kSelf;
  bool has_room = false;
};

struct ImageOrder;

class ImageMaker {
 public:
  // Links the order into a list of its own, and answers in a later flush.
  virtual void take(ImageOrder& order) = 0;
  virtual void on_ended(const ImageOrder& order) = 0;

 protected:
  ~ImageMaker() = default;
};

// The image is not evicted while an order that was met lasts.
struct ImageOrder : ListHook<ImageOrder> {
  // Without a failure, the store has a whole copy.
  using Answer = std::function<void(const Failure&)>;

  enum class Stage : std::uint8_t { kNew, kAccepted, kMet };

  ImageOrder(ImageMaker& from, const wire::Offer& offered, const Address& at, Time began,
             Answer then)
      : maker(from), offer(offered), holder(at), since(began), answer(std::move(then)) {}
  ImageOrder(const ImageOrder&) = delete;
  ImageOrder& operator=(const ImageOrder&) = delete;
  ~ImageOrder() {
    if (is_linked()) maker.on_ended(*this);
  }

  ImageMaker& maker;
  const wire::Offer& offer;
  const Address holder;
  const Time since;
  const Answer answer;
  Stage stage = Stage::kNew;
  ImageWaiter waiter;
  bool is_interrupted = false;  // By a reset, after which the offer is usually made again.
};

}  // namespace plasmid
