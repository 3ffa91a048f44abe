#include "transfer/sender.h"

namespace plasmid {
namespace {

bool can_serve(const Copy* copy, const wire::Grant& grant) {
  return copy != nullptr && copy->has(grant.block) &&
         copy->extent_of(grant.block).length == grant.length;
}

}  // namespace

bool Sender::on_grant(PeerId peer, const wire::Grant& grant) {
  Outlet& outlet = find_or_make(outlets_, peer, *this, peer);
  if (outlet.grants.size() == wire::kMostGrants) return false;
  outlet.grants.push_back(grant);
  turns_.join(outlet);
  return true;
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
  if (outlet->unacknowledged.empty()) outlet->exchange.reset();
  if (!outlet->grants.empty()) turns_.join(*outlet);
  return true;
}

void Sender::flush() {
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
  const bool stalled = is_stalled(outlet.unacknowledged, outlet.has_delivered);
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
  outlet.unacknowledged.emplace_back(Pin(store_, *copy), window_, grant.length).excerpt =
      std::move(bytes->hold);
  store_.note_progress(*copy);
  peers_.send_piece(outlet.peer, {grant.length, leases_.age_for_peer(*copy)}, *bytes->offset);
  sent_bytes_ += grant.length;
  return {Step::Kind::kMoved, grant.length};
}

}  // namespace plasmid
