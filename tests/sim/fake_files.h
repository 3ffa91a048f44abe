// A FileHost over plain memory. Making a file loses what was in its room, and so does each end of a
// refill, so bytes that are written too soon show up as wrong.
#pragma once

#include <algorithm>
#include <cstring>
#include <deque>
#include <map>

#include "base/check.h"
#include "store/store.h"

namespace plasmid::sim {

class FakeFiles final : public FileHost {
 public:
  FakeFiles(MutableBytes memory, std::uint64_t most) : memory_(memory), most_(most) {}

  std::uint64_t most_files() const override { return most_; }
  bool is_stuck() const override { return refuses; }

  bool make(Extent room, std::uint64_t size) override {
    if (refuses) return false;
    check(room.offset % kPage == 0 && size <= room.length, "a file starts on a page of its room");
    check(sizes_.emplace(room.offset, size).second, "a room has one file");
    check(sizes_.size() <= most_, "there are no more files than there may be");
    spoil(room);
    return true;
  }

  bool move(std::uint64_t from, std::uint64_t to) override {
    if (refuses) return false;
    auto file = sizes_.extract(from);
    check(!file.empty() && to % kPage == 0 && to < from, "a file moves down to a page");
    std::memmove(&memory_[to], &memory_[from], Layout(file.mapped()).stored_size());
    sizes_.emplace(to, file.mapped());
    return true;
  }

  void refill(Extent room) override {
    sizes_.erase(room.offset);
    spoil(room);
    refills_.push_back(room);
  }

  bool has_file_at(std::uint64_t offset) const { return sizes_.contains(offset); }
  bool is_refilling() const { return !refills_.empty(); }

  void finish_refill(Store& store) {
    spoil(refills_.front());
    store.on_refilled(refills_.front());
    refills_.pop_front();
  }

  bool refuses = false;  // As a system that is out of descriptors and of pages.

 private:
  void spoil(Extent room) {
    for (std::uint64_t page = room.offset; page < room.end(); page += kPage) {
      memory_[page] = std::byte{0xdb};
    }
  }

  MutableBytes memory_;
  std::uint64_t most_;
  std::map<std::uint64_t, std::uint64_t> sizes_;  // By offset.
  std::deque<Extent> refills_;
};

}  // namespace plasmid::sim
