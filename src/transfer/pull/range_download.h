// Fills a room with ranges of an object, from a holder or from this node's own copy. Ranges are
// cut at the ends of blocks into slices, and each slice is checked in its place. The room is no
// copy of the object: no peer reads from it, and the owner never hears of it. See
// journal/ranges.md.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/fifo.h"
#include "transfer/transfer.h"

namespace plasmid {

class RangeDownload final : private Want {
 public:
  struct Tools {
    Context& context;
    Store& store;
    Transfer& transfer;
  };
  enum class FromHere : std::uint8_t { kComplete, kWaiting, kFailed };

  // `wake` is called once it is complete, has had a setback, or can read more from the disk. It
  // must not destroy the download. REQUIRES: `ref` outlasts it, and the ranges lie within it.
  RangeDownload(const Tools& tools, const Ref& ref, std::span<const Extent> ranges, Lane lane,
                std::function<void()> wake);
  ~RangeDownload() { cancel(); }  // First, so that nothing lands in a room that was given back.

  std::uint64_t room_size() const { return room_size_; }
  // Nothing moves before this call.
  void fill(Pin room);
  const Pin& room() const { return room_; }

  // Starts, or turns to another holder, or with kSelf to none. Slices that have landed are kept.
  void take_from(PeerId holder);
  // Takes what the disk has read of this node's spilled copy, and asks for more.
  FromHere take_from_disk();
  // Takes one slice. False if the copy is damaged. REQUIRES: it has room, and is not complete.
  bool take_from_memory(const Copy& copy);

  bool is_complete() const { return missing_ == 0; }
  std::optional<Download::Setback> take_setback() { return std::exchange(setback_, std::nullopt); }
  WaitReason wait_reason() const;

 private:
  struct Slice {
    std::uint64_t place;  // In the room.
    std::uint32_t block;
    std::uint32_t offset;  // In the block.
    std::uint32_t length;
    bool has_landed = false;
  };

  std::optional<Range> choose() override;
  void on_granted(const Range& range) override;
  void on_piece(const Landed& piece) override;

  void want_the_missing();
  bool copy_slice(Slice& slice, const TiedBlock& block);
  void land(Slice& slice);
  void give_up_holder(wire::Holds holds, Time asked);

  const Tools tools_;
  const Ref& ref_;
  const Layout layout_{ref_.size};
  const std::uint64_t salt_;
  const std::function<void()> wake_;
  std::vector<Extent> ranges_;  // Until there is room, which bounds the number of slices.
  std::uint64_t room_size_ = 0;
  Pin room_;
  PeerId holder_ = kSelf;
  std::vector<Slice> slices_;
  std::size_t missing_ = 1;
  std::vector<std::uint32_t> wanted_;  // Not yet asked for. The next is the last.
  std::optional<Download::Setback> setback_;

  struct DiskReads {
    SpillBuffers::Reader reader;
    Fifo<wire::Grant, 1> asked{};
  };
  std::unique_ptr<DiskReads> disk_;
};

}  // namespace plasmid
