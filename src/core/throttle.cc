#include "core/throttle.h"

#include <algorithm>

#include "core/store_full.h"

namespace plasmid {

void Throttle::start() { worker_.tools().throttles.push_back(*this); }

void Throttle::flush() {
  const std::uint64_t backlog = worker_.backlog(wire::Push::kKind);
  const bool has_few = backlog < context_.settings.throttle_bytes;
  if (has_few && worker_.may_push_to(to_)) {
    unlink();
    return reply<wire::Done>({});
  }
  const Time stuck_since = std::max(asked_at_, transfer_.pushes().last_push_ended());
  if (context_.now - stuck_since < context_.settings.full_timeout) return;
  unlink();
  reject(has_few ? too_many_abandoned(worker_.tools(), to_)
                 : too_much_pending(worker_.tools(), backlog));
}

}  // namespace plasmid
