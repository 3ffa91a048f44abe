#include "core/channel.h"

#include "base/bytes.h"

namespace plasmid {

Channel::SocketRead::SocketRead(Channel& channel, MutableBytes scratch) {
  channel.read_ = this;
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

MutableBytes Channel::granted_place(std::size_t index) {
  return core_.transfer().receiver().place_of(peer_, index).value_or(Extent{}).of(memory_);
}

MutableBytes Channel::place_of(std::size_t index) {
  const MutableBytes place = granted_place(index);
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
