#include "sim/checks/push_order.h"

#include <algorithm>

#include "sim/engine/describe.h"

namespace plasmid::sim {

void PushOrderCheck::on_asked(const Call& call) {
  for (const Call::Item& item : call.items) ++pushes_[{item.object.ref.id, item.reader}];
}

void PushOrderCheck::on_stored(const Call& call, const Call::Item& item) {
  const ObjectId& id = item.object.ref.id;
  const Presence& there = item.object.presences.at(item.reader);
  const auto stay = std::ranges::lower_bound(there.stays, call.start, {}, &Presence::Stay::end);
  if (stay == there.stays.end()) return;

  Latest& latest = latest_[{call.node, item.reader}];
  const bool may_be_early = stay->begin <= call.start || there.was_read ||
                            there.primary_until != Time{} || pushes_.at({id, item.reader}) > 1;
  // A copy may be evicted in the step that shows it, and then the stay found is someone else's.
  if ((may_be_early || there.offers > 1) && !run_.scenario.is_roomy()) return;
  if (stay->begin >= latest.shown) {
    latest = {call.order, stay->begin, id};
  } else if (!may_be_early && latest.call <= call.order) {
    run_.violate("5a push order", "{}: n{} showed {} before {}", call.name, item.reader,
                 short_name(id), short_name(latest.object));
  }
}

}  // namespace plasmid::sim
