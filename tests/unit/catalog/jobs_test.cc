// The catalog's record of jobs, driven by hand. Nodes are known by their incarnations.
#include "catalog/jobs_part.h"
#include "catalog/streams.h"
#include "unit/test_catalog.h"

namespace plasmid::catalog {
namespace {

using JobFate = wire::JobState::Fate;

class CatalogJobs : public testing::Test {
 protected:
  static constexpr JobId kJob{7};
  static constexpr std::int64_t kUse = Duration(kTimeout).count();

  struct Node {
    std::optional<SessionId> session;
    Buffer inbox;
    Buffer replies;
    Buffer notices;
  };

  template <class Reply>
  std::vector<Kept<Reply>> ask(int life, const Buffer& request) {
    Node& caller = nodes_[life];
    Buffer sent;
    if (!caller.session) {
      caller.session = catalog_.open(caller.inbox);
      wire::append(sent, wire::CatalogHello{0, {}, static_cast<std::uint64_t>(life), node(life)});
    }
    append_data(sent, 1, request);
    catalog_.hear(*caller.session, sent, now_);
    run();
    return take<Reply>(caller.replies);
  }

  void run() {
    catalog_.run(now_);
    for (auto& [life, each] : nodes_) {
      for (const wire::CatalogPing& ping : take<wire::CatalogPing>(each.inbox))
        position_ = ping.position;
      for (const auto& data : take<wire::CatalogData>(each.inbox))
        extend(data.tag == 0 ? each.notices : each.replies, data.items);
    }
  }

  static Buffer making(JobId id, std::uint64_t sequence) {
    const wire::JobInfo job{.id = id, .quota = 9, .creator = OwnerId{5}, .label = {"cohort"}};
    return encoded(wire::RecordJob{job, sequence, kUse});
  }
  JobFate make(JobId id, std::uint64_t sequence) {
    return ask<wire::JobStates>(1, making(id, sequence)).at(0).items.at(0).fate;
  }
  wire::JobState watch(int life, const wire::JobQuestion& question) {
    return ask<wire::JobStates>(life, encoded(wire::WatchJobs{kUse}, {question})).at(0).items.at(0);
  }
  Kept<wire::Watchers> end(JobId id) {
    return ask<wire::Watchers>(1, encoded(wire::RecordEnds{}, {id})).at(0);
  }
  void restart() {
    nodes_.clear();
    catalog_.start(now_);
  }

  Time now_{std::chrono::hours(1)};
  TestCatalog catalog_{now_};
  std::map<int, Node> nodes_;
  wire::CatalogPosition position_;
};

TEST_F(CatalogJobs, OutlastARestartWithAllThatIsFixed) {
  make(kJob, 1);
  restart();
  const wire::JobState state = watch(2, {kJob});
  EXPECT_EQ(state.fate, JobFate::kLives);
  EXPECT_EQ(std::tuple(state.job.quota, state.job.creator, state.job.label_text()),
            std::tuple(9, OwnerId{5}, "cohort"));
}

TEST_F(CatalogJobs, AreNotRevivedByARepeatOfTheirMaking) {
  make(kJob, 1);
  EXPECT_EQ(make(kJob, 1), JobFate::kLives);
  end(kJob);
  restart();
  EXPECT_NE(make(kJob, 1), JobFate::kLives);
  EXPECT_NE(watch(2, {kJob}).fate, JobFate::kLives);
}

TEST_F(CatalogJobs, LeaveNoRowsWhenTheyEnd) {
  make(kJob, 1);
  end(kJob);
  const std::size_t rows = catalog_.disk.size();
  for (std::uint64_t sequence = 2; sequence < 500; ++sequence) {
    make(wire::job_of(sequence), sequence);
    end(wire::job_of(sequence));
  }
  EXPECT_EQ(catalog_.disk.size(), rows);
}

TEST_F(CatalogJobs, WithAnIdThatIsTakenAreRefused) {
  make(kJob, 1);
  for (const JobId id : {kJob, kStandingJob, wire::kDatasetJob})
    EXPECT_THAT(ask<wire::CatalogRefusal>(2, making(id, 1)), testing::SizeIs(1));
}

TEST_F(CatalogJobs, TellOnlyTheirWatchersOfTheirEnd) {
  make(kJob, 1);
  watch(2, {kJob});
  watch(3, {kStandingJob});
  const auto watchers = end(kJob);
  EXPECT_THAT(watchers.items, testing::ElementsAre(node(1), node(2)));
  EXPECT_FALSE(watchers.may_lack_some);
  EXPECT_THAT(take<wire::JobsEnded>(nodes_[2].notices).at(0).items, testing::ElementsAre(kJob));
  EXPECT_THAT(nodes_[3].notices, IsEmpty());
}

TEST_F(CatalogJobs, SayWhenAWatcherMayHaveBeenForgotten) {
  make(kJob, 1);
  make(JobId{8}, 2);
  watch(2, {kJob});
  catalog_.close(*nodes_[2].session);
  EXPECT_TRUE(end(kJob).may_lack_some);
  restart();
  EXPECT_TRUE(end(JobId{8}).may_lack_some);
}

TEST_F(CatalogJobs, ThatABackupLacksHaveNotEnded) {
  watch(1, {kStandingJob});
  const Rows backup = catalog_.disk;
  make(kJob, 1);
  const wire::JobQuestion question{kJob, position_};
  end(kJob);
  EXPECT_EQ(watch(2, question).fate, JobFate::kEnded);
  catalog_.disk = backup;
  restart();
  for (std::uint64_t sequence = 1; sequence < 9; ++sequence) make(wire::job_of(sequence), sequence);
  EXPECT_EQ(watch(2, question).fate, JobFate::kUnknown);
}

TEST_F(CatalogJobs, AreAlwaysInUseToAHolderOfTheReleaseBefore) {
  make(kJob, 1);
  for (int step = 0; step < 20; ++step) {
    now_ += kTimeout / 2;
    EXPECT_EQ(watch(2, {kJob}).unused_ns, 0);
  }
}

TEST_F(CatalogJobs, AnnouncementsShareMessagesAndAreCounted) {
  for (const int life : {8, 9}) watch(life, {kStandingJob});
  const Buffer frees = encoded(wire::AnnounceFrees{}, {{OwnerId{0x101}, {0, 1, 2}}});
  for (int life = 1; life < 6; ++life)
    EXPECT_EQ(ask<wire::SharesNoted>(life, frees).size(), life == 1 ? 1 : 0);
  now_ += tick_length(kTimeout);
  run();
  EXPECT_THAT(take<wire::SharesNoted>(nodes_[5].replies), testing::SizeIs(1));
  EXPECT_THAT(take<wire::AnnouncedFrees>(nodes_[9].notices), testing::SizeIs(2));
  restart();
  EXPECT_EQ(ask<wire::JobStates>(9, encoded(wire::WatchJobs{0}, {})).at(0).announcements, 2);
}

}  // namespace
}  // namespace plasmid::catalog
