#include "unit/core_fixture.h"

namespace plasmid {
namespace {

using std::chrono::milliseconds;

class HotObject : public CoreFixture {
 protected:
  struct Reader {
    OwnerId id;
    Duration hold;
    Time asked_at = kNever;
    Time release_at = kNever;
    std::uint64_t offset = 0;
  };

  void say(const Reader& reader, const Buffer& message) {
    ASSERT_TRUE(core_.on_worker_message(reader.id, first_in(message)));
    core_.flush();
  }

  // For a millisecond. Each reader asks again as soon as it has released its view.
  void read_on() {
    for (Reader& reader : readers_) {
      if (now_ >= reader.release_at) {
        say(reader, encoded(wire::Release{}, Items<wire::Release>{reader.offset}));
        reader.asked_at = reader.release_at = kNever;
      }
      if (reader.asked_at == kNever) {
        say(reader, encoded(wire::Get{1}, {hot_}));
        reader.asked_at = now_;
      }
      for (const auto& got : take<wire::Got>(to_workers_[reader.id])) {
        longest_wait_ = std::max(longest_wait_, now_ - reader.asked_at);
        reader.offset = got.items.at(0).value;
        reader.release_at = now_ + reader.hold;
      }
    }
    answer_as_owner({});
    pass_time(milliseconds(1));
  }

  void put_while_read_for(std::initializer_list<Duration> holds) {
    {
      const auto before_it = store_.reserve(4 * kMiB);
      add_copy(hot_, true);
    }
    put_beside(holds);
  }

  void put_beside(std::initializer_list<Duration> holds) {
    for (const Duration hold : holds) readers_.push_back({core_.add_worker(), hold});
    read_on();
    hear_worker(encoded(wire::Allocate{2, 0}, Items<wire::Allocate>{6 * kMiB}));
    for (const Time end = now_ + 2 * kTimeout; replies().empty() && now_ < end;) read_on();
  }

  Buffer with_aliases_;
  Ref hot_ = ref_of(1, 8);
  std::vector<Reader> readers_;
  Duration longest_wait_{};
};

TEST_F(HotObject, NeitherKeepsAPutOutNorWaitsForItThoughItsViewsAlwaysOverlap) {
  with_aliases_.resize(2 * store_.capacity());
  store_.allow_paging({with_aliases_, store_.capacity()});
  put_while_read_for({milliseconds(101), milliseconds(137), milliseconds(173)});
  EXPECT_EQ(take<wire::Done>(replies()).size(), 1);
  EXPECT_EQ(longest_wait_, Duration());
}

// Node 2 keeps fetching a primary that lies in the middle of the store, with two pieces on their
// way.
class ServedObject : public CoreFixture {
 protected:
  ServedObject() {
    const auto before_it = store_.reserve(4 * kMiB);
    add_copy(served_, true);
  }

  void put_while_served(std::uint64_t bytes) {
    const Time end = now_ + 3 * kTimeout;
    while (replies().empty() && now_ < end) {
      for (; grants_ < 3; ++grants_) hear(2, encoded(wire::Grant{served_.id, 0, kBytes}));
      if (bytes > 0) hear_worker(encoded(wire::Allocate{2, 0}, {std::exchange(bytes, 0)}));
      answer_pings(2);
      answer_as_owner({});
      pass_time(milliseconds(5));
      auto& pieces = pieces_[peer(2)];
      if (pieces.empty()) continue;
      pieces.pop_back();
      --grants_;
      hear(2, encoded(wire::Ack{1}));
    }
  }

  static constexpr std::uint32_t kBytes = 8 * kKiB;
  const Ref served_ = ref_of(1, kBytes);
  int grants_ = 0;
};

TEST_F(ServedObject, IsMovedForAPutThoughItsPiecesAlwaysOverlap) {
  put_while_served(6 * kMiB);
  EXPECT_EQ(take<wire::Done>(replies()).size(), 1);
}

TEST_F(ServedObject, IsHeldBackOnlyBrieflyForAPutThatAViewKeepsFromItsRoom) {
  const Pin view = store_.pin(served_.id);
  put_while_served(6 * kMiB);
  EXPECT_EQ(take<wire::Rejected>(replies()).size(), 1);
  EXPECT_THAT(pieces_[peer(2)], testing::Not(IsEmpty())) << "the lull is over";
}

TEST_F(HotObject, OneThatAWorkerKeepsForGoodHardlyHoldsUpItsOtherReaders) {
  put_while_read_for({4 * kTimeout, milliseconds(3), milliseconds(5)});
  EXPECT_EQ(take<wire::Rejected>(replies()).size(), 1);
  EXPECT_LT(longest_wait_, milliseconds(60));
}

TEST_F(HotObject, ACachedOneIsEvictedForAPutThoughItsViewsAlwaysOverlap) {
  add_copy(hot_ = ref_of(1, 4 * kMiB));
  put_beside({milliseconds(101), milliseconds(137), milliseconds(173)});
  EXPECT_EQ(take<wire::Done>(replies()).size(), 1);
}

TEST_F(HotObject, ACachedOneThatAWorkerKeepsForGoodHardlyHoldsUpItsOtherReaders) {
  add_copy(hot_ = ref_of(1, 4 * kMiB));
  put_beside({4 * kTimeout, milliseconds(3), milliseconds(5)});
  EXPECT_EQ(take<wire::Rejected>(replies()).size(), 1);
  EXPECT_LT(longest_wait_, milliseconds(60));
}

}  // namespace
}  // namespace plasmid
