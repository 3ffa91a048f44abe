#include "core/channel.h"

#include "base/bytes.h"
#include "ownership/holder/shares.h"
#include "store/warming.h"

namespace plasmid {

Channel::SocketRead::SocketRead(Channel& channel, MutableBytes scratch) {
  channel.read_ = this;
  if (KNOB(PEER) && !is_probe_link(channel.peer_) && !channel.reader_.awaits_payload())
    channel.core_.transfer().warm_for(channel.peer_);
  channel.reader_.next_places(places_, scratch);
}

// If an earlier read began a piece, its place here is only the tail. So pieces are matched to
// places by their last byte.
void Channel::SocketRead::mark_filled(std::size_t count) {
  count_ = count;
  auto landing = landings_.begin();
  for (const Bytes place : places_) {
    if (landing == landings_.end() || count < place.size()) return;
    count -= place.size();
    if (&place.back() != &landing->place.back()) continue;
    landing->checksum = checksum_of(landing->place);
    ++landing;
  }
}

bool Channel::report(SocketRead& read) {
  if (reader_.awaits_payload()) core_.transfer().receiver().on_payload(peer_);
  if (!is_probe_link(peer_)) core_.transfer().detector().on_read(peer_, read.count_);
  read_ = &read;
  return reader_.mark_filled(read.count_);
}

void Channel::preview(Bytes messages) {
  if (!KNOB(PRE)) return;
  boost::container::static_vector<ObjectId, kWarmedAtOnce> ids;
  bool are_granted = false;
  while (ids.size() < ids.capacity()) {
    const auto message = wire::take_message(messages);
    if (!message) break;
    if (const auto grant = message->as<wire::Grant>()) {
      ids.push_back(grant->object);
      are_granted = true;
    } else if (const auto offer = message->as<wire::Offer>()) {
      ids.push_back(offer->ref.id);
    }
  }
  const Store& store = core_.store();
  boost::container::static_vector<const Copy*, kWarmedAtOnce> copies;
  for (const ObjectId& id : ids) {
    if (const Share* share = core_.transfer().roster().shares().find(id.owner)) {
      __builtin_prefetch(share);
      __builtin_prefetch(&share->freed);
    }
    const Copy* copy = store.find(id);
    if (copy != nullptr) prefetch_all(*copy), copies.push_back(copy);
  }
  if (!are_granted || KNOB(PRE) == 1) return;
  for (const Copy* copy : copies) {
    const Bytes b = store.bytes(*copy);
    prefetch_bytes(b.first(std::min<std::size_t>(b.size(), KNOB(PRE))));
  }
}

MutableBytes Channel::granted_place(std::size_t index) {
  return core_.transfer().receiver().place_of(peer_, index).value_or(Extent{}).of(memory_);
}

MutableBytes Channel::place_of(std::size_t index) {
  const MutableBytes place = granted_place(index);
  if (KNOB(DST)) prefetch_bytes(place.first(std::min<std::size_t>(place.size(), KNOB(DST))));
  if (!place.empty()) read_->landings_.push_back({place});
  return place;
}

// Skips the landings of grants that were revoked while the socket was being read.
void Channel::on_landed(const wire::Piece& piece) {
  const Bytes place = piece.is_missing() ? Bytes() : granted_place(0);
  if (place.empty()) return core_.transfer().receiver().land(peer_, piece, checksum_of({}));
  const auto next = [&]() -> const SocketRead::Landing& {
    return read_->landings_.at(read_->landed_++);
  };
  const SocketRead::Landing* landing = &next();
  while (landing->place.data() != place.data()) landing = &next();
  core_.transfer().receiver().land(peer_, piece, landing->checksum);
}

}  // namespace plasmid
