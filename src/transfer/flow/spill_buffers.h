// Serves spilled objects to peers without taking room in the store. Granted blocks are read from
// the spill file into a few slots that lie past the end of the store. There they are checked, and
// then sent like any other block. A whole get's reader checks the object's list against the ref
// itself. The reader of a slice cannot, so for a slice all of the list is read and checked here.
//
// A disk can give wrong bytes for right ones, so a copy is damaged only if a second read agrees.
//
// A grant that waits for the disk holds up the peer's later grants, and its credit. So while the
// disk has stalled, such grants are given back, and the peer asks again later.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "ownership/holder/leases.h"
#include "store/spill.h"
#include "store/store.h"
#include "transfer/flow/slice_sums.h"
#include "wire/peer_messages.h"

namespace plasmid {

class SpillBuffers {
  struct Batch;

 public:
  // Keeps a slot's bytes where they are.
  using Hold = std::shared_ptr<const Batch>;

  struct Block {
    std::optional<std::uint64_t> offset;  // Nothing if it cannot be read, or is damaged.
    Hold hold{};
    std::uint64_t sum = 0;  // What it hashed to when it was read.
  };

  // Reads ahead through one peer's grants.
  class Reader : public ListHook<Reader> {
   public:
    // kEvenIfInMemory is for checking the bytes on disk.
    enum class Reads : std::uint8_t { kUnlessInMemory, kEvenIfInMemory };

    Reader(SpillBuffers& spill_buffers, std::function<void()> wake,
           Reads reads = Reads::kUnlessInMemory)
        : spill_buffers_(spill_buffers), wake_(std::move(wake)), reads_(reads) {}

    // The block for the first of the grants. If it has not been read yet, this gives nothing, and
    // `wake` is called when it is worth asking again.
    // REQUIRES: that grant can be served, and its copy is one that this reads from the disk.
    std::optional<Block> find(std::span<const wire::Grant> grants);

    // The first grant has been answered, by whatever means.
    void advance();

   private:
    friend class SpillBuffers;

    SpillBuffers& spill_buffers_;
    std::function<void()> wake_;
    Reads reads_;
    std::shared_ptr<Batch> batch_;
    std::size_t next_ = 0;
    // Blocks to read singly, to find the bad one of a failed batch.
    std::size_t one_at_a_time_ = 0;
    std::vector<std::weak_ptr<Batch>> begun_;
  };

  // The memory that a node which spills needs beside its store.
  static std::uint64_t bytes_for(std::uint64_t store_bytes);

  // The slots are the last Settings::spill_buffer_bytes of `memory`.
  SpillBuffers(const Context& context, Bytes memory, Store& store, SpillFile& file, Leases& leases);

  Bytes bytes_at(Extent block) const { return block.of(memory_); }
  // REQUIRES: it was read for the grant of a slice.
  TiedBlock tied(const Block& block, std::uint64_t length) const {
    return {bytes_at({block.offset.value(), length}), block.sum};
  }

  void flush();
  bool is_flushed() const { return !changed_ || waiting_.empty(); }
  void tick();
  // Until the disk answers, or is taken to have failed.
  bool has_stalled() const { return is_in_same_stall() && !file_.is_stuck(); }

 private:
  struct Item {
    Pin copy;  // Only until it has been read.
    std::uint32_t block = 0;
    bool included = false;
    std::optional<std::uint64_t> offset{};  // Of the block.
    // Of its object's list. Without that, its own entry is just before the block.
    std::optional<std::uint64_t> list{};
    std::uint64_t sum = 0;
    std::uint8_t wrong_reads = 0;
  };

  // One slot, with an item for each of a run of grants.
  struct Batch {
    explicit Batch(SpillBuffers& of);
    Batch(const Batch&) = delete;
    Batch& operator=(const Batch&) = delete;
    ~Batch();

    SpillBuffers& spill_buffers;
    std::uint64_t slot;
    std::vector<Item> items;
    Disk::Spans spans;  // Until it has been read.
    bool is_read = false;
    bool has_failed = false;
  };

  std::shared_ptr<Batch> begin(std::span<const wire::Grant> grants, std::size_t most,
                               Reader::Reads reads);
  void read(std::shared_ptr<Batch> batch);
  void on_read(bool succeeded);
  bool check_blocks(Batch& batch) const;
  bool is_in_same_stall() const { return stalled_for_ && file_.busy_for() >= *stalled_for_; }

  const Context& context_;
  Bytes memory_;
  std::uint64_t slot_bytes_;
  Store& store_;
  SpillFile& file_;
  Leases& leases_;
  std::vector<std::uint64_t> free_slots_;
  List<Reader> waiting_;
  bool changed_ = false;
  std::deque<std::shared_ptr<Batch>> reading_;
  std::optional<Duration> stalled_for_;  // The disk's job at the last tick, if that was a stall.
  Duration patience_{};                  // Before the next stall, if the disk has lately been slow.
  Time slow_at_;
};

}  // namespace plasmid
