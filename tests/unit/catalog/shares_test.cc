// The catalog's record of shares, driven by hand. Nodes are known by their incarnations.
#include <numeric>

#include "catalog/shares_part.h"
#include "catalog/streams.h"
#include "unit/test_catalog.h"

namespace plasmid::catalog {
namespace {

using Step = wire::ShareReport::Step;
using Fate = wire::ShareStatus::Fate;
using Lives = std::vector<std::uint64_t>;

constexpr OwnerId kOneCopy{0x101};
constexpr OwnerId kTwoCopies{0x202};
constexpr OwnerId kThreeCopies{0x303};
constexpr std::uint64_t kFounder = 1;
constexpr std::uint64_t kOther = 2;

std::vector<wire::ShareRun> share_runs(OwnerId share, const NumberSet& numbers) {
  std::vector<wire::ShareRun> runs;
  for (const NumberSet::Run& run : numbers.runs()) runs.push_back({share, run});
  return runs;
}

class CatalogShares : public testing::Test {
 protected:
  struct Node {
    std::optional<SessionId> session;
    Buffer inbox;
    Buffer notices;
  };

  Buffer ask(std::uint64_t life, const Buffer& request) {
    Node& caller = nodes_[life];
    Buffer sent;
    if (!caller.session) {
      caller.session = catalog_.open(caller.inbox);
      wire::append(sent, wire::CatalogHello{0, {}, life, node(static_cast<int>(life))});
    }
    append_data(sent, 1, request);
    catalog_.hear(*caller.session, sent, now_);
    catalog_.run(now_);
    Buffer reply;
    for (auto& [id, each] : nodes_) {
      for (const wire::CatalogPing& ping : take<wire::CatalogPing>(each.inbox))
        position_ = ping.position;
      for (const auto& data : take<wire::CatalogData>(each.inbox))
        extend(data.tag == 0 ? each.notices : reply, data.items);
      each.inbox.clear();
    }
    return reply;
  }

  template <class Reply>
  Kept<Reply> ask_for(std::uint64_t life, const Buffer& request) {
    Buffer reply = ask(life, request);
    return take<Reply>(reply).at(0);
  }

  wire::ShareStatus publish(OwnerId share, Step step, const NumberSet& saved = {},
                            const wire::ShareCounts& counts = {}, std::uint64_t life = kFounder) {
    Buffer items = encoded(wire::Company{}, company_);
    wire::append(items, wire::ShareReports{},
                 std::array{wire::ShareReport{share, kStandingJob, step, counts}});
    wire::append(items, wire::SavedNumbers{}, share_runs(share, saved));
    const wire::Publish head{life == kFounder ? ++term_ : 1,
                             checksum_of(std::as_bytes(std::span(company_)))};
    return ask_for<wire::Published>(life, encoded(head, items)).items.at(0);
  }

  void free(OwnerId share, const NumberSet& numbers) {
    ask_for<wire::ForeignShares>(kOther, encoded(wire::FreeNumbers{}, share_runs(share, numbers)));
  }

  void close(const Lives& answered, std::optional<std::uint64_t> term = {},
             const std::vector<wire::ShareRun>& found = {}) {
    Buffer items = encoded(wire::Company{}, answered);
    wire::append(items, wire::SavedNumbers{}, found);
    wire::append(items, wire::SilentWriters{},
                 std::array{wire::Writer{kFounder, term.value_or(term_), node(1)}});
    ask_for<wire::SharesNoted>(kOther, encoded(wire::CloseShares{}, items));
  }

  Kept<wire::ShareSlice> slice_of(OwnerId share) {
    return ask_for<wire::ShareSlice>(kOther, encoded(wire::ReadShares{kStandingJob, {share, 0}}));
  }
  wire::JobTotal total() {
    return ask_for<wire::JobList>(kOther, encoded(wire::AskJobTotals{})).items.at(0);
  }
  void disconnect(std::uint64_t life) { catalog_.close(*std::exchange(nodes_[life].session, {})); }
  void restart() {
    nodes_.clear();
    catalog_.start(now_);
  }
  std::size_t share_bytes() const {
    std::size_t bytes = 0;
    for (const auto& [key, value] : catalog_.disk)
      bytes += static_cast<Table>(key.front()) >= Table::kShares ? key.size() + value.size() : 0;
    return bytes;
  }

  Time now_{std::chrono::hours(1)};
  TestCatalog catalog_{now_};
  wire::CatalogPosition position_;
  std::map<std::uint64_t, Node> nodes_;
  Lives company_{2, 3, 4};
  std::uint64_t term_ = 0;
};

TEST_F(CatalogShares, AClosedShareThatIsWhollyFreedLeavesNoRowAndNeverOpensAgain) {
  publish(kTwoCopies, Step::kFound);
  publish(kTwoCopies, Step::kNone, NumberSet::between(1, 1000));
  free(kTwoCopies, NumberSet::between(1, 1000));
  EXPECT_TRUE(slice_of(kTwoCopies).is_open);
  publish(kTwoCopies, Step::kClose);
  EXPECT_EQ(share_bytes(), 0);
  EXPECT_EQ(publish(kTwoCopies, Step::kClose, NumberSet::between(1, 1000)).fate, Fate::kGone);
  EXPECT_EQ(publish(kTwoCopies, Step::kReopen).fate, Fate::kGone);
  free(kTwoCopies, NumberSet::between(1, 2));
  EXPECT_EQ(share_bytes(), 0);
}

TEST_F(CatalogShares, AShareOfANodeThatWasNeverAdmittedIsNotForeignOnceItIsForgotten) {
  const OwnerId own = wire::share_of(wire::first_number_of(kFounder), 1);
  const NumberSet numbers = NumberSet::between(1, 2);
  const auto is_foreign = [&](OwnerId share) {
    const Buffer request = encoded(wire::FreeNumbers{}, share_runs(share, numbers));
    return !ask_for<wire::ForeignShares>(kOther, request).items.empty();
  };
  EXPECT_TRUE(is_foreign(own));
  publish(own, Step::kFound, numbers);
  free(own, numbers);
  publish(own, Step::kClose);
  EXPECT_FALSE(is_foreign(own));
  restart();
  EXPECT_FALSE(is_foreign(own));
  EXPECT_TRUE(is_foreign(wire::share_of(wire::first_number_of(kOther), 1)));
}

TEST_F(CatalogShares, AnOldCopyCallsOnlyThoseSharesGoneWhoseFoundingItHas) {
  const OwnerId earlier = wire::share_of(wire::first_number_of(kFounder), 1);
  const OwnerId later = wire::share_of(wire::first_number_of(kFounder) + 1, 1);
  catalog_.admit(node(1), kFounder, now_);
  publish(earlier, Step::kFound);
  publish(earlier, Step::kClose);
  nodes_.clear();
  catalog_.start(now_);
  const auto gone =
      ask_for<wire::FreedNumbers>(kOther, encoded(wire::AskFrees{}, {{earlier}, {later}}));
  ASSERT_THAT(gone.items, testing::SizeIs(1));
  EXPECT_EQ(gone.items[0].share, earlier);
}

TEST_F(CatalogShares, EveryFollowerHearsOfTheEndOfAJobWhoseFounderIsHeard) {
  constexpr JobId kJob{7};
  ask(kFounder, encoded(wire::RecordJob{{kJob}, 1, 0}));
  Buffer items = encoded(wire::Company{});
  wire::append(items, wire::ShareReports{},
               std::array{wire::ShareReport{kOneCopy, kJob, Step::kFound}});
  ask(kFounder, encoded(wire::Publish{1, checksum_of({})}, items));
  ask(kOther, encoded(wire::AskFrees{1}, {{kOneCopy}}));
  ask(kFounder, encoded(wire::RecordEnds{}, {kJob}));
  EXPECT_TRUE(take<wire::FreedNumbers>(nodes_[kOther].notices).at(0).items.at(0).is_gone());
}

TEST_F(CatalogShares, AFreeOutlastsALaterPublicationAndARestart) {
  publish(kTwoCopies, Step::kFound);
  free(kTwoCopies, NumberSet::between(5, 7));
  publish(kTwoCopies, Step::kNone, NumberSet::between(1, 11), {10, 1000});
  restart();
  EXPECT_EQ(total().objects, 8);
  EXPECT_EQ(total().bytes, 1000);
  EXPECT_TRUE(slice_of(kTwoCopies).is_open);
}

TEST_F(CatalogShares, AFollowerHearsOfEachFreeAndOfTheEnd) {
  publish(kTwoCopies, Step::kFound);
  publish(kTwoCopies, Step::kClose, NumberSet::between(1, 3));
  free(kTwoCopies, NumberSet::between(1, 2));
  const auto reply = ask_for<wire::FreedNumbers>(
      3, encoded(wire::AskFrees{1},
                 {{kTwoCopies}, {kOneCopy, position_}, {kThreeCopies, {5, 5}}, {OwnerId{0x401}}}));
  EXPECT_EQ(reply.done, 4);
  ASSERT_THAT(reply.items, SizeIs(2))
      << "a share from a history or a life that it lacks is not gone";
  EXPECT_TRUE(reply.items[0].run.contains(1));
  EXPECT_TRUE(reply.items[1].is_gone());
  free(kTwoCopies, NumberSet::between(2, 3));
  const auto notice = take<wire::FreedNumbers>(nodes_[3].notices).at(0);
  EXPECT_TRUE(notice.items.at(0).run.contains(2));
  EXPECT_TRUE(notice.items.at(1).is_gone());
}

TEST_F(CatalogShares, AShareIsInDoubtIfAllTheWitnessesOfSomePutMayBeMissing) {
  for (const OwnerId share : {kOneCopy, kTwoCopies, kThreeCopies}) publish(share, Step::kFound);
  close({2, 9}, term_ - 1);
  EXPECT_TRUE(slice_of(kTwoCopies).is_open) << "it has published since";
  const auto doubts = [this] {
    restart();
    EXPECT_FALSE(slice_of(kTwoCopies).is_open);
    return std::array{slice_of(kOneCopy).doubt != 0, slice_of(kTwoCopies).doubt != 0,
                      slice_of(kThreeCopies).doubt != 0};
  };
  close({2, 9});
  EXPECT_THAT(doubts(), ElementsAre(true, true, true));
  close({3});
  EXPECT_THAT(doubts(), ElementsAre(true, true, false));
  close({4}, term_, share_runs(kTwoCopies, NumberSet::between(1, 4)));
  EXPECT_THAT(doubts(), ElementsAre(true, false, false));
  EXPECT_EQ(total().objects, 3);
  EXPECT_EQ(total().doubts, 1);
}

TEST_F(CatalogShares, AFarewellClosesTheLeaversSharesAndAnswersForItAsAWitness) {
  publish(kTwoCopies, Step::kFound);
  close({2, 3});
  ASSERT_NE(slice_of(kTwoCopies).doubt, 0);
  ask(kOther,
      encoded(wire::Farewell{4, position_}, share_runs(kTwoCopies, NumberSet::between(1, 3))));
  EXPECT_EQ(slice_of(kTwoCopies).doubt, 0);

  publish(kOneCopy, Step::kFound);
  const auto saved = share_runs(kOneCopy, NumberSet::between(1, 4));
  ask(kOther, encoded(wire::Farewell{kFounder, {77, position_.revision + 9}}, saved));
  EXPECT_TRUE(slice_of(kOneCopy).is_open) << "this is an old copy";
  ask(kOther, encoded(wire::Farewell{kFounder, position_}, saved));
  EXPECT_FALSE(slice_of(kOneCopy).is_open);
  EXPECT_EQ(std::pair(total().objects, total().doubts), std::pair(5UL, 0UL));
}

TEST_F(CatalogShares, AWitnessThatHasRejoinedAfterItsRemovalEndsADoubt) {
  constexpr std::uint64_t kWitness = 40;
  company_ = {kOther, kWitness};
  catalog_.admit(node(kWitness), kWitness, now_);
  publish(kTwoCopies, Step::kFound);
  close({kOther});
  ASSERT_NE(slice_of(kTwoCopies).doubt, 0);
  ask(kWitness, encoded(wire::Join{kTimeout.count(), 1, 1, {}, {"witness:1"}}));
  close({kOther, kWitness - 1});
  EXPECT_EQ(slice_of(kTwoCopies).doubt, 0);
}

TEST_F(CatalogShares, AcceptingADoubtFreesNothingAndCoversNoLaterOne) {
  publish(kOneCopy, Step::kFound);
  close({});
  const std::uint64_t doubt = slice_of(kOneCopy).doubt;
  free(kOneCopy, NumberSet::between(doubt, doubt + 1));
  EXPECT_EQ(slice_of(kOneCopy).doubt, 0);
  --term_;  // As if the request were repeated.
  EXPECT_EQ(publish(kOneCopy, Step::kNone, NumberSet::between(1, 4)).fate, Fate::kKnown);
  EXPECT_EQ(total().objects, 3);
  close({});
  free(kOneCopy, NumberSet::between(doubt, doubt + 1));
  EXPECT_GT(slice_of(kOneCopy).doubt, doubt);
}

TEST_F(CatalogShares, AShareThatACloserHasClosedIsForgottenOnlyOnceItsFounderHasEnded) {
  publish(kTwoCopies, Step::kFound);
  disconnect(kFounder);
  close(company_);
  EXPECT_EQ(publish(kTwoCopies, Step::kNone, {}, {}, kOther).fate, Fate::kKnown);
  catalog_.machine().shares().on_life_ended(kFounder);
  catalog_.run(now_);
  EXPECT_EQ(share_bytes(), 0);
}

TEST_F(CatalogShares, AShareThatHadADoubtIsKeptForTheHoldersThatMayReturn) {
  publish(kOneCopy, Step::kFound);
  disconnect(kFounder);
  close({});
  catalog_.machine().shares().on_life_ended(kFounder);
  const std::uint64_t doubt = slice_of(kOneCopy).doubt;
  free(kOneCopy, NumberSet::between(doubt, doubt + 1));
  EXPECT_EQ(publish(kOneCopy, Step::kNone, {}, {}, kOther).fate, Fate::kKnown);
}

TEST_F(CatalogShares, AWriterThatHasVanishedLeavesLittleHoweverLargeItsCompanyWas) {
  company_.resize(1000);
  std::iota(company_.begin(), company_.end(), 2);
  publish(kTwoCopies, Step::kFound, NumberSet::between(1, 1000));
  close(company_);
  EXPECT_LT(share_bytes(), 400);
  restart();
  EXPECT_EQ(slice_of(kTwoCopies).doubt, 0);
  EXPECT_EQ(publish(kTwoCopies, Step::kClose).fate, Fate::kKnown);
}

TEST_F(CatalogShares, WhatAnHeirDoesNotHoldIsLostUnlessTheFounderIsHeard) {
  publish(kTwoCopies, Step::kFound);
  publish(kTwoCopies, Step::kNone, NumberSet::between(1, 11), {10});
  EXPECT_EQ(publish(kTwoCopies, Step::kNone, {}, {7}, kOther).lost, 0);
  EXPECT_THAT(ask_for<wire::Unkept>(kOther, encoded(wire::AskAbandoned{})).items, IsEmpty());
  now_ += kTimeout;
  EXPECT_THAT(ask_for<wire::Unkept>(kOther, encoded(wire::AskAbandoned{})).items, SizeIs(1));
  EXPECT_THAT(ask_for<wire::SilentWriters>(kOther, encoded(wire::AskAbandoned{})).items, SizeIs(1));
  EXPECT_EQ(publish(kTwoCopies, Step::kNone, {}, {7}, kOther).lost, 3);
  ask_for<wire::FreedNumbers>(kOther, encoded(wire::AskFrees{1}, {{kTwoCopies}}));
  EXPECT_THAT(ask_for<wire::Unkept>(kOther, encoded(wire::AskAbandoned{})).items, IsEmpty());
  ask_for<wire::SharesNoted>(kOther, encoded(wire::Unfollow{}, {kTwoCopies}));
  EXPECT_THAT(ask_for<wire::Unkept>(kOther, encoded(wire::AskAbandoned{})).items, SizeIs(1));
  free(kTwoCopies, NumberSet::between(1, 4));
  EXPECT_EQ(total().lost, 0);
}

TEST_F(CatalogShares, RowsGrowNeitherWithObjectsNorWithTheNumberOfFrees) {
  constexpr std::uint64_t kObjects = 200'000;
  publish(kTwoCopies, Step::kFound);
  publish(kTwoCopies, Step::kNone, NumberSet::between(1, kObjects + 1));
  EXPECT_LT(share_bytes(), 400);
  Random random(1);
  std::set<std::uint64_t> freed;
  for (int step = 0; step < 20'000; ++step) {
    const std::uint64_t number = *freed.insert(1 + random.below(kObjects)).first;
    free(kTwoCopies, NumberSet::between(number, number + 1));
  }
  EXPECT_LT(share_bytes(), 2 * kObjects);
  restart();
  EXPECT_EQ(total().objects, kObjects - freed.size());
  free(kTwoCopies, NumberSet::between(2, kObjects + 1));
  EXPECT_LT(share_bytes(), 400);
}

TEST_F(CatalogShares, ALargeSetIsReadInParts) {
  publish(kTwoCopies, Step::kFound);
  NumberSet scattered;
  for (std::uint64_t word = 0; word < 40'000; ++word)
    scattered.add({word, word + 1, 1 + (word % 2)});
  free(kTwoCopies, scattered);
  NumberSet followed;
  for (wire::FreedNumbers at; at.done == 0;) {
    const auto part = ask_for<wire::FreedNumbers>(
        kOther, encoded(wire::AskFrees{0, at.next_word}, {{kTwoCopies}}));
    for (const wire::ShareRun& item : part.items) followed.add(item.run);
    at = part;
  }
  EXPECT_EQ(followed.runs(), scattered.runs());
  NumberSet listed;
  ObjectId next;
  do {
    Buffer reply = ask(kOther, encoded(wire::ReadShares{kStandingJob, next}));
    const auto slice = take<wire::ShareSlice>(reply).at(0);
    for (const NumberSet::Run& run : std::span(slice.items).subspan(slice.saved)) listed.add(run);
    next = take<wire::ReadUpTo>(reply).at(0).next;
  } while (next != ObjectId{});
  EXPECT_EQ(listed.runs(), scattered.runs());
}

TEST_F(CatalogShares, ABadRequestChangesNothing) {
  publish(kTwoCopies, Step::kFound);
  const Rows before = catalog_.disk;
  Buffer items = encoded(wire::SavedNumbers{}, {{kTwoCopies, {0, 1, 2}}, {kTwoCopies, {1, 1, 0}}});
  ask_for<wire::CatalogRefusal>(kFounder, encoded(wire::Publish{9, 0}, items));
  ask_for<wire::CatalogRefusal>(kOther, encoded(wire::CloseShares{}, items));
  ask_for<wire::CatalogRefusal>(
      kOther, encoded(wire::FreeNumbers{}, {{kTwoCopies, {0, 1, 2}}, {kTwoCopies, {2, 1, 1}}}));
  EXPECT_TRUE(ask_for<wire::Published>(kFounder, encoded(wire::Publish{9, 5}, {})).lacks_company);
  EXPECT_EQ(catalog_.disk, before);
}

}  // namespace
}  // namespace plasmid::catalog
