#include "base/hatch.h"

#include "unit/support.h"

namespace plasmid {
namespace {

class Hatches : public testing::Test {
 protected:
  Buffer take() {
    const Bytes passed = reader_.close();
    return {passed.begin(), passed.end()};
  }

  alignas(std::uint64_t) std::array<std::byte, Hatch::kSize> shared_{};
  Hatch writer_{shared_, 2};
  Hatch reader_{shared_, 2};
  const Buffer bytes_ = Buffer(100, std::byte{7});
};

TEST_F(Hatches, PassOnceForEachOpening) {
  EXPECT_FALSE(writer_.pass(bytes_));
  reader_.open();
  EXPECT_FALSE(reader_.is_full());
  EXPECT_TRUE(writer_.pass(bytes_));
  reader_.open();
  EXPECT_FALSE(writer_.pass(bytes_));
  EXPECT_TRUE(reader_.is_full());
  EXPECT_EQ(take(), bytes_);
  EXPECT_EQ(take(), Buffer());
  EXPECT_FALSE(writer_.pass(bytes_));
}

TEST_F(Hatches, OvertakeNothingThatIsInTheSocket) {
  writer_.note_on_socket(8);
  reader_.open();
  EXPECT_FALSE(writer_.pass(bytes_));
  EXPECT_EQ(take(), Buffer());
  reader_.note_on_socket(8);
  reader_.open();
  EXPECT_TRUE(writer_.pass(bytes_));
}

TEST_F(Hatches, LeaveToTheSocketWhatDoesNotFit) {
  reader_.open();
  EXPECT_FALSE(writer_.pass(Buffer(Hatch::kSize)));
  EXPECT_FALSE(Hatch().pass(bytes_));
}

TEST_F(Hatches, GiveNothingBeyondTheirMemoryWhateverIsWrittenThere) {
  for (const std::uint64_t word : {Hatch::kSize - 8, Hatch::kSize - 7, SIZE_MAX}) {
    reader_.open();
    std::ranges::copy(bytes_of(word), shared_.begin());
    EXPECT_LE(reader_.close().size(), Hatch::kSize - sizeof word);
  }
}

}  // namespace
}  // namespace plasmid
