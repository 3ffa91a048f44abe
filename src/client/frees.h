// Sends the batches of a session's frees a window at a time, since the node keeps each batch in its
// heap until the owner has answered.
//
// The node's replies drive it, and not the caller. So a free runs to its end even if its caller has
// timed out or was interrupted.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "client/throttle.h"
#include "os/exit_delay.h"
#include "wire/owner_messages.h"

namespace plasmid {

class Frees {
 public:
  struct Batch {
    wire::Route owner;
    std::vector<std::uint64_t> numbers{};  // At most wire::kMostItems.
    bool is_lasting = false;               // No worker's end would free them.
  };

  // What the caller of a free is told. The outcome's value is the index of the batch that failed.
  struct Answer {
    wire::Tag call;
    wire::Outcome outcome;
  };

  // Each batch takes a tag of its own from `next_tag`.
  Frees(RequestThrottle& throttle, wire::Tag& next_tag, Buffer& outbox)
      : throttle_(throttle), next_tag_(next_tag), outbox_(outbox) {}

  // `delay` is kept until the free has ended. REQUIRES: there is a batch.
  void start(wire::Tag call, std::vector<Batch> batches, os::ExitDelay delay = {});
  bool awaits(wire::Tag tag) const { return sent_.contains(tag); }
  // REQUIRES: awaits(tag).
  std::optional<Answer> on_reply(wire::Tag tag, const wire::Message& reply);
  // The first of that call's batches that is not known to be freed, or zero.
  std::size_t first_unfinished(wire::Tag call) const;
  // Whether a call with a tag below `before` has yet to free a lasting batch.
  bool has_lasting(wire::Tag before) const;
  // About how much memory the unfinished frees take.
  std::size_t bytes() const { return bytes_; }
  void clear();

 private:
  struct Job {
    std::vector<Batch> batches;  // The numbers of one that has ended are let go.
    os::ExitDelay delay;
    Map<OwnerId, std::deque<std::size_t>> unsent{};
    std::size_t bytes = 0;
    std::size_t open = 0;  // Batches that are sent or refused.
    wire::Outcome outcome{};
    bool was_refused = false;
    bool is_answered = false;
  };

  struct Part {
    wire::Tag call;
    std::size_t batch;
  };

  void send(const Part& part);
  void send_next(wire::Tag call, Job& job, OwnerId owner);
  void resend_refused(std::size_t count);
  std::optional<Answer> finish(const Part& part, const Failure& failure);

  RequestThrottle& throttle_;
  wire::Tag& next_tag_;
  Buffer& outbox_;
  std::size_t bytes_ = 0;
  Map<wire::Tag, Job> jobs_;
  Map<wire::Tag, Part> sent_;
  // A node that is short of heap refuses a batch only while this worker has others there, and their
  // answers let these go again.
  std::deque<Part> refused_;
};

}  // namespace plasmid
