// A call may name millions of objects, and one pass over them would keep the node from answering
// probes for seconds. So such passes go in steps, and all calls together get about one step in each
// round of the loop.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "requests/request.h"

namespace plasmid {

class Pace final : private Deferred {
 public:
  explicit Pace(const Settings& settings)
      : reads_in_round_(settings.reads_in_slice), step_(settings.objects_in_step()) {}

  // How many objects one step of a pass looks at. A pass over no more than that is made at once.
  std::size_t step() const { return step_; }

  // These two are false if the round is used up. `caller` is then flushed in a later one.
  bool take_step(Deferred& caller);
  bool may_read(Deferred& caller);
  void count_reads(std::size_t begun) { spent_ += begun; }
  void resume_later(Deferred& caller) { enlist(next_round_, caller); }

  // Destroys a container, and lets go of its pins in steps if they are many.
  template <class Items, class PinOf>
  void discard(Items items, PinOf pin_of);

  void begin_round();
  bool has_work() const { return !next_round_.empty(); }

  std::uint64_t open_reads = 0;      // Of all gathers.
  std::uint64_t roomless_reads = 0;  // Of those that have yet to be given their room.

 private:
  void flush() override;

  const std::size_t reads_in_round_;
  const std::size_t step_;
  std::size_t spent_ = 0;  // Of this round, in reads.
  List<Deferred> next_round_;
  std::deque<std::function<bool()>> discards_;  // Each takes a step, and says if it was the last.
};

// A reply that takes several steps is put together outside the outbox. It has spare room for what
// is said to the worker while it is being sent, since to grow the buffer would copy it.
template <class Reply>
void begin_long_reply(Buffer& message, const Reply& head, std::size_t count) {
  message.reserve((count * sizeof(typename Reply::Item)) + (4 * kMiB));
  wire::append_head(message, head, count);
}

inline void send_long_reply(Buffer& message, Buffer& outbox) {
  outbox.empty() ? outbox.swap(message) : extend(outbox, message);
}

template <class Items, class PinOf>
void Pace::discard(Items items, PinOf pin_of) {
  if (items.size() <= step()) return;
  const auto kept = std::make_shared<Items>(std::move(items));
  discards_.emplace_back([kept, next = kept->begin(), pin_of, most = step()]() mutable {
    for (std::size_t left = most; left > 0 && next != kept->end(); --left) {
      std::invoke(pin_of, *next++) = {};
    }
    return next == kept->end();
  });
  resume_later(*this);
}

}  // namespace plasmid
