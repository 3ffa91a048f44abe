// Questions to the members about objects whose steward does not answer. A member speaks up if it
// has a copy, or knows that the object is freed. The catalog is asked about frees too.
#pragma once

#include <memory>
#include <set>
#include <span>

#include "jobs/frees.h"

namespace plasmid::jobs {

class Seeks {
 public:
  Seeks(Cluster& cluster, Frees& frees) : cluster_(cluster), frees_(frees) {}

  void answer(PeerId from, const wire::In<wire::Seek>& seek);
  void on_recorded(PeerId from, wire::Tag tag);
  // These send what Shares::seek() and Shares::seek_in_round() have collected.
  void tick();
  void flush();
  bool has_work() const { return tag_ == 0 && cluster_.shares.has_round(); }
  bool needs_ticks() const { return tag_ != 0 || cluster_.shares.has_sought(); }

 private:
  void pass_over_the_silent();
  void end_if_answered();
  bool send(std::span<const ObjectId> ids, std::span<const PeerId> nodes, wire::Tag receipt);

  Cluster& cluster_;
  Frees& frees_;
  // The open round.
  wire::Tag tag_ = 0;
  std::shared_ptr<SeekRound> round_;
  std::set<PeerId> awaited_;
  Time sent_at_;
  Ticks age_ = 0;
};

}  // namespace plasmid::jobs
