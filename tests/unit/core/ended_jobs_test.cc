// A job that has ended stays ended, and the records of that stay small.
#include "jobs/jobs.h"
#include "unit/core_fixture.h"
#include "wire/job_messages.h"

namespace plasmid {
namespace {

class EndedJobs : public CoreFixture {
 protected:
  struct Run {
    wire::JobInfo job;
    wire::Describe share;
  };

  Run run_a_job() {
    hear_worker(encoded(wire::AskJobId{1}));
    const wire::JobInfo job{JobId{take<wire::Done>(replies()).at(0).items.at(0).value}};
    hear_worker(encoded(wire::MakeJob{1, job}));
    hear_worker(encoded(wire::AskShare{1, job.id, 0, 1}));
    const Share& share = *shares_.find(take<wire::ShareNumbers>(replies()).at(0).share);
    const Run run{job, {share.route(), job, share.opened_at}};
    hear_worker(encoded(wire::EndJob{1, job.id}));
    replies().clear();
    return run;
  }

  wire::Listing look_up(const wire::Route& share) {
    hear(9, encoded(wire::Lookup{share, 1}, {{1, 8}}));
    return take<wire::Listed>(sent_to(9)).at(0).items.at(0);
  }

  Shares& shares_ = transfer_.roster().shares();
};

TEST_F(EndedJobs, ALateReaderIsToldOfTheEnd) {
  const OwnerId share = run_a_job().share.share.owner;
  pass(2 * kTicksPerTimeout);
  hear(2, encoded(wire::Grant{{share, 1}}));
  EXPECT_EQ(take<wire::Ended>(sent_to(2)).at(0).share, share);
}

TEST_F(EndedJobs, APeersWordEndsAShareOnlyIfItCoversTheLatestOpening) {
  const wire::Route route{OwnerId{0x4201}, node(2), RefKind::kOfJob};
  const wire::JobInfo job{kStandingJob};
  hear(2, encoded(wire::Describe{route, job, {77, 5}}));
  hear(2, encoded(wire::Describe{route, job, {77, 9}}));
  hear(3, encoded(wire::Ended{0, {}, route.owner, 5}));
  EXPECT_FALSE(shares_.find(route.owner)->has_ended);
  hear(3, encoded(wire::Ended{0, {}, route.owner, 9}));
  EXPECT_TRUE(shares_.find(route.owner)->has_ended);
}

TEST_F(EndedJobs, AreNotRevivedAfterAnyTimeOrAnyNumberOfOthers) {
  const Run first = run_a_job();
  for (int i = 0; i < 2000; ++i) run_a_job();
  pass(5 * kOrphanTime / tick_length(kTimeout));
  ASSERT_EQ(shares_.find(first.share.share.owner), nullptr);
  hear(2, encoded(first.share));
  EXPECT_EQ(core_.tools().jobs->ledger().living(first.job.id), nullptr);
  hear(2, encoded(first.share));
  EXPECT_EQ(take<wire::Ended>(sent_to(2)).at(0).share, first.share.share.owner);
}

TEST_F(EndedJobs, LeaveFewSharesHoweverManyTheyAre) {
  const wire::Route first = run_a_job().share.share;
  for (int i = 0; i < 2000; ++i) run_a_job();
  EXPECT_LE(shares_.all().size(), 200);
  EXPECT_FALSE(look_up(first).is_complete);
  EXPECT_EQ(look_up(first).fate, wire::Fate::kFreed);
}

TEST_F(EndedJobs, LeaveFewStewardsHoweverManyOfTheirRefsAreRead) {
  std::vector<wire::Route> routes(1000);
  for (wire::Route& route : routes) route = run_a_job().share.share;
  for (const wire::Route& route : routes) look_up(route);
  EXPECT_LE(core_.workers().size(), 200);
}

TEST_F(EndedJobs, AreNotConfusedWithAnEarlierLifeOfAClusterOfOne) {
  const wire::Route share{OwnerId{0x4201}, node(0), RefKind::kOfJob};
  look_up(share);
  const wire::Listing listing = look_up(share);
  EXPECT_TRUE(listing.is_complete);
  EXPECT_EQ(listing.fate, wire::Fate::kLive);
}

}  // namespace
}  // namespace plasmid
