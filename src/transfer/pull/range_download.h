// Fills a room with some of a large object's blocks, from a holder or from this node's spill file.
// Each block is checked in its place. The room is no copy of the object: no peer reads from it, and
// the owner never hears of it. See journal/ranges.md.
#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "base/block_range.h"
#include "transfer/pull/sum_lists.h"
#include "transfer/transfer.h"

namespace plasmid {

class RangeDownload final : private Want {
 public:
  struct Tools {
    Context& context;
    Store& store;
    Transfer& transfer;
    SumLists& lists;
  };
  enum class FromDisk : std::uint8_t { kComplete, kWaiting, kFailed };

  // `wake` is called once it is complete, has had a setback, or can read more from the disk. It
  // must not destroy the download. REQUIRES: `ref` outlasts it, and is of a large object.
  RangeDownload(const Tools& tools, const Ref& ref, BlockRange blocks, std::function<void()> wake);
  ~RangeDownload() { cancel(); }  // First, so that nothing lands in a room that was given back.

  bool room_has_list() const { return room_has_list_; }
  std::uint64_t room_size() const { return blocks_.room(layout_, room_has_list_); }
  // Nothing moves before this call.
  void fill(Pin room);
  const Pin& room() const { return room_; }

  // Starts, or turns to another holder, or with kSelf to none. Blocks that have landed are kept.
  void take_from(PeerId holder);
  // Takes what the disk has read of this node's spilled copy, and asks for more.
  FromDisk take_from_disk();

  bool is_complete() const { return missing_ == 0; }
  std::optional<Download::Setback> take_setback() { return std::exchange(setback_, std::nullopt); }
  WaitReason wait_reason() const;

 private:
  std::optional<Range> choose() override;
  void on_granted(const Range& range) override;
  void on_piece(const Landed& piece) override;

  void want_the_missing();
  bool land(std::uint32_t block, std::uint64_t checksum);
  void take_sums(Bytes list);
  void give_up_holder(wire::Holds holds, Time asked);

  const Tools tools_;
  const Ref& ref_;
  const Layout layout_{ref_.size};
  const BlockRange blocks_;
  const std::function<void()> wake_;
  bool room_has_list_ = true;
  Pin room_;
  PeerId holder_ = kSelf;
  std::vector<std::uint64_t> sums_;  // Of `blocks_`, once the list has been checked.
  std::vector<bool> has_landed_;
  std::uint32_t missing_;
  std::vector<std::uint32_t> wanted_;  // Not yet asked for. The next is the last.
  std::optional<Download::Setback> setback_;

  struct DiskReads {
    SpillBuffers::Reader reader;
    std::deque<wire::Grant> asked{};
  };
  std::unique_ptr<DiskReads> disk_;
};

}  // namespace plasmid
