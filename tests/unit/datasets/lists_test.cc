// Shares in the catalog, and their lists. A dataset stands for any object of a job.
#include "catalog/shares_part.h"
#include "jobs/jobs.h"
#include "unit/datasets/cluster.h"

namespace plasmid::datasets {
namespace {

// Node 0 is the founder, and has an open share with one published object.
class OpenShare : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.pass(kTimeout);
    ASSERT_EQ(put(), kSuccess);
  }

  std::optional<ErrorCode> put() { return cluster_.put(0, key_of(2, puts_++), kKiB); }
  Key last_key() const { return key_of(2, puts_ - 1); }
  int holder_of(const Key& key) {
    int holder = 1;
    while (!cluster_[holder].has_primary(key)) ++holder;
    return holder;
  }
  // Neither the founder nor a holder of the last put.
  int bystander() { return holder_of(last_key()) == 1 ? 2 : 1; }
  std::optional<ErrorCode> list(int number) {
    return cluster_.finish(number, cluster_[number].list(), kTimeout);
  }
  void put_unpublished() {
    cluster_[0].is_cut_from_catalog = true;
    ASSERT_EQ(put(), kSuccess);
  }
  void cut_off(std::set<int> side) {
    cluster_.is_stalled = [=](int from, int to) {
      return side.contains(from) != side.contains(to);
    };
    for (int number = 0; number < cluster_.size(); ++number)
      cluster_[number].is_cut_from_catalog = side.contains(number);
  }
  void accept(int number) {
    for (const Ref& lost : cluster_[number].lost)
      cluster_[number].say(wire::Free{wire::route_of(lost), ++tag_},
                           Items<wire::Free>{lost.id.number});
    ASSERT_EQ(cluster_.finish(number, tag_), kSuccess);
  }
  std::uint64_t publications() {
    return cluster_.catalog().machine().counts().requests.at(wire::Publish::kKind);
  }

  Cluster cluster_{5, {.store_bytes = 16 * kMiB}};
  std::uint32_t puts_ = 0;
  wire::Tag tag_ = 10'000;
};

TEST_F(OpenShare, TakesPutsWithoutTheCatalogForAnyLengthOfTime) {
  cluster_.kill_catalog();
  for (int i = 0; i < 3; ++i) {
    cluster_.pass(2 * kTimeout);
    ASSERT_EQ(put(), kSuccess);
  }
  EXPECT_EQ(cluster_.finish(1, cluster_[1].load(key_of(2, 99), kKiB), kTimeout),
            ErrorCode::kNodeUnreachable);
  EXPECT_EQ(list(1), ErrorCode::kNodeUnreachable);
  cluster_.catalog().start(cluster_.now());
  EXPECT_EQ(list(1), kSuccess);
  EXPECT_THAT(cluster_[1].listed, SizeIs(puts_));
}

TEST_F(OpenShare, AListsLaterPartGivesASilentCatalogNoNewTimeout) {
  cut_off({1});
  const wire::Tag first = cluster_[1].list();
  EXPECT_EQ(cluster_.finish(1, first, kTimeout * 3 / 4), std::nullopt);
  cluster_[1].say(wire::ListRefs{.tag = ++tag_, .job = wire::kDatasetJob, .has_gap = 1});
  EXPECT_EQ(cluster_.finish(1, tag_, kTimeout / 4), ErrorCode::kNodeUnreachable);
}

TEST_F(OpenShare, CostsTheCatalogNoRequestForEachPut) {
  const std::uint64_t before = publications();
  const Time start = cluster_.now();
  for (int i = 0; i < 200; ++i) ASSERT_EQ(put(), kSuccess);
  const std::uint64_t ticks = (cluster_.now() - start) / Cluster::kBeat;
  cluster_.pass(3 * kTimeout);
  EXPECT_LT(publications() - before, std::min<std::uint64_t>(ticks + 12, 100));
  const std::uint64_t at_rest = publications();
  cluster_.pass(10 * kTimeout);
  EXPECT_EQ(publications(), at_rest);
}

TEST_F(OpenShare, IsClosedWhenIdleSoThatAnyMachinesMayVanish) {
  cluster_.pass(kTimeout + Cluster::kBeat);
  const int holder = holder_of(last_key());
  for (int number = 0; number < cluster_.size(); ++number)
    cluster_[number].is_paused = number != holder;
  cluster_.pass(2 * kTimeout);
  EXPECT_EQ(list(holder), kSuccess);
  EXPECT_THAT(cluster_[holder].listed, SizeIs(1));
}

TEST_F(OpenShare, IsForgottenOnceItIsClosedAndFreedAndALaterPutBeginsAnother) {
  ASSERT_EQ(cluster_.finish(1, cluster_[1].free(last_key())), kSuccess);
  cluster_.pass(2 * kTimeout);
  EXPECT_EQ(cluster_.catalog().machine().shares().share_count(), 0);
  ASSERT_EQ(put(), kSuccess);
  cluster_.pass(2 * kTimeout);
  EXPECT_EQ(list(1), kSuccess);
  EXPECT_THAT(cluster_[1].listed, SizeIs(1));
  EXPECT_EQ(cluster_.primaries(last_key()), 2);
}

TEST_F(OpenShare, ClosesThoughManyCallsGiveUpTheirNumbers) {
  std::vector<wire::Tag> given_up;
  for (std::uint64_t i = 0; i < 100; ++i) {
    cluster_[0].say(
        wire::AskShare{given_up.emplace_back(++tag_), wire::kDatasetJob, 2, 1 + (7 * i)});
    ASSERT_EQ(put(), kSuccess);
  }
  for (const wire::Tag tag : given_up) cluster_[0].say(wire::Cancel{tag});
  cluster_.pass(2 * kTimeout);
  for (std::uint32_t number = 0; number < puts_; ++number)
    ASSERT_EQ(cluster_.finish(1, cluster_[1].free(key_of(2, number))), kSuccess);
  EXPECT_EQ(cluster_.catalog().machine().shares().share_count(), 0);
}

TEST_F(OpenShare, IsWholeSoonAfterItsFounderHasVanishedWithUnpublishedPuts) {
  put_unpublished();
  cluster_[0].is_paused = true;
  cluster_.pass(3 * kTimeout / 2);
  EXPECT_EQ(list(bystander()), kSuccess);
  EXPECT_THAT(cluster_[bystander()].listed, SizeIs(2));
}

TEST_F(OpenShare, HasNoDoubtForMembersThatWentBeforeItsFounder) {
  for (const int number : {4, 3}) {
    cluster_[number].is_paused = true;
    for (int i = 0; i < 3; ++i, cluster_.pass(kTimeout / 2)) ASSERT_EQ(put(), kSuccess);
  }
  put_unpublished();
  cluster_[0].is_paused = true;
  cluster_.pass(2 * kTimeout);
  EXPECT_EQ(list(1), kSuccess);
  EXPECT_THAT(cluster_[1].listed, SizeIs(puts_));
}

TEST_F(OpenShare, HasNoDoubtForAWitnessThatLeavesBeforeItsFounderIsFoundDead) {
  put_unpublished();
  const int witness = holder_of(last_key());
  const int lister = bystander();
  cluster_.kill(0);
  ASSERT_TRUE(cluster_.drain(witness, kTimeout / 2));
  cluster_.kill(witness);
  cluster_.pass(2 * kTimeout);
  EXPECT_EQ(list(lister), kSuccess);
  EXPECT_THAT(cluster_[lister].listed, SizeIs(2));
}

TEST_F(OpenShare, IsClosedAtOnceAfterAPutOnANodeThatHasDrained) {
  ASSERT_TRUE(cluster_.drain(0));
  ASSERT_EQ(cluster_.put(0, key_of(1), kKiB), kSuccess);
  cluster_.kill(0);
  cluster_.pass(2 * kTimeout);
  EXPECT_EQ(list(1), kSuccess);
  EXPECT_THAT(cluster_[1].listed, SizeIs(2));
}

TEST_F(OpenShare, IsInDoubtUntilTheWitnessOfItsLastPutIsBack) {
  put_unpublished();
  const int witness = holder_of(last_key());
  const int lister = bystander();
  cluster_.kill(0);
  cluster_[witness].is_paused = true;
  cluster_.pass(2 * kTimeout);
  ASSERT_EQ(list(lister), ErrorCode::kObjectLost);
  EXPECT_GE(cluster_[lister].lost.back().id.number, wire::kFirstDoubt);
  cluster_[witness].is_paused = false;
  cluster_.pass(2 * kTimeout);
  EXPECT_EQ(list(lister), kSuccess);
  EXPECT_THAT(cluster_[lister].listed, SizeIs(2));
}

TEST_F(OpenShare, KeepsWhatItsFounderSavesBeyondACutThoughTheDoubtIsAccepted) {
  const int witness = holder_of(last_key());
  const int lister = bystander();
  cut_off({0, witness});
  cluster_.pass(2 * kTimeout);
  ASSERT_EQ(list(lister), ErrorCode::kObjectLost);
  accept(lister);
  ASSERT_EQ(list(lister), kSuccess);
  ASSERT_EQ(put(), kSuccess);
  cut_off({});
  cluster_.pass(3 * kTimeout);
  EXPECT_EQ(list(lister), kSuccess);
  EXPECT_THAT(cluster_[lister].listed, SizeIs(1));
  EXPECT_EQ(cluster_.primaries(last_key()), 2);
}

TEST_F(OpenShare, TakesNoPutAfterItsClosingUntilItsFounderReachesTheCatalog) {
  cut_off({0});
  cluster_.pass(2 * kTimeout);
  ASSERT_EQ(list(1), kSuccess);
  cluster_.is_stalled = nullptr;
  cluster_.pass(kTimeout);
  EXPECT_EQ(put(), ErrorCode::kNodeUnreachable);
  cluster_[0].is_cut_from_catalog = false;
  EXPECT_EQ(put(), kSuccess);
}

TEST_F(OpenShare, CountsOnNoWitnessThatTheCatalogDoesNotKnowOf) {
  cluster_[0].is_cut_from_catalog = true;
  for (int number = 1; number < cluster_.size(); ++number) {
    cluster_.restart(number);
    cluster_.pass(kTimeout);
  }
  EXPECT_EQ(put(), ErrorCode::kNodeUnreachable);
  cluster_[0].is_cut_from_catalog = false;
  EXPECT_EQ(put(), kSuccess);
}

TEST_F(OpenShare, NeedsNoCatalogForAHolderThatIsNotInItsCompany) {
  cluster_[1].is_paused = cluster_[2].is_paused = true;
  for (int i = 0; i < 3; ++i, cluster_.pass(kTimeout / 2)) ASSERT_EQ(put(), kSuccess);
  cluster_.kill_catalog();
  cluster_[1].is_paused = cluster_[2].is_paused = false;
  cluster_.pass(kTimeout);
  std::set<int> holders;
  for (int i = 0; i < 20; ++i) {
    ASSERT_EQ(put(), kSuccess);
    holders.insert(holder_of(last_key()));
  }
  EXPECT_THAT(holders, testing::Contains(testing::AnyOf(1, 2)));
}

TEST_F(OpenShare, ReportsTheLossOfAPutThatOnlyAWitnessRemembers) {
  put_unpublished();
  const int witness = holder_of(last_key());
  Core& core = cluster_[witness].core();
  const ObjectId id = wire::named_by(cluster_.name_for(last_key())).id();
  cluster_.kill(0);
  cluster_[witness].files().damage();
  ASSERT_NE(cluster_.read(witness == 1 ? 2 : 1, last_key()), kSuccess);
  cluster_.pass(2 * kTimeout);
  ASSERT_EQ(core.store().find(id), nullptr);
  ASSERT_EQ(list(witness), ErrorCode::kObjectLost);
  EXPECT_THAT(cluster_[witness].lost, testing::Contains(testing::Field(&Ref::id, id)));
}

TEST_F(OpenShare, ReportsALossThoughNoHolderIsLeftToTellAnHeir) {
  cluster_.pass(2 * kTimeout);
  const int lister = bystander();
  for (const int number : {holder_of(last_key()), 0}) cluster_.kill(number);
  cluster_.pass(2 * kTimeout);
  std::uint64_t lost = 0;
  for (int number = 1; number < cluster_.size(); ++number)
    lost += cluster_.is_running(number) ? cluster_[number].core().tools().lacking.lost : 0;
  EXPECT_EQ(lost, 1);
  ASSERT_EQ(list(lister), ErrorCode::kObjectLost);
  ASSERT_THAT(cluster_[lister].lost, SizeIs(1));
  accept(lister);
  EXPECT_EQ(list(lister), kSuccess);
  EXPECT_EQ(cluster_.catalog().machine().shares().share_count(), 0);
}

TEST_F(OpenShare, IsNotCalledLostByANodeThatIsCutOffFromAllButTheCatalog) {
  cluster_.pass(2 * kTimeout);
  const int lister = bystander();
  cluster_.is_stalled = [=](int from, int to) { return from == lister || to == lister; };
  cluster_.pass(2 * kTimeout);
  EXPECT_EQ(list(lister), ErrorCode::kNodeUnreachable);
  EXPECT_THAT(cluster_[lister].lost, IsEmpty());
}

}  // namespace
}  // namespace plasmid::datasets
