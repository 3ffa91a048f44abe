// A job that has ended stays ended, and the records of that stay small.
#include "jobs/jobs.h"
#include "unit/core_fixture.h"
#include "wire/job_messages.h"

namespace plasmid {
namespace {

class EndedJobs : public CoreFixture {
 protected:
  Ends& ends() { return transfer_.roster().shares().ends(); }

  // Returns the job's share.
  OwnerId run_a_job() {
    hear_worker(encoded(wire::AskJobId{1}));
    const JobId id{take<wire::Done>(replies()).at(0).items.at(0).value};
    hear_worker(encoded(wire::MakeJob{1, {id}}));
    hear_worker(encoded(wire::AskShare{1, id, 0, 1}));
    const OwnerId share = take<wire::ShareNumbers>(replies()).at(0).share;
    hear_worker(encoded(wire::EndJob{1, id}));
    replies().clear();
    return share;
  }

  const wire::JobInfo job_{JobId{7}};
  const wire::Route share_{OwnerId{0x4202}, node(1), RefKind::kOfJob};
};

TEST_F(EndedJobs, ALateReaderIsToldOfTheEndTogetherWithTheShare) {
  hear(1, encoded(wire::Describe{share_, job_}));
  hear(1, encoded(wire::RecordJobs{0}, {{job_, 1}}));
  pass(2 * kTicksPerTimeout);
  sent_to(2).clear();
  hear(2, encoded(wire::Grant{{share_.owner, 1}}));
  Ends told;
  for (const auto& message : take<wire::RecordEnds>(sent_to(2))) {
    for (const wire::EndedRun& ended : message.items) told.add(ended, SIZE_MAX);
  }
  EXPECT_TRUE(told.contains(job_.id));
  EXPECT_TRUE(told.contains(share_.owner));
}

TEST_F(EndedJobs, AMemberWhoseAnswerWasDroppedIsAskedAgainInTime) {
  core_.set_roster({node(0), node(1)});
  hear_worker(encoded(wire::ListJobs{1}));
  ASSERT_THAT(take<wire::AskShares>(sent_to(1)), testing::SizeIs(1));
  pass(kTicksPerTimeout / 2);
  EXPECT_THAT(take<wire::AskShares>(sent_to(1)), testing::SizeIs(1));
}

TEST_F(EndedJobs, AreNotRevivedAfterAnyTime) {
  hear(1, encoded(wire::RecordJobs{0}, {{job_, 1}}));
  pass(5 * kOrphanTime / tick_length(kTimeout));
  hear(2, encoded(wire::RecordJobs{0}, {{job_}}));
  EXPECT_EQ(core_.tools().jobs->ledger().living(job_.id), nullptr);
  EXPECT_EQ(take<wire::RecordJobs>(sent_to(2)).at(0).items.at(0).has_ended, 1);
}

TEST_F(EndedJobs, OfOneNodeTakeAFewRunsHoweverManyTheyAre) {
  const wire::Route first{run_a_job(), node(0), RefKind::kOfJob};
  for (int i = 0; i < 2000; ++i) run_a_job();
  EXPECT_LE(ends().run_count(), 3);
  EXPECT_LE(transfer_.roster().shares().all().size(), 200);
  hear(9, encoded(wire::Lookup{first, 1}, {{1, 8}}));
  EXPECT_EQ(take<wire::Listed>(sent_to(9)).at(0).items.at(0).fate, wire::Fate::kFreed);
}

TEST_F(EndedJobs, OfTheLivesThatHaveBeenQuietForLongestGiveWayFirst) {
  const auto of_life = [](std::uint64_t life) { return life << 40U; };
  const wire::EndedRun oldest = ends().run_for(of_life(2));
  for (const std::uint64_t number : {of_life(1), of_life(2), of_life(1) + 1, of_life(3)})
    ends().add(ends().run_for(number), 2);
  EXPECT_TRUE(ends().contains(of_life(1)));
  EXPECT_FALSE(ends().contains(of_life(2)));
  EXPECT_THAT(ends().add(oldest, 2), IsEmpty());
}

TEST_F(EndedJobs, AndFreesThatKeepComingFromOthersHoldUpNoDrain) {
  core_.set_roster({node(0), node(1), node(2)});
  const wire::Route own{OwnerId{0x4302}, node(0), RefKind::kOfJob};
  for (std::uint64_t turn = 0; turn < 4; ++turn) {
    if (turn == 1) hear_worker(encoded(wire::Drain{1, wire::Drain::kStart}));
    pass(1);
    if (turn == 1) {
      EXPECT_FALSE(transfer_.roster().shares().are_records_handed_on());
    }
    for (const int member : {1, 2}) {
      for (const auto& told : take<wire::RecordJobs>(sent_to(member)))
        hear(member, encoded(wire::Recorded{told.tag}));
      for (const auto& told : take<wire::RecordFrees>(sent_to(member)))
        hear(member, encoded(wire::Recorded{told.tag, own.owner}));
    }
    hear(1, encoded(wire::RecordJobs{0}, {{{JobId{7 + turn}}, 1}}));
    hear(1, encoded(wire::RecordFrees{own, 1, 1}, {{turn, turn + 1, 1}}));
  }
  EXPECT_TRUE(transfer_.roster().shares().are_records_handed_on());
}

TEST_F(EndedJobs, ARunThatSpansLivesIsABreach) {
  EXPECT_FALSE(hear(1, encoded(wire::RecordEnds{}, {{{0, NumberSet::kWords, 1}, 1}})));
}

}  // namespace
}  // namespace plasmid
