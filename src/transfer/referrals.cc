#include "transfer/referrals.h"

#include <algorithm>

namespace plasmid {
namespace {

// One in so many is served all the same and takes over, so that no relay is swamped in turn.
constexpr std::uint32_t kReadersForRelay = 32;
constexpr std::size_t kMostDemands = 65536;
constexpr std::uint64_t kLeastCost = 4 * kKiB;  // A packet is worth this much copying.

}  // namespace

std::optional<PeerId> Referrals::relay_for(PeerId reader, const Copy& copy) {
  if (!copy.was_sent) return std::nullopt;
  if (demands_.size() == kMostDemands && !demands_.contains(copy.id)) return std::nullopt;
  Demand& demand = demands_[copy.id];
  demand.last_request = context_.ticks;
  pressure_ += std::max(copy.size, kLeastCost);
  const PeerId relay = demand.relay;
  if (relay == kSelf || relay == reader || peers_.is_doubted(relay)) return std::nullopt;
  if (pressure_ < context_.settings.swamped_bytes) return std::nullopt;
  return ++demand.requests % kReadersForRelay == 0 ? std::nullopt : std::optional(relay);
}

void Referrals::on_delivered(PeerId reader, const Copy& copy) {
  if (idle()) return;
  if (Demand* demand = find_in(demands_, copy.id)) demand->relay = reader;
}

void Referrals::tick() {
  boost::unordered::erase_if(demands_, [this](const auto& entry) {
    return context_.ticks - entry.second.last_request > kAskAfter;
  });
  shrink_if_sparse(demands_);
  pressure_ = idle() ? 0 : pressure_ / 2;
}

}  // namespace plasmid
