#include "transfer/sender.h"

namespace plasmid {
namespace {

// To a peer that began a moment after another, or stalled: about what a window holds.
constexpr std::int64_t kMostOwed = 2 * kMiB;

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
  express_.note_lone_read();
  // It leaves room for any block, so that express pieces cannot starve one.
  const bool fits = express_.is_under_ceiling(grant.length + (Budget::kSmallest / 2));
  if (!fits || !express_.has_room()) return false;
  Copy* copy = store_.find(grant.object);
  if (!can_serve(copy, grant) || !copy->is_in_memory()) return false;
  const auto overtakes = static_cast<std::uint32_t>(outlet.grants.size());
  if (refer(outlet.peer, grant, *copy)) {
    peers_.send_piece(outlet.peer, {.overtakes = overtakes}, 0);
  } else {
    send(outlet, *copy, {.length = grant.length, .overtakes = overtakes},
         copy->extent_of(grant.block).offset, express_);
  }
  return true;
}

bool Sender::refer(PeerId reader, const wire::Grant& grant, const Copy& copy) {
  const auto relay = grant.referable != 0 ? referrals_.relay_for(reader, copy) : std::nullopt;
  if (relay) peers_.send(reader, wire::Referral{grant.object, peers_.address(*relay)});
  return relay.has_value();
}

Sender::Sent& Sender::send(Outlet& outlet, Copy& copy, wire::Piece piece, std::uint64_t offset,
                           Window& window) {
  if (!outlet.exchange) outlet.exchange.emplace(peers_, outlet.peer);
  Sent& sent = outlet.unacknowledged.emplace_back(Pin(store_, copy), window, piece.length);
  store_.note_progress(copy);
  copy.was_sent = true;
  if (rests_.is_resting()) piece.tempo = wire::Tempo::kResting;
  if (window.pace().is_fast()) piece.tempo = wire::Tempo::kFast;
  piece.lease_age_ms = leases_.age_for_peer(copy);
  peers_.send_piece(outlet.peer, piece, offset);
  sent_bytes_ += piece.length;
  return sent;
}

bool Sender::on_ack(PeerId peer, const wire::Ack& ack) {
  Outlet* outlet = find_stable(outlets_, peer);
  if (outlet == nullptr || ack.pieces > outlet->unacknowledged.size()) return false;
  for (std::uint64_t i = 0; i < ack.pieces; ++i) {
    outlet->unacknowledged.front().charge.note_delivery(outlet->distance);
    peers_.on_proof(peer, outlet->unacknowledged.front().charge.since());
    referrals_.on_delivered(peer, *outlet->unacknowledged.front().copy);
    outlet->unacknowledged.pop_front();
    outlet->has_delivered = true;
  }
  if (outlet->unacknowledged.empty()) outlet->exchange.reset();
  if (!outlet->grants.empty()) turns_.join(*outlet);
  return true;
}

bool Sender::is_serving(PeerId peer, const ObjectId& id) const {
  const Outlet* outlet = find_stable(outlets_, peer);
  const auto is_of_it = [&](const Sent& sent) { return sent.copy->id == id; };
  return outlet != nullptr &&
         (std::ranges::any_of(outlet->unacknowledged, is_of_it) ||
          std::ranges::find(outlet->grants, id, &wire::Grant::object) != outlet->grants.end());
}

void Sender::flush() {
  window_.expire();
  express_.expire();
  turns_.run(window_, [this](Outlet& outlet) { return send_next(outlet); }, kMostOwed);
}

// Where the bytes for the first grant are. Nothing while they are being read from disk.
std::optional<SpillBuffers::Block> Sender::locate(Outlet& outlet, const Copy* copy) {
  const wire::Grant& grant = outlet.grants.front();
  if (!can_serve(copy, grant)) return SpillBuffers::Block{};
  if (!copy->is_in_memory()) return outlet.spilled.find(outlet.grants);
  return SpillBuffers::Block{copy->extent_of(grant.block).offset};
}

Step Sender::send_next(Outlet& outlet) {
  const auto& sent = outlet.unacknowledged;
  const bool stalled =
      !sent.empty() && is_stalled(sent.front().charge, sent.size(), outlet.has_delivered);
  if (stalled || outlet.grants.empty()) return {Step::Kind::kIdle};

  const wire::Grant grant = outlet.grants.front();
  Copy* copy = store_.find(grant.object);
  std::optional<SpillBuffers::Block> bytes = locate(outlet, copy);
  if (!bytes) return {Step::Kind::kIdle};
  if (!bytes->offset && copy != nullptr && copy->is_unreadable()) {
    peers_.send(outlet.peer, wire::Holding{grant.object, wire::Holds::kUnreadable, 0});
  }
  if (!bytes->offset || refer(outlet.peer, grant, *copy)) {
    outlet.pop_grant();
    peers_.send_piece(outlet.peer, wire::Piece{}, 0);
    return {Step::Kind::kMoved};
  }
  if (!window_.is_under_ceiling(grant.length)) return {Step::Kind::kAtCeiling};

  outlet.has_delivered = false;
  outlet.pop_grant();
  send(outlet, *copy, {grant.length}, *bytes->offset, window_).buffer = std::move(bytes->hold);
  return {Step::Kind::kMoved, grant.length};
}

}  // namespace plasmid
