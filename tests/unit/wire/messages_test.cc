// tests/tools/test_wire_layouts.py pins the layouts of messages.
#include "all_messages.h"
#include "unit/support.h"
#include "wire/frame.h"

namespace plasmid::wire {
namespace {

TEST(Messages, ThePartsOfAFrameHavePinnedSizes) {
  EXPECT_EQ(sizeof(FrameHeader), 24);
  EXPECT_EQ(sizeof(Piece), 24);
  EXPECT_EQ(sizeof(Prefix), 8);
  EXPECT_EQ(kLeadSize, 128);
}

TEST(Messages, TheLongestThatAnOwnerSendsOrIsSentFitInAFrame) {
  for (const Buffer& longest :
       {encoded(Report{}, Items<Report>(kMostItems)),
        encoded(Confirm{}, Items<Confirm>(2 * kMostItems)),
        encoded(Located{}, Items<Located>(kMostItems)),
        encoded(Lookup{}, Items<Lookup>(kMostItems)), encoded(Found{}, Items<Found>(kMostItems)),
        encoded(Replicated{}, Items<Replicated>(kMostItems)),
        encoded(Census{}, Items<Census>(kMostInCensus))}) {
    EXPECT_LE(longest.size(), kMostMessageBytesInFrame);
  }
}

}  // namespace
}  // namespace plasmid::wire
