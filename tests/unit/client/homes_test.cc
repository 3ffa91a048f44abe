// Where a scatter's buffers go once their home has been passed over.
#include "client/put/homes.h"

#include "unit/support.h"

namespace plasmid {
namespace {

TEST(Homes, ACallThatBeginsAgainAlsoMovesWhatItsOnlyHomeHadStored) {
  const std::vector<Address> named(2, node(1));
  const std::vector<Bytes> buffers(2);
  const Error late{ErrorCode::kNodeUnreachable, "late"};
  Homes homes(named);
  const auto move = [&](const std::vector<Result<Ref>>& results) {
    return homes.move_passed_over(results, Sources::each_of(buffers), node(0), {});
  };
  homes.give_up_on(node(1), late, true, {});
  EXPECT_THAT(move({Ref{}, fail(late)}), testing::ElementsAre(1));
  homes.begin_again();
  EXPECT_THAT(move({fail(late), Ref{}}), testing::ElementsAre(0));
  EXPECT_THAT(homes.all(), testing::Each(node(0)));
}

TEST(Homes, OneThatHasHadTimeToRecoverIsTakenBackOnce) {
  const std::vector<Address> named{node(1), node(2), node(3)};
  const std::vector<Bytes> buffers(3);
  const Error late{ErrorCode::kNodeUnreachable, "late"};
  const Time later = Time{} + std::chrono::seconds(1);
  Homes homes(named);
  const auto move = [&](const std::vector<Result<Ref>>& results, Time now) {
    return homes.move_passed_over(results, Sources::each_of(buffers), node(0), now);
  };
  homes.give_up_on(node(1), late, true, {});
  homes.give_up_on(node(2), late, true, later);
  EXPECT_THAT(move({fail(late), fail(late), Ref{}}, later), testing::ElementsAre(0, 1));
  EXPECT_THAT(homes.all(), testing::ElementsAre(node(1), node(3), node(3)));
  EXPECT_FALSE(homes.objection(node(1), 1));
  homes.give_up_on(node(1), late, true, later);
  EXPECT_THAT(move({fail(late), Ref{}, Ref{}}, later + std::chrono::hours(1)),
              testing::ElementsAre(0));
  EXPECT_THAT(homes.all(), testing::Each(node(3)));
}

}  // namespace
}  // namespace plasmid
