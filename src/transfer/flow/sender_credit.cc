// The part of the Sender that spends standing credit. See Credits.
#include "transfer/flow/sender.h"

namespace plasmid {
namespace {

// A lease that is older than this when it lands would soon have every reader ask the owner.
constexpr Ticks kCreditIsRecentFor = 6;

}  // namespace

void Sender::on_credit(PeerId peer, const wire::Credit& credit) {
  Outlet& outlet = find_or_make(outlets_, peer, *this, peer);
  outlet.standing_credit += credit.bytes;
  outlet.credited_at = context_.now;
  outlet.unsent_echo = credit.sent;
  if (credit.is_recall != 0)
    peers_.send(peer, wire::Credited{credit.sent, std::exchange(outlet.standing_credit, 0)});
}

std::uint32_t Sender::plan_offers(PeerId peer, std::uint64_t credit, bool have_leases) const {
  if (peer == kSelf || !copied_.trusts(peer)) return wire::Offer::kHeld;
  const Outlet* outlet = find_stable(outlets_, peer);
  if (outlet == nullptr || outlet->standing_credit < credit) return wire::Offer::kLacksCredit;
  const bool is_stale = context_.now - outlet->credited_at > context_.length_of(kCreditIsRecentFor);
  return have_leases && is_stale ? wire::Offer::kHeld : wire::Offer::kWithBytes;
}

void Sender::offer_with_bytes(PeerId peer, const wire::Offer& offer) {
  Outlet& outlet = *outlets_.at(peer);
  outlet.standing_credit -= static_cast<std::uint32_t>(wire::credit_for(offer.ref.size));
  if (const auto echo = std::exchange(outlet.unsent_echo, {})) {
    const std::int64_t held = (context_.now - outlet.credited_at) / std::chrono::microseconds(1);
    const auto held_us = static_cast<std::uint32_t>(std::min<std::int64_t>(held, UINT32_MAX));
    peers_.send_with_next(peer, wire::Credited{*echo, 0, held_us});
  }
  peers_.send_with_next(peer, offer);
  const auto length = static_cast<std::uint32_t>(offer.ref.size);
  outlet.grants.push_back({.object = offer.ref.id, .block = 0, .length = length, .unit = kUnasked});
  ++outlet.unasked_grants;
  turns_.join(outlet);
}

}  // namespace plasmid
