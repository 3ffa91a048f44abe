// Puts whose further copies their homes make, among real nodes.
#include "jobs/jobs.h"
#include "unit/datasets/cluster.h"

namespace plasmid::datasets {
namespace {

using namespace std::chrono_literals;

constexpr int kFounder = 0;
constexpr int kHome = 1;

// A worker on the founder, which goes through a put as the client does.
class Forwarding : public testing::Test {
 protected:
  void begin(int nodes, std::uint16_t copies = 2, int racks = 0) {
    cluster_.emplace(nodes, Cluster::Options{.store_bytes = 16 * kMiB, .racks = racks});
    cluster_->pass(2 * kTimeout);
    worker_ = founder().add_scripted_worker();
    say(wire::AskJobId{++tag_});
    job_ = JobId{await<wire::Done>().items.front().value};
    say(wire::MakeJob{++tag_, {.id = job_, .copies = copies}});
    await<wire::Done>();
  }

  TestNode& founder() { return (*cluster_)[kFounder]; }

  template <class... Message>
  void say(const Message&... message) {
    EXPECT_TRUE(founder().core().on_worker_message(worker_, first_in(encoded(message...))));
  }

  template <class Reply>
  Kept<Reply> await() {
    std::vector<Kept<Reply>> replies;
    for (const Time end = cluster_->now() + (2 * kTimeout); cluster_->now() < end;
         cluster_->pass(1ms)) {
      cluster_->settle();
      replies = take<Reply>(founder().mail_of(worker_));
      if (!replies.empty()) return replies.front();
    }
    throw std::runtime_error("no reply");
  }

  Ref seal(int home, std::uint64_t size = kKiB, wire::Tag scatter = 0) {
    say(wire::AskShare{++tag_, job_, 0, 1});
    const auto numbers = await<wire::ShareNumbers>();
    say(wire::Allocate{++tag_, 0, home != kFounder ? 1U : 0U, scatter},
        Items<wire::Allocate>{size});
    await<wire::Done>();
    const Ref ref{{numbers.share, numbers.first},
                  size,
                  checksum_of(Buffer(size)),
                  node(kFounder),
                  node(home),
                  RefKind::kOfJob};
    say(wire::Seal{tag_}, Items<wire::Seal>{ref});
    return ref;
  }

  // Gives the second holder that the put names.
  int finish(const Ref& ref) {
    EXPECT_FALSE(await<wire::Done>().items.front().failure);
    say(wire::Replicate{wire::route_of(ref), ++tag_, copies_of(ref.id.owner)},
        Items<wire::Replicate>{ref.id.number});
    const Failure outcome = await<wire::Done>().items.front().failure;
    EXPECT_FALSE(outcome);
    return outcome.node.port - node(0).port;
  }

  std::set<int> holders_of(const Ref& ref) {
    std::set<int> holders;
    for (int number = 0; number < cluster_->size(); ++number) {
      const Copy* copy =
          cluster_->is_running(number) ? (*cluster_)[number].core().store().find(ref.id) : nullptr;
      if (copy != nullptr && copy->primary) holders.insert(number);
    }
    return holders;
  }

  std::size_t sent(std::uint32_t kind) { return cluster_->sent[kind]; }

  std::optional<Cluster> cluster_;
  OwnerId worker_{};
  JobId job_{};
  wire::Tag tag_ = 0;
};

TEST_F(Forwarding, AScatterHearsOnlyFromItsHome) {
  begin(5);
  cluster_->pairs.clear();
  const Ref ref = seal(kHome);
  const int second = finish(ref);
  EXPECT_EQ(holders_of(ref), (std::set{kHome, second}));
  EXPECT_EQ(cluster_->pairs, (std::set<std::pair<int, int>>{{kFounder, kHome}, {kHome, second}}));
  EXPECT_EQ(sent(wire::Commit::kKind) + sent(wire::Holdings::kKind), 0U);
}

TEST_F(Forwarding, AHomeForwardsAnOfferThatIsRepeatedAfterAReset) {
  begin(5);
  cluster_->is_stalled = [](int from, int to) { return from == kFounder && to == kHome; };
  const Ref ref = seal(kHome);
  cluster_->settle();
  cluster_->reset_link(kFounder, kHome);
  cluster_->is_stalled = {};
  const int second = finish(ref);
  EXPECT_EQ(holders_of(ref), (std::set{kHome, second}));
  EXPECT_EQ(sent(wire::Commit::kKind), 0U);
}

TEST_F(Forwarding, AReadAtTheHomeIsNotReported) {
  begin(5);
  const Ref ref = seal(kHome);
  finish(ref);
  TestNode& home = (*cluster_)[kHome];
  const OwnerId reader = home.add_scripted_worker();
  const Buffer get = encoded(wire::Get{1}, Items<wire::Get>{ref});
  ASSERT_TRUE(home.core().on_worker_message(reader, first_in(get)));
  cluster_->pass(kTimeout / 4);
  EXPECT_FALSE(take<wire::Got>(home.mail_of(reader)).at(0).items.front().failure);
  EXPECT_EQ(sent(wire::Holdings::kKind), 0U);
}

TEST_F(Forwarding, AHomeReportsAPutThatItHasCalledGoneAndNoLaterOne) {
  begin(2);
  const Ref first = seal(kHome);
  finish(first);
  Shares& shares = (*cluster_)[kHome].core().transfer().roster().shares();
  shares.note_change({first.id.owner, first.id.number + 1});
  for (const std::size_t reports : {1U, 2U, 2U}) {
    cluster_->pass(tick_length(kTimeout));
    EXPECT_EQ(sent(wire::Holdings::kKind), reports);
    finish(seal(kHome));
  }
}

TEST_F(Forwarding, APutOfThreeCopiesUsesThreeRacksAndNoCommit) {
  begin(9, 3, 3);
  for (const int home : {kFounder, kHome}) {
    const Ref ref = seal(home);
    finish(ref);
    std::multiset<int> racks;
    for (const int holder : holders_of(ref)) racks.insert(holder % 3);
    EXPECT_EQ(racks, (std::multiset{0, 1, 2}));
  }
  EXPECT_EQ(sent(wire::Commit::kKind), 0U);
}

TEST_F(Forwarding, APutWaitsForASlowRackThoughAHedgeHasAnswered) {
  begin(6, 3, 2);
  for (int i = 0; i < 8; ++i) finish(seal(kFounder));
  const Time until = cluster_->now() + (kTimeout / 20);
  cluster_->is_stalled = [&](int from, int to) {
    return from % 2 != to % 2 && cluster_->now() < until;
  };
  const Ref ref = seal(kFounder);
  finish(ref);
  EXPECT_TRUE(std::ranges::any_of(holders_of(ref), [](int holder) { return holder % 2 == 1; }));
  cluster_->is_stalled = {};
}

TEST_F(Forwarding, PartnersTakeTurnsByBytes) {
  begin(5);
  std::set<int> of_small;
  std::set<int> of_large;
  for (int i = 0; i < 8; ++i) of_small.insert(finish(seal(kHome)));
  for (int i = 0; i < 20; ++i) of_large.insert(finish(seal(kHome, 256 * kKiB)));
  EXPECT_EQ(of_small.size(), 1U);
  EXPECT_EQ(of_large.size(), 4U);
}

TEST_F(Forwarding, AHomeThatIsScatteringSparesPartnersThatAreTooUnlessMostAre) {
  begin(5);
  Peers& peers = founder().core().transfer().peers();
  const auto partners_beside = [&](std::initializer_list<int> scatterers) {
    std::set<int> partners;
    for (int i = 0; i < 20; ++i) {
      finish(seal(kHome));
      for (const int number : scatterers) peers.note_scatter(peers.id_of(node(number)));
      partners.insert(finish(seal(kFounder, 256 * kKiB)));
    }
    return partners;
  };
  EXPECT_EQ(partners_beside({2, 3}), (std::set{1, 4}));
  EXPECT_EQ(partners_beside({2, 3, 4}), (std::set{1, 2, 3, 4}));
}

TEST_F(Forwarding, HoldersThatKeepAnsweringOffersAreNotPinged) {
  begin(2);
  for (Ticks tick = 0; tick < kTicksPerTimeout; ++tick) {
    if (tick == 1) cluster_->sent.clear();
    finish(seal(kHome));
    cluster_->pass(tick_length(kTimeout));
  }
  EXPECT_EQ(sent(wire::NodePing::kKind), 0U);
}

TEST_F(Forwarding, AScatterProbesItsManyHomesOnlyOnceANodeIsSuspectAndStillHasOneTimeout) {
  constexpr int kNodes = 40;
  begin(kNodes);
  Items<wire::Scatter> homes;
  for (int number = 1; number < kNodes; ++number) homes.push_back({node(number)});
  say(wire::Scatter{.tag = ++tag_, .booking = wire::Scatter::Booking::kNever, .job = job_}, homes);
  cluster_->sent.clear();
  cluster_->pass(kTimeout / 2);
  EXPECT_EQ(sent(wire::NodePing::kKind), 0U);

  for (int number = 1; number < kNodes; ++number) (*cluster_)[number].is_paused = true;
  Transfer& transfer = founder().core().transfer();
  const Detector::Watch first(transfer.detector(), {transfer.peers().id_of(node(kHome))});
  const Time began = cluster_->now();
  const PeerId last = transfer.peers().id_of(node(kNodes - 1));
  while (!transfer.detector().has_timed_out(last, began)) {
    ASSERT_FALSE(transfer.detector().has_timed_out(first.node(), began));
    cluster_->pass(tick_length(kTimeout));
  }
}

TEST_F(Forwarding, ASilentPartnerCostsOnePutAFewRoundTripsAndLeavesNoSurplus) {
  begin(5);
  const int partner = finish(seal(kHome));
  (*cluster_)[partner].is_paused = true;
  const Time start = cluster_->now();
  const Ref ref = seal(kHome);
  EXPECT_NE(finish(ref), partner);
  EXPECT_LE(cluster_->now() - start, Cluster::kBeat / 4);
  const Time passed_over = cluster_->now();
  EXPECT_NE(finish(seal(kHome)), partner);
  EXPECT_EQ(cluster_->now(), passed_over);
  (*cluster_)[partner].is_paused = false;
  cluster_->pass(2 * kTimeout);
  EXPECT_EQ(holders_of(ref).size(), 2U);
}

TEST_F(Forwarding, HedgesStayFewWhenEveryPartnerIsLate) {
  begin(9);
  constexpr std::size_t kPuts = 200;
  Time held_until{};
  cluster_->is_stalled = [&](int from, int to) {
    return from == kHome && to != kFounder && cluster_->now() < held_until;
  };
  for (std::size_t i = 0; i < kPuts; ++i) {
    held_until = cluster_->now() + (i % 10 == 9 ? 40ms : 0ms);
    finish(seal(kHome));
  }
  EXPECT_LE(cluster_->offers, (2 * kPuts) + (kPuts / 8));
}

TEST_F(Forwarding, ALargeObjectIsNotJudgedByTheRoundTripsOfSmallOnes) {
  begin(5);
  finish(seal(kHome));
  const Time held_until = cluster_->now() + 50ms;
  cluster_->is_stalled = [&](int from, int to) {
    return from == kHome && to != kFounder && cluster_->now() < held_until;
  };
  const std::size_t before = cluster_->offers;
  finish(seal(kHome, 256 * kKiB));
  EXPECT_EQ(cluster_->offers, before + 2);
}

TEST_F(Forwarding, ALargeObjectThatMakesNoProgressGoesElsewhereWithinItsUsualTime) {
  begin(5);
  constexpr auto kUsual = 40ms;
  Time held_until{};
  int slow = -1;
  cluster_->is_stalled = [&](int from, int to) {
    return from == kHome && to != kFounder &&
           (slow < 0 ? cluster_->now() < held_until : to == slow);
  };
  held_until = cluster_->now() + kUsual;
  slow = finish(seal(kHome, 256 * kKiB));
  const Time start = cluster_->now();
  EXPECT_NE(finish(seal(kHome, 256 * kKiB)), slow);
  EXPECT_LE(cluster_->now() - start, kUsual);
  Transfer& transfer = (*cluster_)[kHome].core().transfer();
  EXPECT_FALSE(transfer.fetcher().is_well(transfer.peers().id_of(node(slow))));
}

TEST_F(Forwarding, SmallObjectsThatComeWhileOneIsUnansweredShareAnAnswer) {
  begin(5);
  const int partner = finish(seal(kHome));
  cluster_->is_stalled = [&](int from, int to) { return from == partner && to == kHome; };
  const std::size_t before = cluster_->offers;
  std::vector<Ref> refs;
  for (int i = 0; i < 4; ++i, cluster_->settle()) refs.push_back(seal(kHome));
  EXPECT_EQ(cluster_->offers, before + refs.size() + 1);
  cluster_->is_stalled = {};
  cluster_->settle();
  for (const Ref& ref : refs) EXPECT_EQ(holders_of(ref), (std::set{kHome, partner}));
}

TEST_F(Forwarding, ASmallPutIsOverWithItsOneAnswer) {
  begin(5);
  say(wire::AskShare{++tag_, job_, 0, 1});
  const auto numbers = await<wire::ShareNumbers>();
  const Buffer bytes(100);
  const Ref ref{{numbers.share, numbers.first},
                bytes.size(),
                checksum_of(bytes),
                node(kFounder),
                node(kFounder),
                RefKind::kOfJob};
  say(wire::Put{++tag_, ref}, Items<wire::Put>(bytes.begin(), bytes.end()));
  const wire::Outcome outcome = await<wire::Done>().items.front();
  EXPECT_EQ(outcome.value, wire::Put::kHasAllCopies);
  const std::set holders{kFounder, outcome.failure.node.port - node(0).port};
  founder().core().end_worker(worker_);
  cluster_->pass(kTimeout);
  EXPECT_EQ(holders_of(ref), holders);
}

TEST_F(Forwarding, ACopyWhoseHomeDiesUnheardIsStillFreed) {
  begin(5);
  finish(seal(kHome));
  const Ref ref = seal(kHome);
  cluster_->is_stalled = [&](int from, int to) {
    return from == kHome && to == kFounder && !holders_of(ref).empty();
  };
  cluster_->settle();
  ASSERT_EQ(holders_of(ref).size(), 2U);
  cluster_->kill(kHome);
  say(wire::Cancel{tag_});
  say(wire::Free{wire::route_of(ref), ++tag_}, Items<wire::Free>{ref.id.number});
  EXPECT_TRUE(cluster_->pass_until(kTimeout, [&] { return holders_of(ref).empty(); }));
}

TEST_F(Forwarding, APartnerThatRestartsBeforeItsHomeIsHeardDoesNotCount) {
  begin(5);
  const int partner = finish(seal(kHome));
  const Ref ref = seal(kHome);
  cluster_->is_stalled = [&](int from, int to) {
    return from == kHome && to == kFounder && !holders_of(ref).empty();
  };
  cluster_->settle();
  ASSERT_EQ(holders_of(ref), (std::set{kHome, partner}));
  cluster_->is_stalled = [](int from, int to) { return from == kHome && to == kFounder; };
  cluster_->restart(partner);
  cluster_->pass(kTimeout / 40);
  cluster_->is_stalled = {};
  finish(ref);
  EXPECT_TRUE(cluster_->pass_until(kTimeout, [&] { return holders_of(ref).size() == 2; }));
}

TEST_F(Forwarding, AHomeThatDiesAfterItsAnswerFailsNoPut) {
  begin(5);
  const Ref ref = seal(kHome);
  cluster_->settle();
  cluster_->kill(kHome);
  cluster_->pass(kTimeout / 20);
  const Time start = cluster_->now();
  finish(ref);
  EXPECT_EQ(cluster_->now(), start);
  EXPECT_TRUE(cluster_->pass_until(kTimeout, [&] { return holders_of(ref).size() == 2; }));
}

TEST_F(Forwarding, AListHasAnUnpublishedPutWhoseFounderAndHoldersAreLostInTurn) {
  begin(5);
  finish(seal(kHome));
  cluster_->pass(kTimeout / 4);
  founder().is_cut_from_catalog = true;
  const Ref ref = seal(kHome);
  finish(ref);
  cluster_->kill(kFounder);
  for (const int holder : holders_of(ref)) {
    Store& store = (*cluster_)[holder].core().store();
    store.drop(*store.find(ref.id), ErrorCode::kObjectCorrupt, Proof::kDamaged);
  }
  cluster_->pass(4 * kTimeout);
  TestNode& lister = (*cluster_)[4];
  lister.say(wire::ListRefs{99, job_});
  EXPECT_EQ(cluster_->finish(4, 99), ErrorCode::kObjectLost);
  ASSERT_EQ(lister.lost.size(), 1U);
  EXPECT_EQ(lister.lost.front().id, ref.id);
}

// The home has restarted, so it is no witness. Node 2 logs the put, and has no copy.
TEST_F(Forwarding, AListCallsNothingLostThatOnlyAWitnessOfAFailedPutRemembers) {
  begin(3);
  finish(seal(kFounder));
  cluster_->pass(kTimeout / 4);
  founder().is_cut_from_catalog = true;
  cluster_->restart(kHome);
  cluster_->pass(kTimeout / 2);
  cluster_->is_stalled = [](int from, int to) { return from == kHome && to == 2; };
  const Ref ref = seal(kHome);
  ASSERT_FALSE(await<wire::Done>().items.front().failure);
  cluster_->is_stalled = [](int from, int to) { return from == 2 || (from == kHome && to == 2); };
  say(wire::Replicate{wire::route_of(ref), ++tag_, 2}, Items<wire::Replicate>{ref.id.number});
  ASSERT_TRUE(cluster_->pass_until(kTimeout, [&] { return sent(wire::Committed::kKind) > 0; }));
  ASSERT_EQ(holders_of(ref), (std::set{kFounder, kHome}));
  founder().core().end_worker(worker_);
  cluster_->pass(kTimeout / 20);
  cluster_->kill(kFounder);
  cluster_->is_stalled = {};
  cluster_->pass(4 * kTimeout);
  (*cluster_)[2].say(wire::ListRefs{99, job_});
  cluster_->finish(2, 99);
  for (const Ref& lost : (*cluster_)[2].lost) EXPECT_NE(lost.id, ref.id);
}

TEST_F(Forwarding, ADrainingFounderForwardsAllCopiesAndCommitsNone) {
  begin(5);
  finish(seal(kFounder));
  say(wire::Drain{++tag_, wire::Drain::kStart});
  for (const int home : {kFounder, kHome}) {
    const Ref ref = seal(home);
    finish(ref);
    EXPECT_EQ(holders_of(ref).size(), 2U);
    EXPECT_FALSE(holders_of(ref).contains(kFounder));
  }
  EXPECT_EQ(sent(wire::Commit::kKind), 0U);
}

TEST_F(Forwarding, AHomeFollowsItsFoundersPlanUntilThatEnds) {
  begin(6);
  const Ref first = seal(kHome);
  const int usual = finish(first);
  const int booked = usual == 5 ? 4 : 5;
  const wire::CopyPlan plan{wire::route_of(first), 1};
  Peers& peers = founder().core().transfer().peers();
  const std::array legs{wire::CopyPlan::Leg{node(kHome), node(booked), 0, kMiB}};
  peers.send(peers.id_of(node(kHome)), plan, legs);
  EXPECT_EQ(finish(seal(kHome)), booked);
  peers.send(peers.id_of(node(kHome)), plan, {});
  EXPECT_EQ(finish(seal(kHome)), usual);
  EXPECT_EQ(sent(wire::Commit::kKind), 0U);
}

TEST_F(Forwarding, AFounderFollowsItsOwnPlanFromTheFirstBatch) {
  begin(3);
  const int usual = finish(seal(kFounder));
  const wire::Tag scatter = ++tag_;
  say(wire::Scatter{.tag = scatter,
                    .booking = wire::Scatter::Booking::kAlways,
                    .copies = 2,
                    .job = job_,
                    .largest = kKiB},
      Items<wire::Scatter>{{node(kFounder), {}, kMiB}, {node(usual), {}, 15 * kMiB}});
  const std::size_t offers = sent(wire::Offer::kKind);
  EXPECT_EQ(finish(seal(kFounder, kKiB, scatter)), usual == 1 ? 2 : 1);
  EXPECT_EQ(sent(wire::Offer::kKind) - offers, 1U);
}

TEST_F(Forwarding, AMemberThatHasAnsweredACloserConfirmsNoMoreUntilTheNextTerm) {
  begin(3);
  const Ref ref = seal(kHome);
  finish(ref);
  jobs::WitnessLog& log = (*cluster_)[kHome].core().tools().jobs->witness_log();
  wire::WriteTerm term = *log.term_of(ref.id.owner);
  const Buffer ask = encoded(wire::AskWitnessed{1},
                             Items<wire::AskWitnessed>{{term.founder, term.term, node(kFounder)}});
  log.on_ask(kSelf, first_in(ask).as<wire::AskWitnessed>().value());
  EXPECT_FALSE(log.add(ObjectId{ref.id.owner, 7}));
  ++term.term;
  log.on_term(term);
  EXPECT_TRUE(log.add(ObjectId{ref.id.owner, 7}));
}

}  // namespace
}  // namespace plasmid::datasets
