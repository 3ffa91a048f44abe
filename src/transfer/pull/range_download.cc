#include "transfer/pull/range_download.h"

#include "base/ranges.h"

namespace plasmid {
namespace {

constexpr std::size_t kSlicesAskedOfDisk = 64;

}  // namespace

RangeDownload::RangeDownload(const Tools& tools, const Ref& ref, std::span<const Extent> ranges,
                             Lane lane, std::function<void()> wake)
    : Want(lane),
      tools_(tools),
      ref_(ref),
      salt_(slice_salt(ref.size, ref.checksum)),
      wake_(std::move(wake)),
      ranges_(ranges.begin(), ranges.end()) {
  RangePacker packer;
  for (const Extent range : ranges) packer.place(range);
  room_size_ = packer.size();
}

void RangeDownload::fill(Pin room) {
  RangePacker packer;
  for (const Extent range : std::exchange(ranges_, {})) {
    const std::uint64_t place = packer.place(range);
    for (std::uint64_t at = range.offset; at < range.end(); at += slices_.back().length) {
      const std::uint64_t offset = at % layout_.block_size();
      const std::uint64_t length = std::min(layout_.block_size() - offset, range.end() - at);
      slices_.push_back({place + at - range.offset,
                         static_cast<std::uint32_t>(at / layout_.block_size()),
                         static_cast<std::uint32_t>(offset), static_cast<std::uint32_t>(length)});
    }
  }
  missing_ = slices_.size();
  want_the_missing();
  room_ = std::move(room);
  take_from(std::exchange(holder_, kSelf));
}

void RangeDownload::want_the_missing() {
  wanted_.clear();
  for (auto index = static_cast<std::uint32_t>(slices_.size()); index-- > 0;) {
    if (!slices_[index].has_landed) wanted_.push_back(index);
  }
}

void RangeDownload::take_from(PeerId holder) {
  const bool goes_on = std::exchange(holder_, holder) == holder;
  if (!room_ || (goes_on && (setback_ || is_queued() || granted_count() > 0))) return;
  setback_.reset();
  if (holder == kSelf) return cancel();
  aim_at(holder, tools_.transfer.peers().links());
  want_the_missing();
  tools_.transfer.receiver().queue(*this);
}

std::optional<Range> RangeDownload::choose() {
  if (wanted_.empty()) return std::nullopt;
  const Slice& slice = slices_[wanted_.back()];
  return Range{
      .object = ref_.id,
      .block = slice.block,
      .place = {room_->storage().extent.offset + slice.place, slice.length},
      .unit = wanted_.back(),
      .slice = {slice.offset, static_cast<std::uint32_t>(layout_.extent(slice.block).length)}};
}

void RangeDownload::on_granted(const Range& /*range*/) { wanted_.pop_back(); }

// After a mismatch, the holder checks its copy before it sees the next grant.
void RangeDownload::on_piece(const Landed& piece) {
  if (piece.missing) return give_up_holder(*piece.missing, piece.granted_at);
  Transfer& transfer = tools_.transfer;
  if ((piece.checksum ^ salt_) == piece.slice_sum) {
    mismatches = 0;
    land(slices_[piece.unit]);
    transfer.receiver().note_sound_piece(peer(), slices_[piece.unit].length);
    transfer.roster().shares().note_piece(ref_.id.owner, *room_, peer(), piece.vouched);
    if (is_complete()) wake_();
    return;
  }
  ++tools_.context.errors.bad_blocks;
  note_mismatch(piece.granted_at, tools_.context.now);
  transfer.peers().send(peer(), wire::Audit{ref_.id, piece.block});
  if (is_faulty()) return give_up_holder(wire::Holds::kDamaged, piece.granted_at);
  wanted_.push_back(piece.unit);
  transfer.receiver().queue(*this);
}

void RangeDownload::land(Slice& slice) {
  slice.has_landed = true;
  --missing_;
  tools_.store.note_progress(*room_);
}

void RangeDownload::give_up_holder(wire::Holds holds, Time asked) {
  cancel();
  setback_ = Download::Setback::of(*this, holds, tools_.transfer.peers().address(peer()), asked);
  wake_();
}

// Hashes the slice in its place, as one that comes from a peer is.
bool RangeDownload::copy_slice(Slice& slice, const TiedBlock& block) {
  const Extent part{slice.offset, slice.length};
  const MutableBytes place = tools_.store.room_of(*room_).subspan(slice.place, slice.length);
  copy_bytes(part.of(block.bytes), place);
  if (tools_.transfer.sender().slice_sums().sum_of(block, part) != checksum_of(place)) return false;
  land(slice);
  return true;
}

RangeDownload::FromHere RangeDownload::take_from_disk() {
  SpillBuffers& buffers = tools_.transfer.spill_buffers();
  if (!disk_) disk_.reset(new DiskReads{{buffers, wake_}});  // NOLINT(modernize-make-unique)
  auto& [reader, asked] = *disk_;
  while (!is_complete()) {
    const Copy* copy = tools_.store.find(ref_.id);
    if (copy == nullptr || copy->is_in_memory() || !copy->matches(ref_)) return FromHere::kFailed;
    for (; !wanted_.empty() && asked.size() < kSlicesAskedOfDisk; wanted_.pop_back()) {
      const Range next = choose().value();
      asked.push_back({.object = ref_.id,
                       .block = next.block,
                       .length = 0,
                       .unit = next.unit,
                       .slice = next.slice});
    }
    const std::optional<SpillBuffers::Block> read = reader.find(asked);
    if (!read) return FromHere::kWaiting;
    const wire::Grant& first = asked.front();
    if (!read->offset ||
        !copy_slice(slices_[first.unit], buffers.tied(*read, first.slice.block_length))) {
      return FromHere::kFailed;
    }
    reader.advance();
    asked.pop_front();
  }
  return FromHere::kComplete;
}

bool RangeDownload::take_from_memory(const Copy& copy) {
  if (std::exchange(disk_, nullptr)) want_the_missing();
  Slice& slice = slices_[wanted_.back()];
  wanted_.pop_back();
  const std::optional<TiedBlock> block =
      tools_.transfer.sender().slice_sums().tie(copy, slice.block);
  return block && copy_slice(slice, *block);
}

WaitReason RangeDownload::wait_reason() const {
  using enum WaitReason::Kind;
  if (!room_) return {kRoom};
  if (disk_) return {kDisk};
  if (holder_ == kSelf) return {kHolder};
  return granted_count() > 0 ? WaitReason{kLink, holder_} : WaitReason{kBudget};
}

}  // namespace plasmid
