// Makes a Client's calls from an event loop.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "plasmid/client.h"

namespace plasmid {

// Runs any number of calls at once, and tells through one descriptor which of them have ended. A
// call takes one of a few threads while it has work to do, and none while it waits for the node.
//
// All its methods are safe from any thread. In a forked child, start() fails.
class CompletionQueue {
 public:
  using Ticket = std::uint64_t;  // Never zero.
  // Calls that copy or hash many bytes share eight threads. The others have two of their own.
  enum class Work : std::uint8_t { kLight, kCopying };

  [[nodiscard]] static Result<CompletionQueue> make();
  CompletionQueue(CompletionQueue&&) noexcept;
  CompletionQueue& operator=(CompletionQueue&&) = delete;
  // Cancels the calls that are left, and waits for them.
  ~CompletionQueue();

  // `call` makes calls of a Client or of its handles, with the Wait that it is given, to which it
  // may add a timeout. It may move to another thread during each, so it must hold no lock across
  // one. It has 256 KiB of stack and must not throw. Datasets' calls read files, so they do not
  // belong here.
  [[nodiscard]] Result<Ticket> start(std::function<void(const Wait&)> call,
                                     Work work = Work::kLight);
  // Its waits give kCancelled from now on. It is still reported when it ends.
  void cancel(Ticket ticket);

  // For a PendingGet, a PendingFree, a Stream or a Push, which wait without even a stack:
  // Wait::ready = queue.ready(queue.new_ticket()) reports that ticket when it can go on.
  Ticket new_ticket();
  std::function<void()> ready(Ticket ticket) const;

  // It is readable while take() has something to give.
  int descriptor() const;
  // The tickets that were reported since the last call. It never waits.
  std::vector<Ticket> take();

 private:
  struct State;
  explicit CompletionQueue(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace plasmid
