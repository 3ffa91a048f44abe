// The rooms of the objects that tools open by path.
//
// Such an object is given room in the store like any other. Just before its bytes are written, a
// memory file of its own takes the place of that room's pages, at the same addresses. So all code
// that reads or writes the store by offset works unchanged, and the node's memory does not grow.
//
// When the room is given up, the store's own pages must be committed there again. This *refill*
// takes time and can fail, and the room stays taken until it is done.
#pragma once

#include <cstdint>
#include <optional>

#include "base/containers.h"
#include "store/allocator.h"

namespace plasmid {

// Does the system calls that Files asks for. It is a PageThread, or the simulator's stand-in.
class FileHost {
 public:
  virtual std::uint64_t most_files() const = 0;
  // Puts a file of `size` bytes at the start of `room`. False if the system refuses.
  virtual bool make(Extent room, std::uint64_t size) = 0;
  // Moves the object at `from` down to `to`, without copying its file. False if the system refuses.
  virtual bool move(std::uint64_t from, std::uint64_t to) = 0;
  // Ends the file at the start of `room`, if there is one, and commits the store's own pages there.
  // Store::on_refilled() follows.
  virtual void refill(Extent room) = 0;
  // The system has no pages to give for a refill. The host keeps trying.
  virtual bool is_stuck() const = 0;

 protected:
  ~FileHost() = default;
};

class Files {
 public:
  explicit Files(Allocator& allocator) : allocator_(allocator) {}

  // Without a host, these objects lie in the store's own pages.
  void set_host(FileHost& host);

  // Whole pages, and at least the store's capacity over the most files that there may be. So a node
  // runs out of room, which it can make or wait for, before it runs out of descriptors.
  std::uint64_t length_for(std::uint64_t size) const {
    return std::max(Layout(size).footprint(kPage), least_length_);
  }
  // A hole of this length takes it, wherever it starts.
  std::uint64_t footprint(std::uint64_t size) const { return length_for(size) + kPage - kGranule; }
  std::optional<Extent> allocate(std::uint64_t size);

  bool lacks_file(Extent room) const { return host_ != nullptr && !made_.contains(room.offset); }
  // Does nothing if the room has its file already. False if the system refuses.
  bool make(Extent room, std::uint64_t size);
  // Moves a file to the first page of the hole before it, if that is lower. The room that the file
  // leaves is then refilled.
  std::optional<Extent> slide_down(Extent room);

  // False if the room never had a file, and so can be released at once.
  bool begin_refill(Extent room) { return !made_.empty() && refill_if_made(room); }
  void on_refilled(Extent room);
  // What will soon be free.
  std::uint64_t refilling() const { return refilling_ > 0 && !host_->is_stuck() ? refilling_ : 0; }

  std::uint64_t count() const { return made_.size(); }
  std::uint64_t most() const { return allocator_.capacity() / length_for(0); }

 private:
  bool refill_if_made(Extent room);
  void refill(Extent room);

  Allocator& allocator_;
  FileHost* host_ = nullptr;
  std::uint64_t least_length_ = 0;
  Set<std::uint64_t> made_;  // Offsets.
  std::uint64_t refilling_ = 0;
};

}  // namespace plasmid
