#include "transfer/pull/referrals.h"

namespace plasmid {
namespace {

// One reader in this many is served here and becomes the new relay, so that no relay is swamped in
// turn. A reader that was only referred may not have the object yet.
constexpr std::uint32_t kReadersForRelay = 64;
constexpr std::size_t kMostDemands = 65536;
// A relay's readers should take it no longer than so many of this node's windows.
constexpr std::uint64_t kWindowsForRelay = 16;

}  // namespace

// A relay may still be waiting for the object. To try it costs the reader a round trip, which is
// less than the holder's queue would.
std::optional<PeerId> Referrals::relay_for(PeerId reader, const Copy& copy, std::uint64_t window) {
  if (copy.was_sent()) pressure_ += std::max(copy.size, kPacketCost);
  const bool is_small = copy.layout().is_small();
  const bool is_swamped = pressure_ >= std::min(context_.settings.swamped_bytes, 2 * window);
  Demand* demand = copy.was_sent() || (is_swamped && is_small) ? note_request(copy.id) : nullptr;
  if (demand == nullptr) return std::nullopt;
  if (!is_small) return demand->requests++ > 0 ? std::optional(kSelf) : std::nullopt;
  // A swarm costs each reader several connections, so it is only for what is most of the load.
  const bool is_most = 2 * ++demand->readers * copy.size >= pressure_;
  if (is_swamped && is_most && kReadersForRelay * copy.size > kWindowsForRelay * window)
    return kSelf;
  if (demand->relay == kSelf) demand->relay = reader;
  const PeerId relay = demand->relay;
  if (!is_swamped || relay == reader || detector_.is_suspect(relay)) return std::nullopt;
  return ++demand->requests % kReadersForRelay == 0 ? std::nullopt : std::optional(relay);
}

Referrals::Demand* Referrals::note_request(const ObjectId& id) {
  const std::uint64_t doubled = 2 * demands_.bucket_count() * sizeof(*demands_.begin());
  const bool has_room =
      demands_.contains(id) ||
      (demands_.size() < demands_.max_load() ? demands_.size() < kMostDemands
                                             : heap_.take(doubled, HeapBudget::Use::kOptional));
  if (!has_room) return nullptr;
  Demand& demand = demands_[id];
  demand.last_request = context_.ticks;
  return &demand;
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
  for (auto& [id, demand] : demands_) demand.readers /= 2;
  pressure_ = idle() ? 0 : pressure_ / 2;
}

}  // namespace plasmid
