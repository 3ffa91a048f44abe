#include "transfer/pull/range_download.h"

namespace plasmid {
namespace {

constexpr std::size_t kBlocksAskedOfDisk = 16;

Lane lane_of_range(std::uint64_t bytes) {
  if (bytes <= kLargestLoneRead) return Lane::kLoneReads;
  return bytes <= Layout::kLargestSmallObject ? Lane::kSmallReads : Lane::kLargeReads;
}

}  // namespace

RangeDownload::RangeDownload(const Tools& tools, const Ref& ref, BlockRange blocks,
                             std::function<void()> wake)
    : Want(lane_of_range(blocks.bytes(Layout(ref.size)).length)),
      tools_(tools),
      ref_(ref),
      blocks_(blocks),
      wake_(std::move(wake)),
      has_landed_(blocks.count()),
      missing_(blocks.count()) {
  take_sums(tools_.lists.find(ref.checksum));
  room_has_list_ = sums_.empty();
  want_the_missing();
}

void RangeDownload::take_sums(Bytes list) {
  if (list.size() != layout_.extent(layout_.root()).length) return;
  sums_.resize(blocks_.count());
  copy_bytes(list.subspan(blocks_.first * kSumBytes, blocks_.count() * kSumBytes),
             std::as_writable_bytes(std::span(sums_)));
}

void RangeDownload::want_the_missing() {
  wanted_.clear();
  for (std::uint32_t block = blocks_.end; block-- > blocks_.first;) {
    if (!has_landed_[block - blocks_.first]) wanted_.push_back(block);
  }
  if (sums_.empty()) wanted_.push_back(layout_.root());
}

void RangeDownload::fill(Pin room) {
  room_ = std::move(room);
  take_from(std::exchange(holder_, kSelf));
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

// The blocks are granted along with the list, so a short read takes one round trip.
std::optional<Range> RangeDownload::choose() {
  if (wanted_.empty()) return std::nullopt;
  const Extent place = blocks_.place_of(layout_, wanted_.back());
  return Range{.object = ref_.id,
               .block = wanted_.back(),
               .place = {room_->storage().extent.offset + place.offset, place.length},
               .must_follow = sums_.empty()};
}

void RangeDownload::on_granted(const Range& /*range*/) { wanted_.pop_back(); }

// After a mismatch, the holder checks its copy before it sees the next grant.
void RangeDownload::on_piece(const Landed& piece) {
  if (piece.missing) return give_up_holder(*piece.missing, piece.granted_at);
  Transfer& transfer = tools_.transfer;
  const bool can_be_checked = piece.block == layout_.root() || !sums_.empty();
  if (can_be_checked && land(piece.block, piece.checksum)) {
    mismatches = 0;
    transfer.receiver().note_sound_piece(peer(), layout_.extent(piece.block).length);
    transfer.roster().shares().note_piece(ref_.id.owner, *room_, peer(), piece.vouched);
    if (is_complete()) wake_();
    return;
  }
  if (can_be_checked) {
    ++tools_.context.errors.bad_blocks;
    note_mismatch(piece.granted_at, tools_.context.now);
    transfer.peers().send(peer(), wire::Audit{ref_.id, piece.block});
    if (is_faulty()) return give_up_holder(wire::Holds::kDamaged, piece.granted_at);
  }
  wanted_.push_back(piece.block);
  transfer.receiver().queue(*this);
}

bool RangeDownload::land(std::uint32_t block, std::uint64_t checksum) {
  if (block == layout_.root()) {
    if (checksum != ref_.checksum) return false;
    const Bytes list = blocks_.place_of(layout_, block).of(tools_.store.bytes(*room_));
    take_sums(tools_.lists.add(checksum, list));
    return !sums_.empty();
  }
  if (checksum != sums_[block - blocks_.first]) return false;
  has_landed_[block - blocks_.first] = true;
  --missing_;
  tools_.store.note_progress(*room_);
  return true;
}

void RangeDownload::give_up_holder(wire::Holds holds, Time asked) {
  cancel();
  setback_ = Download::Setback::of(*this, holds, tools_.transfer.peers().address(peer()), asked);
  wake_();
}

RangeDownload::FromDisk RangeDownload::take_from_disk() {
  SpillBuffers& buffers = tools_.transfer.spill_buffers();
  if (!disk_) disk_.reset(new DiskReads{{buffers, wake_}});  // NOLINT(modernize-make-unique)
  auto& [reader, asked] = *disk_;
  while (!is_complete()) {
    const Copy* copy = tools_.store.find(ref_.id);
    if (copy == nullptr || copy->is_in_memory() || !copy->matches(ref_)) return FromDisk::kFailed;
    for (; !wanted_.empty() && asked.size() < kBlocksAskedOfDisk; wanted_.pop_back()) {
      asked.push_back({ref_.id, wanted_.back(), 0});
    }
    const std::optional<SpillBuffers::Block> read = reader.find(asked);
    if (!read) return FromDisk::kWaiting;
    if (!read->offset) return FromDisk::kFailed;
    const std::uint32_t block = asked.front().block;
    const MutableBytes place = blocks_.place_of(layout_, block).of(tools_.store.room_of(*room_));
    copy_bytes(buffers.bytes_at({*read->offset, place.size()}), place);
    if (!land(block, checksum_of(place))) return FromDisk::kFailed;
    reader.advance();
    asked.pop_front();
  }
  return FromDisk::kComplete;
}

WaitReason RangeDownload::wait_reason() const {
  using enum WaitReason::Kind;
  if (!room_) return {kRoom};
  if (disk_) return {kDisk};
  if (holder_ == kSelf) return {kHolder};
  return granted_count() > 0 ? WaitReason{kLink, holder_} : WaitReason{kBudget};
}

}  // namespace plasmid
