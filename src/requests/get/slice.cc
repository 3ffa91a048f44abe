#include "requests/get/slice.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "requests/get/holder_choice.h"

namespace plasmid {

Slice::Slice(Call& call, WorkerTools& tools, std::span<ReadTarget> targets, Time since)
    : call_(call),
      tools_(tools),
      targets_(targets),
      since_(since),
      unsettled_(std::ranges::count_if(targets, [](const auto& each) { return !each.failure; })) {
  free_settled();
}

// Any parcel may yet need a fetch, and any fetch a search.
void Slice::free_settled() {
  for (const std::size_t index : settled_) reads_[index].reset();
  settled_.clear();
  if (under_way_ == 0) {
    parcels_ = std::vector<SliceParcel>();
    owners_.clear();
  }
  open_.emplace(tools_.pace.open_reads, unsettled_);
  promised_.emplace(tools_.heap.promised(), (unsettled_ * HeapBudget::kSearchBytes) +
                                                (under_way_ * HeapBudget::kFetchBytes));
}

Read& Slice::read_at(std::size_t index) {
  reads_.resize(size());
  std::unique_ptr<Read>& read = reads_[index];
  if (read) return *read;
  read = std::make_unique<Read>();
  read->ref = targets_[index].ref;
  read->since = since_;
  read->index = index;
  return *read;
}

// Here and below, the last object to settle ends the call, which may give its targets away.
void Slice::monitor() {
  for (std::size_t index = 0; index < size() && unsettled_ > 0; ++index) {
    if (!targets_[index].failure) read_at(index).monitor(*this);
  }
}

void Slice::poll_now() {
  for (const ReadTarget& target : targets_.first(unsettled_ > 0 ? size() : 0)) {
    if (!target.failure) tools_.transfer.fetcher().poll_now(target.ref.id);
  }
}

void Slice::begin() {
  has_begun_ = true;
  boost::container::small_vector<std::uint32_t, 16> absent;
  for (std::uint32_t index = 0; index < size() && unsettled_ > 0; ++index) {
    const ReadTarget& target = targets_[index];
    if (target.failure) continue;
    if (has_read(index) || !target.copy) {
      begin_read(index);
    } else {
      Fetcher::suits_a_run(target.ref, *target.copy) ? absent.push_back(index) : show(index);
    }
  }
  if (!absent.empty()) send_for({absent.data(), absent.size()});
  tools_.transfer.fetcher().start_together();
  if (under_way_ > 0) free_settled();
}

void Slice::begin_read(std::size_t index) {
  Read& read = read_at(index);
  read.copy = std::move(targets_[index].copy);
  read.begin(*this);
}

void Slice::show(std::size_t index) {
  ReadTarget& target = targets_[index];
  Read::shows_at_once(tools_, target) ? count_settled(target) : begin_read(index);
}

// False if one of them has failed already.
bool Slice::wait_for_owners(std::span<const std::uint32_t> indexes) {
  Set<std::pair<PeerId, OwnerId>> owners;
  const Ref* last = nullptr;
  for (const std::uint32_t index : indexes) {
    const Ref& ref = targets_[index].ref;
    if (ref.is_of_job()) continue;
    if (last == nullptr || ref.id.owner != last->id.owner || ref.owner_node != last->owner_node) {
      owners.emplace(tools_.transfer.peers().id_of(ref.owner_node), ref.id.owner);
    }
    last = &ref;
  }
  owners_.reserve(owners.size());
  return std::ranges::none_of(owners, [this](const auto& owner) {
    Detector& detector = tools_.transfer.detector();
    return bool(detector.wait(owners_.emplace_back(*this), {owner.first, owner.second}, since_));
  });
}

void Slice::send_for(std::span<const std::uint32_t> indexes) {
  if (!wait_for_owners(indexes)) {
    for (const std::uint32_t index : indexes) begin_read(index);
    return;
  }
  HolderChoice choice(tools_.transfer, tools_.hot_homes, indexes.size());
  for (const std::uint32_t index : indexes) choice.add(targets_[index].ref);
  choice.choose();
  parcels_ = std::vector<SliceParcel>(indexes.size());
  for (std::size_t i = 0; i < indexes.size(); ++i) {
    SliceParcel& parcel = parcels_[choice.take_place(i)];
    parcel.slice = this;
    parcel.index = indexes[i];
  }
  Fetcher& fetcher = tools_.transfer.fetcher();
  const Lane lane = lane_for_small();
  for (std::uint32_t next = 0; const HolderChoice::Holder& holder : choice.holders()) {
    for (; next < holder.end; ++next) {
      SliceParcel& parcel = parcels_[next];
      const ReadTarget& target = targets_[parcel.index];
      if (fetcher.add_to_run(parcel, target.ref, target.copy, holder.peer, lane)) {
        parcel.run()->is_of_many = size() > 1;
        ++under_way_;
      } else {
        begin_read(parcel.index);
      }
    }
  }
}

void Slice::SliceParcel::on_arrived() {
  --slice->under_way_;
  const std::span<const SliceParcel> behind(this, std::to_address(slice->parcels_.end()));
  if (behind.size() > kPrefetchAhead) prefetch_all(slice->targets_[behind[kPrefetchAhead].index]);
  slice->targets_[index].is_checked = true;
  slice->show(index);
}

void Slice::SliceParcel::on_split() {
  --slice->under_way_;
  slice->begin_read(index);
}

// The Reads that take their places find out whose owner has failed.
void Slice::split_parcels() {
  for (auto parcel = parcels_.begin(); under_way_ > 0; ++parcel) {
    if (parcel->run() != nullptr) tools_.transfer.fetcher().split_off(*parcel);
  }
}

void Slice::on_settled(Read& read) {
  ReadTarget& target = targets_[read.index];
  target.copy = std::move(read.copy);
  target.failure = read.failure;
  target.is_checked = read.is_checked;
  settled_.push_back(read.index);
  count_settled(target);
}

void Slice::count_settled(ReadTarget& target) {
  --unsettled_;
  call_.on_settled(target, unsettled_ == 0 || settled_.size() > size() / 16);
}

// Parcels are granted in order, so the first that is under way stands for all.
WaitReason Slice::wait_reason(std::size_t most) const {
  while (arrived_ < parcels_.size() && parcels_[arrived_].run() == nullptr) ++arrived_;
  WaitReason worst = arrived_ < parcels_.size() ? parcels_[arrived_].wait_reason() : WaitReason();
  for (auto read = reads_.begin(); read != reads_.end() && most > 0; ++read) {
    const WaitReason reason = *read ? (*read)->wait_reason() : WaitReason();
    worst.consider(reason);
    if (reason) --most;
  }
  return worst;
}

}  // namespace plasmid
