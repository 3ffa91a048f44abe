#include "transfer/forecasts.h"

namespace plasmid {

void Forecasts::add(PeerId to, std::span<const Need> needs) {
  for (const Need& need : needs) {
    if (orders_[to][need]++ == 0) send(to, need, false);
  }
}

void Forecasts::remove(PeerId to, std::span<const Need> needs) {
  for (const Need& need : needs) {
    auto& orders = orders_.at(to);
    if (--orders.at(need) > 0) continue;
    send(to, need, true);
    orders.erase(need);
    if (orders.empty()) orders_.erase(to);
  }
}

void Forecasts::on_reset(PeerId to) {
  const auto found = orders_.find(to);
  if (found == orders_.end()) return;
  for (const auto& [need, orders] : found->second) send(to, need, false);
}

void Forecasts::send(PeerId to, const Need& need, bool is_over) {
  peers_.send(
      to, wire::Expect{need.owner.value_or(OwnerId{}), need.node, need.owner.has_value(), is_over});
}

void Expected::on_expect(PeerId sender, const wire::Expect& expect) {
  const Need need{expect.node, expect.is_owner != 0 ? std::optional(expect.owner) : std::nullopt};
  auto& watches = find_or_make(senders_, sender, detector_, sender).watches;
  if (expect.is_over != 0) {
    watches.erase(need);
  } else if (watches.size() < kMostNeeds) {
    watches.try_emplace(need, detector_, Party{peers_.id_of(need.node), need.owner});
  }
  if (watches.empty()) senders_.erase(sender);
}

}  // namespace plasmid
