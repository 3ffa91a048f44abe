#include "unit/catalog/spine_fixture.h"

namespace plasmid::catalog {
namespace {

TEST_F(Spine, AnOverloadedCatalogHangsUpOnNobodyAndAnswersInTheEnd) {
  LoneNode& second = add_node();
  catalog_.machine().set_unsent(Machine::kLargestRound + 1);
  std::vector<Pending> calls;
  for (int i = 0; i < 10; ++i) {
    for (LoneNode* each : {&first_, &second}) calls.push_back(each->ask(Patience::kTimeout));
  }
  pass(2 * kTicksPerTimeout);
  EXPECT_EQ(catalog_.machine().counts().refusals, 0);
  catalog_.machine().set_unsent(0);
  pass(0);
  for (const LoneNode* each : {&first_, &second}) {
    EXPECT_EQ(each->connections, 1);
    ASSERT_THAT(each->errors, SizeIs(10));
    for (const Error& error : each->errors) EXPECT_EQ(error.code, ErrorCode::kInvalidArgument);
  }
}

TEST_F(Spine, ANodeThatReadsSlowlyHoldsUpOnlyItsOwnRequests) {
  LoneNode& second = add_node();
  catalog_.machine().set_unsent(*first_.session, 2 * kMiB);
  const Pending held = first_.ask(Patience::kForever, 2 * kMiB);
  const Pending other = second.ask(Patience::kForever);
  pass(1);
  EXPECT_THAT(first_.errors, IsEmpty());
  EXPECT_THAT(second.errors, SizeIs(1));
  EXPECT_TRUE(catalog_.machine().has_enough_of(*first_.session));
  catalog_.machine().set_unsent(*first_.session, 0);
  pass(0);
  EXPECT_THAT(first_.errors, SizeIs(1));
  EXPECT_FALSE(catalog_.machine().has_enough_of(*first_.session));
}

}  // namespace
}  // namespace plasmid::catalog
