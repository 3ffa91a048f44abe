// A node's FileHost. An image is its room's bytes. A job takes a while, and both ends of a room's
// life spoil it, so an image that was let go too soon shows up as wrong bytes.
#pragma once

#include <deque>
#include <map>

#include "datasets/core/image.h"
#include "sim/cluster/memory.h"
#include "sim/cluster/world.h"

namespace plasmid::sim {

class Files final : public datasets::FileHost {
 public:
  Files(World& world, NodeId node, Memory memory)
      : world_(world), node_(node), memory_(std::move(memory)) {}

  void create(Extent room, const wire::Shape& shape, Done<std::string> done) override;
  void install(Extent room, bool with_checksums, Done<datasets::Contents> done) override;
  void check(Extent room, std::uint64_t checksum, Done<void> done) override;
  void mend(Extent room, Done<std::string> done) override;
  void remove(Extent room, Done<void> done) override;

  // Finishes the jobs whose time has come.
  void dispatch();
  Time deadline() const { return jobs_.empty() ? kNever : jobs_.front().first; }

  // Empty once the directory has been removed. No name is used twice.
  MutableBytes image_in(std::string_view directory) const;

 private:
  struct Room {
    std::string directory;
    MutableBytes image;
    DatasetRecord* installed = nullptr;
  };

  void queue(std::function<void()> finish);

  World& world_;
  NodeId node_;
  Memory memory_;
  std::map<std::uint64_t, Room> rooms_;  // By offset.
  std::uint64_t made_ = 0;
  std::deque<std::pair<Time, std::function<void()>>> jobs_;
};

}  // namespace plasmid::sim
