#include "transfer/fetcher.h"

#include "transfer/large_download.h"

namespace plasmid {

std::unique_ptr<Fetch> Fetcher::make_download(const Ref& ref, const Pin& copy, Lane lane) {
  if (!copy->layout().is_small()) return std::make_unique<LargeDownload>(tools_, ref, copy, lane);
  return std::unique_ptr<Fetch>(new (small_downloads_) SmallDownload(tools_, ref, copy, lane));
}

std::unique_ptr<Fetch> Fetcher::make_scout(const Ref& ref) {
  return std::unique_ptr<Fetch>(new (scouts_) Scout(tools_, ref));
}

void Fetcher::fetch(const Ref& ref, const Pin& copy, const Address& holder, Lane lane,
                    FetchWaiter& waiter, Ticks since) {
  auto& fetch = fetches_[ref.id];
  const bool is_new = !fetch || fetch->has_ended() || fetch->as_download() == nullptr;
  if (is_new) {
    const auto earlier = std::exchange(fetch, make_download(ref, copy, lane));
    if (earlier && !earlier->has_ended()) fetch->take_over_from(*earlier);
  }
  fetch->add_waiter(waiter, since);
  if (lane == Lane::kPushes) {
    fetch->try_pusher(tools_.peers.id_of(holder));
  } else if (is_new) {
    fetch->try_holder(tools_.peers.id_of(holder));
  }
}

void Fetcher::scout(const Ref& ref, FetchWaiter& waiter, Ticks since) {
  auto& fetch = fetches_[ref.id];
  const bool is_new = !fetch || fetch->has_ended();
  if (is_new) fetch = make_scout(ref);
  fetch->add_waiter(waiter, since, Interest::kVerdict);
  if (is_new) fetch->try_holder(tools_.peers.id_of(ref.home));
}

// The copy's room is given back.
void Fetcher::turn_into_scout(Fetch& fetch) {
  const Ref ref = fetch.ref();
  auto scout = make_scout(ref);
  scout->take_over_from(fetch);
  scout->try_holder(tools_.peers.id_of(ref.home));
  fetches_.at(ref.id) = std::move(scout);
}

Download* Fetcher::find(const ObjectId& id) const {
  Fetch* fetch = find_fetch_or_scout(id);
  return fetch == nullptr ? nullptr : fetch->as_download();
}

Fetch* Fetcher::find_fetch_or_scout(const ObjectId& id) const {
  const auto found = fetches_.find(id);
  return found == fetches_.end() || found->second->has_ended() ? nullptr : found->second.get();
}

void Fetcher::on_piece(PeerId peer, const wire::Piece& piece, std::uint64_t checksum) {
  const Receiver::Landed landed = tools_.receiver.land(peer, piece);
  tools_.peers.on_piece(peer, landed.granted_at);
  if (landed.want == nullptr) return;
  auto& source = static_cast<Source&>(*landed.want);
  Download& download = *source.fetch.as_download();  // A scout grants nothing.
  if (piece.is_missing()) return download.on_missing(source, landed.block);
  // The sender took the age after it had the grant, so this errs on the old side.
  const Time vouched = piece.lease_age_ms == wire::Piece::kAncient
                           ? Time::min()
                           : landed.granted_at - std::chrono::milliseconds(piece.lease_age_ms);
  download.on_piece(source, landed.block, checksum, vouched);
}

void Fetcher::on_doubted(PeerId peer) {
  for_each_source(peer, [](Source& source) { source.fetch.on_doubted(source); });
}

void Fetcher::on_reset(PeerId peer) {
  for (Fetch& fetch : tools_.ticking) fetch.on_reset(peer);
  for_each_source(peer, [](Source& source) { source.fetch.on_unreachable(source); });
}

void Fetcher::tick() {
  for_each_member(tools_.ticking, [](Fetch& fetch) { fetch.tick(); });
}

void Fetcher::flush() {
  while (!tools_.finished.empty()) {
    Fetch& fetch = take_front(tools_.finished);
    if (!fetch.has_waiters()) {
      fetch.end({ErrorCode::kCancelled});
      fetches_.erase(ObjectId(fetch.id()));
    } else if (fetch.as_download() != nullptr && !fetch.has_takers()) {
      turn_into_scout(fetch);
    }
  }
  shrink_if_sparse(fetches_);
}

}  // namespace plasmid
