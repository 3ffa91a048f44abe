#include "transfer/pull/run.h"

#include "base/check.h"

namespace plasmid {

// The grant is revoked first, so that nothing lands in memory that has been given back.
void Parcel::withdraw() {
  if (run_ == nullptr) return;
  if (Granted* grant = run_->grant_of(*this)) run_->revoke(*grant);
  leave_swarm();
  run_->table_.tools_.store.drop(*copy_, ErrorCode::kCancelled);
  run_->remove(*this);
}

WaitReason Parcel::wait_reason() const {
  if (swarm() != nullptr) return swarm()->wait_reason();
  if (place_ < run_->next_) return {WaitReason::Kind::kLink, run_->peer()};
  return {WaitReason::Kind::kBudget};
}

Range Parcel::range_of(std::uint32_t /*block*/) const {
  return {copy_->id, 0, {copy_->own.extent.offset, copy_->size}, !is_offered(run_->lane())};
}

bool Parcel::land(Want& from, const Landed& piece) {
  Run::Table& table = run_->table_;
  if (piece.checksum != copy_->checksum) {
    Swarm::Member* download = table.split_(*this);
    return download != nullptr && download->land(from, piece);
  }
  table.tools_.note_sound(from, piece, *copy_, copy_->size);
  copy_->mark_whole();
  return true;
}

void Parcel::on_complete() {
  run_->remove(*this);
  on_arrived();
}

void Parcel::on_refused(const Want& by, wire::Holds holds, Time asked) {
  if (Swarm::Member* download = run_->table_.split_(*this)) download->on_refused(by, holds, asked);
}

void Parcel::on_released() { run_->table_.split_(*this); }

Run& Run::Table::make(Detector& detector, const Party& party, Lane lane) {
  Pool<Run>::Pointer made = pool_.make(*this, detector, party, lane);
  Run& run = *made;
  run.self_ = std::move(made);
  unindexed_.push_back(run);
  return run;
}

Parcel* Run::Table::find(const ObjectId& id) {
  const Copy* copy = parcels_ == 0 ? nullptr : tools_.store.find(id);
  if (copy == nullptr || copy->is_whole() || copy->is_blank() || !copy->layout().is_small()) {
    return nullptr;
  }
  while (!unindexed_.empty()) {
    for (Parcel* parcel : take_front(unindexed_).parcels()) index_.emplace(&parcel->copy(), parcel);
  }
  Parcel** found = find_in(index_, copy);
  return found == nullptr ? nullptr : *found;
}

void Run::Table::flush() {
  over_.clear();
  shrink_if_sparse(index_);
}

Run::Run(Table& table, Detector& detector, const Party& party, Lane lane)
    : Want(lane),
      holder(detector, party),
      first_tick(table.tools_.context.ticks),
      began(table.tools_.context.now),
      table_(table) {
  aim_at(party.node, table.tools_.peers.links());
}

void Run::add(Parcel& parcel, const Pin& copy) {
  check(parcel.run_ == nullptr && copy->is_blank(), "a copy is filled by one parcel");
  copy->begin_arrival();
  parcel.run_ = this;
  parcel.place_ = static_cast<std::uint32_t>(parcels_.size());
  parcel.copy_ = copy;
  parcels_.push_back(&parcel);
  bytes_ += copy->size;
  ++table_.parcels_;
  if (!ListHook<UnindexedRuns>::is_linked()) table_.index_.emplace(&*copy, &parcel);
}

void Run::remove(Parcel& parcel) {
  if (!ListHook<UnindexedRuns>::is_linked()) table_.index_.erase(&parcel.copy());
  --table_.parcels_;
  parcels_[parcel.place_] = nullptr;
  parcel.run_ = nullptr;
  parcel.copy_ = {};
  while (first_ < parcels_.size() && parcels_[first_] == nullptr) ++first_;
  if (first_ < parcels_.size()) return;
  cancel();
  ListHook<Run>::unlink();
  ListHook<StartingRuns>::unlink();
  ListHook<SubscribingRuns>::unlink();
  ListHook<SplittingRuns>::unlink();
  ListHook<UnindexedRuns>::unlink();
  table_.over_.push_back(std::move(self_));
}

// Parcels mostly leave in the order of their grants, so the search is short.
Granted* Run::grant_of(const Parcel& parcel) {
  if (parcel.swarm() != nullptr || parcel.place_ >= next_) return nullptr;
  return find_grant(parcel.place_);
}

void Run::hand_over(Parcel& parcel, Download& download) {
  const bool has_started = is_offered(lane()) || !ListHook<StartingRuns>::is_linked();
  if (has_started) download.take_over(peer(), parcel, grant_of(parcel));
  remove(parcel);
}

// A call's objects lie in its own order, so those of one holder are far apart.
void Run::prefetch(std::size_t place) const {
  if (place >= parcels_.size() || parcels_[place] == nullptr) return;
  prefetch_all(parcels_[place]->copy());
}

std::optional<Range> Run::choose() {
  for (; next_ < parcels_.size(); ++next_) {
    const Parcel* parcel = parcels_[next_];
    if (parcel == nullptr || parcel->swarm() != nullptr) continue;
    prefetch(next_ + kPrefetchAhead);
    Range range = parcel->range_of(0);
    range.unit = next_;
    return range;
  }
  return std::nullopt;
}

void Run::on_piece(const Landed& piece) {
  Parcel& parcel = *parcels_[piece.unit];  // Not null: leaving takes its grant away.
  prefetch(piece.unit + kPrefetchAhead);
  if (!piece.missing && piece.checksum == parcel.copy_->checksum && parcel.land(*this, piece)) {
    parcel.on_complete();
  } else if (Download* download = table_.split_(parcel)) {
    download->on_piece(piece);
  }
}

}  // namespace plasmid
