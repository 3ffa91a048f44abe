// However many copies are retained, each has its turn, though few are listed.
#include "transfer/retained.h"

#include "unit/core_fixture.h"

namespace plasmid {
namespace {

class ManyRetained : public CoreFixture {
 protected:
  static constexpr std::uint64_t kObjects = (3 * Retained::kStep) + 1;

  ManyRetained() : CoreFixture(64 * kMiB) {
    for (std::uint64_t number = 0; number < kObjects; ++number) {
      add_copy(ref_of(number, 8), true);
      store_.demote({kOwner, number});
      retained_.add({kOwner, number});
    }
  }

  Retained retained_{store_};
};

TEST_F(ManyRetained, ThoseThatWereNotListedAreFound) {
  while (!retained_.empty()) {
    const Retained::Numbers numbers = retained_.take()[kOwner];
    EXPECT_LE(numbers.size(), Retained::kStep);
    for (const std::uint64_t number : numbers) store_.let_go({kOwner, number});
  }
  EXPECT_EQ(store_.cache_bytes(), store_.used());
}

TEST_F(ManyRetained, ThoseThatAreNeverConfirmedHoldUpNoOthers) {
  Set<std::uint64_t> asked;
  for (int round = 0; round < 16; ++round) {
    Retained::Numbers numbers = retained_.take()[kOwner];
    asked.insert(numbers.begin(), numbers.end());
    retained_.put_back(kOwner, std::move(numbers));
  }
  EXPECT_THAT(asked, SizeIs(kObjects));
  EXPECT_FALSE(retained_.empty());
}

}  // namespace
}  // namespace plasmid
