// A job that has ended stays ended.
#include "unit/core_fixture.h"
#include "wire/job_messages.h"

namespace plasmid {
namespace {

using EndedJobs = CoreFixture;

TEST_F(EndedJobs, ALateReaderIsToldOfTheEndTogetherWithTheShare) {
  const wire::JobInfo job{JobId{7}};
  const wire::Route share{OwnerId{0x4202}, node(1), RefKind::kOfJob};
  hear(1, encoded(wire::Describe{share, job}));
  hear(1, encoded(wire::RecordJobs{0}, {{job, 1}}));
  pass(2 * kTicksPerTimeout);
  sent_to(2).clear();
  hear(2, encoded(wire::Grant{{share.owner, 1}}));
  const auto told = take<wire::RecordJobs>(sent_to(2));
  ASSERT_THAT(told, SizeIs(1));
  EXPECT_EQ(told[0].items.at(0).has_ended, 1);
  EXPECT_EQ(std::chrono::seconds(told[0].items.at(0).age_s), 2 * kTimeout);
}

}  // namespace
}  // namespace plasmid
