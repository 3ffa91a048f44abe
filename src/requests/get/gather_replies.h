// Turns the pins of a worker's finished gathers into views, and sends the replies. A long reply is
// put together in steps. Its call is over by then: like any reply that is on its way, it reaches
// the worker even if the call is cancelled, and the worker releases its views.
#pragma once

#include <list>
#include <vector>

#include "requests/get/read_target.h"
#include "requests/get/views.h"

namespace plasmid {

class Worker;

class GatherReplies final : private Deferred {
 public:
  // The heap for one object's outcome, and its place in the Views.
  static constexpr std::uint64_t kBytesForEach = 100;

  explicit GatherReplies(Worker& worker) : worker_(worker) {}
  GatherReplies(const GatherReplies&) = delete;
  GatherReplies& operator=(const GatherReplies&) = delete;
  ~GatherReplies() { clear(); }

  // Leaves a long call's `targets` empty.
  void send(wire::Tag tag, std::vector<ReadTarget>& targets, Views::Booking booking);
  // For a worker that can be sent nothing more.
  void clear();

 private:
  struct LongReply {
    LongReply(std::vector<ReadTarget> of, Views::Booking places, HeapBudget& heap)
        : targets(std::move(of)),
          booking(std::move(places)),
          promised(heap.promised(), targets.size() * kBytesForEach) {}

    std::vector<ReadTarget> targets;
    Views::Booking booking;
    wire::BacklogShare promised;
    Buffer message;
    std::size_t done = 0;
  };

  void flush() override;
  std::vector<wire::Outcome> add_views(std::span<ReadTarget> targets);

  Worker& worker_;
  std::list<LongReply> long_replies_;
};

}  // namespace plasmid
