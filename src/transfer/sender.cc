#include "transfer/sender.h"

namespace plasmid {
namespace {

// Of the sending half of the budget. Up to this much may lie in front of everything else.
constexpr std::uint64_t kExpressShare = 8;

bool can_serve(const Copy* copy, const wire::Grant& grant) {
  return copy != nullptr && copy->has(grant.block) &&
         copy->extent_of(grant.block).length == grant.length;
}

}  // namespace

bool Sender::on_grant(PeerId peer, const wire::Grant& grant) {
  Outlet& outlet = find_or_make(outlets_, peer, *this, peer);
  if (outlet.grants.size() == wire::kMostGrants) return false;
  if (grant.express != 0 && send_express(outlet, grant)) return true;
  outlet.grants.push_back(grant);
  turns_.join(outlet);
  return true;
}

bool Sender::send_express(Outlet& outlet, const wire::Grant& grant) {
  const std::uint64_t limit = budget_.half() / kExpressShare;
  const std::uint64_t bytes = express_.bytes() + grant.length;
  // It leaves room for any block, so that express pieces cannot starve one.
  const bool fits = budget_.used(Direction::kSending) + grant.length + kMiB <= budget_.half();
  if (bytes > limit || !fits) return false;
  Copy* copy = store_.find(grant.object);
  if (!can_serve(copy, grant) || !copy->is_in_memory()) return false;

  const bool may_wait = bytes <= limit * 3 / 4 && !short_of_memory_;
  if (may_wait) enlist(unhurried_, outlet);
  if (outlet.express == outlet.unacknowledged.size()) ++outlet.express;
  const wire::Piece piece{.length = grant.length,
                          .overtakes = static_cast<std::uint32_t>(outlet.grants.size()),
                          .ack_may_wait = may_wait ? 1U : 0U};
  send(outlet, *copy, piece, copy->extent_of(grant.block).offset, express_).is_express = true;
  return true;
}

Sender::Sent& Sender::send(Outlet& outlet, Copy& copy, wire::Piece piece, std::uint64_t offset,
                           Window& window) {
  if (!outlet.wait) outlet.wait.emplace(peers_, outlet.peer);
  Sent& sent = outlet.unacknowledged.emplace_back(Pin(store_, copy), window, piece.length);
  store_.note_progress(copy);
  piece.lease_age_ms = leases_.age_for_peer(copy);
  peers_.send_piece(outlet.peer, piece, offset);
  sent_bytes_ += piece.length;
  return sent;
}

void Sender::hurry() {
  while (!unhurried_.empty()) peers_.ping(take_front(unhurried_).peer);
}

bool Sender::on_ack(PeerId peer, const wire::Ack& ack) {
  Outlet* outlet = find_stable(outlets_, peer);
  if (outlet == nullptr || ack.pieces > outlet->unacknowledged.size()) return false;
  for (std::uint64_t i = 0; i < ack.pieces; ++i) {
    outlet->unacknowledged.front().charge.note_delivery();
    peers_.on_proof(peer, outlet->unacknowledged.front().charge.since());
    outlet->unacknowledged.pop_front();
    outlet->has_delivered = true;
  }
  const auto& rest = outlet->unacknowledged;
  const auto first_in_turn = std::ranges::find(rest, false, &Sent::is_express);
  outlet->express = first_in_turn - rest.begin();
  if (first_in_turn == rest.end()) outlet->exchange.reset();
  if (rest.empty()) {
    outlet->wait.reset();
    outlet->ListHook<Outlet>::unlink();
  }
  if (!outlet->grants.empty()) turns_.join(*outlet);
  return true;
}

void Sender::flush(bool short_of_memory) {
  short_of_memory_ = short_of_memory;
  if (short_of_memory) hurry();
  window_.expire();
  turns_.run(window_, [this](Outlet& outlet) { return send_next(outlet); });
}

// Where the bytes for the first grant are. Nothing while they are being read from disk.
std::optional<Excerpts::Excerpt> Sender::locate(Outlet& outlet, const Copy* copy) {
  const wire::Grant& grant = outlet.grants.front();
  if (!can_serve(copy, grant)) return Excerpts::Excerpt{};
  if (!copy->is_in_memory()) return outlet.spilled.find(outlet.grants);
  return Excerpts::Excerpt{copy->extent_of(grant.block).offset};
}

Step Sender::send_next(Outlet& outlet) {
  const std::size_t in_flight = outlet.unacknowledged.size() - outlet.express;
  const bool stalled = in_flight > 0 && is_stalled(outlet.unacknowledged[outlet.express].charge,
                                                   in_flight, outlet.has_delivered);
  if (stalled || outlet.grants.empty()) return {Step::Kind::kIdle};

  const wire::Grant grant = outlet.grants.front();
  Copy* copy = store_.find(grant.object);
  std::optional<Excerpts::Excerpt> bytes = locate(outlet, copy);
  if (!bytes) return {Step::Kind::kIdle};
  if (!bytes->offset) {
    outlet.pop_grant();
    peers_.send_piece(outlet.peer, wire::Piece{}, 0);
    return {Step::Kind::kMoved};
  }
  if (!window_.is_under_ceiling(grant.length)) return {Step::Kind::kAtCeiling};

  outlet.has_delivered = false;
  outlet.pop_grant();
  if (!outlet.exchange) outlet.exchange.emplace(peers_, outlet.peer);
  send(outlet, *copy, {grant.length}, *bytes->offset, window_).excerpt = std::move(bytes->hold);
  return {Step::Kind::kMoved, grant.length};
}

}  // namespace plasmid
