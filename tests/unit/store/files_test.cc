#include "sim/fake_files.h"
#include "store/spill.h"
#include "unit/support.h"

namespace plasmid {
namespace {

// It has room for three files.
class StoreOfFiles : public testing::Test, public Disk {
 protected:
  StoreOfFiles() { store_.files().set_host(host_); }

  static Ref ref_of(std::uint64_t number) {
    return {.id = {kOwner, number}, .size = 10, .kind = Ref::Kind::kFile};
  }

  Pin add(std::uint64_t number) {
    Pin copy = store_.pin_or_add(ref_of(number));
    if (copy && store_.prepare(*copy)) copy->mark_visible();
    return copy;
  }

  Copy& add_spilled(std::uint64_t number) {
    const Pin copy = add(number);
    store_.make_primary(copy);
    copy->own.spilled_at = 0;
    return *copy;
  }

  void write(Spans /*spans*/) override {}
  void read(Spans /*spans*/) override {}
  void erase(std::vector<Extent> /*ranges*/) override {}

  Buffer memory_ = Buffer(3 * kPage);
  sim::FakeFiles host_{memory_, 3};
  Store store_{memory_};
};

TEST_F(StoreOfFiles, EvictsNoMoreWhileItWaitsForRoomToBeRefilled) {
  for (const int number : {1, 2, 3}) add(number);
  EXPECT_FALSE(add(4));
  EXPECT_FALSE(add(4));
  EXPECT_THAT(store_.take_evicted(), ElementsAre(ObjectId{kOwner, 1}));
  host_.finish_refill(store_);
  EXPECT_TRUE(add(4));
}

TEST_F(StoreOfFiles, ADamagedFileThatFallsBackOnDiskIsStillAFile) {
  store_.fall_back_on_disk(add_spilled(1));
  EXPECT_TRUE(store_.find({kOwner, 1})->matches(ref_of(1)));
}

TEST_F(StoreOfFiles, AnUnreadableFileIsTriedAgainInAFile) {
  Copy& copy = add_spilled(1);
  store_.unload(*store_.pin(copy.id));
  copy.set_unreadable(true);
  const Time now;
  SpillFile file(this, kMiB, std::chrono::seconds(1), now);
  Restorer restorer(store_, file);
  restorer.try_again(copy.id);
  EXPECT_TRUE(copy.own.has_room() && host_.has_file_at(copy.own.extent.offset));
}

}  // namespace
}  // namespace plasmid
