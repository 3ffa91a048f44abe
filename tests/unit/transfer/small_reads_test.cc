// Small reads pass large transfers.
#include "unit/core_fixture.h"

namespace plasmid {
namespace {

using SmallReads = CoreFixture;

TEST_F(SmallReads, AnExpressGrantIsAnsweredWhileOthersWaitForTheWindow) {
  const Ref bulky = ref_of(1, 200 * kKiB);
  const Ref small = ref_of(2, kKiB);
  add_copy(bulky);
  add_copy(small);
  for (int i = 0; i < 20; ++i) hear(1, encoded(wire::Grant{bulky.id, 0, 200 * kKiB}));
  const std::size_t waiting = 20 - pieces_[peer(1)].size();
  ASSERT_GT(waiting, 0);
  hear(1, encoded(wire::Grant{small.id, 0, kKiB, 1}));
  EXPECT_EQ(pieces_[peer(1)].back().length, kKiB);
  EXPECT_EQ(pieces_[peer(1)].back().overtakes, waiting);
}

TEST_F(SmallReads, ALoneGetIsGrantedAndLandsAheadOfALargeGather) {
  Items<wire::Get> many;
  for (std::uint64_t number = 1; number <= 30; ++number) many.push_back(ref_of(number, 200 * kKiB));
  hear_worker(encoded(wire::Get{1}, many));
  const std::size_t ahead = take<wire::Grant>(sent_to(1)).size();
  ASSERT_LT(ahead, many.size());

  const Ref lone = ref_of(99, kKiB);
  hear_worker(encoded(wire::Get{2}, {lone}));
  EXPECT_NE(take<wire::Grant>(sent_to(1)).at(0).express, 0);
  wire::Piece piece{.length = kKiB, .lease_age_ms = 0, .overtakes = ahead + 1};
  EXPECT_FALSE(transfer_.receiver.match(peer(1), std::span(&piece, 1)));
  piece.overtakes = ahead;
  ASSERT_TRUE(transfer_.receiver.match(peer(1), std::span(&piece, 1)));
  transfer_.fetcher.on_piece(peer(1), piece, lone.checksum);
  EXPECT_EQ(take<wire::Got>(replies()).at(0).tag, 2);
}

}  // namespace
}  // namespace plasmid
