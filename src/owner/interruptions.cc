// What Repairs does with the placements that news of their source or destination has made void.
#include "owner/repairs.h"

namespace plasmid {

// A placement whose source is down would only wait out the same silence again. One restart of a
// destination may be old news. A second counts as a refusal, or a node that restarts sooner than it
// can take its copy would be chosen for ever.
void Repairs::cancel_placements_with_news() {
  const auto has_news = [this](const Placement& placement) {
    return holders_.news_of(placement.to) != Holders::News::kNone ||
           holders_.is_down(placement.from);
  };
  const Set<HolderIndex> earlier = interrupters_;
  for (const auto& [tag, placement] : placements_.cancel_if(has_news)) {
    const HolderIndex to = placement.to;
    if (holders_.is_down(to)) holders_.scout_beyond(to);
    const bool has_restarted = holders_.news_of(to) == Holders::News::kRestarted &&
                               placement.keep != wire::Keep::kPromoted;
    if (has_restarted) interrupters_.insert(to);
    const bool is_refusal = has_restarted && earlier.contains(to);
    if (is_refusal) holders_.shun(to);
    for (const std::uint64_t number : placement.numbers) {
      Task* task = find_in(tasks_, number);
      if (task == nullptr || task->placement != tag) continue;
      if (is_refusal) {
        task->refused_by.push_back(to);
        task->last_refusal = {ErrorCode::kNodeUnreachable, Cause::kReset, holders_.address(to)};
      }
      requeue(number, *task);
    }
  }
}

}  // namespace plasmid
