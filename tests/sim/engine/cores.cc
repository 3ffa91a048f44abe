#include "sim/engine/cores.h"

#include "sim/engine/process.h"

namespace plasmid::sim {

void Cores::enqueue(std::weak_ptr<Process*> process, Duration& share) {
  share = std::max(share, least_share_);
  queue_.push({share, enqueued_++, std::move(process)});
  if (idle_ == 0) return;
  --idle_;
  run_.after({}, [this] { serve(); });
}

void Cores::serve() {
  while (!queue_.empty()) {
    const Waiting next = queue_.top();
    queue_.pop();
    const auto alive = next.process.lock();
    if (!alive) continue;
    least_share_ = std::max(least_share_, next.share);
    return run_.after((*alive)->begin_turn(), [this, process = next.process] {
      if (const auto still = process.lock()) (*still)->end_turn();
      serve();
    });
  }
  ++idle_;
}

}  // namespace plasmid::sim
