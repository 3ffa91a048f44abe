#include "unit/catalog/spine_fixture.h"

namespace plasmid::catalog {
namespace {

TEST_F(Spine, ANodeLearnsItsClusterAndStaysConnected) {
  pass(10 * kTicksPerTimeout);
  EXPECT_EQ(first_.connections, 1);
  EXPECT_EQ(first_.uplink.cluster(), catalog_.machine().history().cluster);
  EXPECT_EQ(first_.uplink.away_since(), kNever);
  EXPECT_GT(catalog_.machine().heard_at(*first_.session), now_ - (kTimeout / 2));
}

TEST_F(Spine, APatientNodeSpeaksAsOftenAsTheCatalogExpects) {
  const LoneNode& patient = *nodes_.emplace_back(std::make_unique<LoneNode>(
      catalog_, 9, std::vector{TestCatalog::address()}, 1000 * kTimeout));
  pass(5 * kTicksPerTimeout);
  EXPECT_GT(catalog_.machine().heard_at(*patient.session), now_ - (kTimeout / 2));
}

TEST_F(Spine, BadAndOversizedRequestsAreRefusedAndChangeNothing) {
  const Rows before = catalog_.disk;
  const Pending unknown = first_.ask(Patience::kTimeout, kMiB);
  const Pending large = first_.ask(Patience::kTimeout, wire::kLargestCatalogRequest);
  pass(0);
  ASSERT_THAT(first_.errors, SizeIs(2));
  EXPECT_THAT(first_.errors[0].message, HasSubstr("does not understand"));
  EXPECT_THAT(first_.errors[1].message, HasSubstr("at most 4"));
  EXPECT_FALSE(unknown);
  EXPECT_EQ(catalog_.disk, before);
  EXPECT_EQ(first_.connections, 1);
}

TEST_F(Spine, ANoticeMayBeLargerThanAFrame) {
  catalog_.machine().notify(*first_.session, wire::CatalogRefusal{}, std::string(kMiB, 'x'));
  pass(0);
  EXPECT_THAT(first_.notices, ElementsAre(kMiB + sizeof(wire::CatalogRefusal)));
}

TEST_F(Spine, ARequestIsRepeatedUntilItIsAnsweredOrDropped) {
  catalog_.kill();
  const Pending kept = first_.ask(Patience::kForever);
  Pending dropped = first_.ask(Patience::kForever);
  pass(5 * kTicksPerTimeout);
  dropped = {};
  EXPECT_TRUE(kept);
  restart();
  pass(2);
  EXPECT_THAT(first_.errors, SizeIs(1));
  EXPECT_EQ(catalog_.machine().counts().refusals, 1);
}

TEST_F(Spine, ACallNamesAPausedCatalogWithinTheTimeout) {
  catalog_.is_paused = true;
  const Pending call = first_.ask(Patience::kTimeout);
  pass(kTicksPerTimeout / 2);
  EXPECT_TRUE(call);
  EXPECT_LT(first_.uplink.away_since(), now_);
  pass((kTicksPerTimeout / 2) - 1);
  ASSERT_THAT(first_.errors, SizeIs(1));
  EXPECT_EQ(first_.errors[0].code, ErrorCode::kNodeUnreachable);
  EXPECT_THAT(first_.errors[0].message, HasSubstr("catalog at 127.0.0.1:6999"));
}

TEST_F(Spine, NoticesDoNotPutOffTheErrorOfANodeThatCannotSend) {
  const Pending call = first_.ask(Patience::kTimeout);
  for (Ticks tick = 0; tick < kTicksPerTimeout - 1; ++tick) {
    if (first_.session) catalog_.machine().notify(*first_.session, wire::CatalogRefusal{});
    catalog_.run(now_);
    first_.is_mute = true;
    first_.run(now_ += kTick);
  }
  ASSERT_THAT(first_.errors, SizeIs(1));
  EXPECT_EQ(first_.errors[0].code, ErrorCode::kNodeUnreachable);
}

TEST_F(Spine, ANodesOwnPauseFailsNoCall) {
  const Pending call = first_.ask(Patience::kTimeout);
  first_.uplink.flush();
  now_ += 3 * kTimeout;
  pass(0);
  ASSERT_THAT(first_.errors, SizeIs(1));
  EXPECT_EQ(first_.errors[0].code, ErrorCode::kInvalidArgument);
}

TEST_F(Spine, NoRequestOfAnOlderConnectionRunsAfterANewerOne) {
  const SessionId older = *std::exchange(first_.session, {});
  const Pending call = first_.ask(Patience::kForever);
  const Buffer delayed = first_.sent;
  first_.reset();
  first_.context.now = now_ += kTick;
  Buffer to_newer;
  first_.uplink.flush();
  catalog_.hear(catalog_.open(to_newer), std::exchange(first_.sent, {}), now_);
  catalog_.hear(older, delayed, now_);
  EXPECT_EQ(catalog_.machine().counts().refusals, 0);
}

TEST_F(Spine, AnOldDirectoryServesNobodyOnceANodeHasSeenMore) {
  const Rows backup = catalog_.disk;
  commit();
  pass(kTicksPerTimeout);
  const Rows latest = catalog_.disk;
  restart(backup);
  pass(2);
  EXPECT_EQ(first_.uplink.last_refusal(), Cause::kCatalogOld);

  first_.uplink.set_addresses({});
  restart();
  const LoneNode& newcomer = add_node();
  pass(3 * kTicksPerTimeout);
  EXPECT_EQ(newcomer.uplink.last_refusal(), Cause::kCatalogOld);

  first_.uplink.set_addresses(std::array{TestCatalog::address()});
  restart(latest);
  pass(3);
  EXPECT_TRUE(first_.uplink.is_connected());
  EXPECT_TRUE(newcomer.uplink.is_connected());
}

TEST_F(Spine, ANodeThatHasAcceptedAnOldDirectoryAcceptsTheLatestAgain) {
  const Rows backup = catalog_.disk;
  commit();
  LoneNode& witness = add_node();
  const Rows latest = catalog_.disk;
  witness.uplink.set_addresses({});
  restart(backup);
  pass(1);
  ASSERT_TRUE(first_.uplink.is_connected());
  witness.uplink.set_addresses(std::array{TestCatalog::address()});
  pass(1);
  ASSERT_EQ(first_.uplink.last_refusal(), Cause::kCatalogOld);
  restart(latest);
  pass(2);
  EXPECT_TRUE(first_.uplink.is_connected());
}

TEST_F(Spine, AnOldDirectoryAnswersNobodyBeforeEveryNodeInReachHasDialed) {
  commit();
  const Rows backup = catalog_.disk;
  commit();
  add_node();
  restart(backup);
  catalog_.machine().await_witnesses();
  LoneNode& newcomer = add_node();
  const Pending call = newcomer.ask(Patience::kForever);
  pass(kTicksPerTimeout);
  EXPECT_THAT(newcomer.errors, IsEmpty());
}

TEST_F(Spine, ANodeThatHasHeardOfALaterPositionExposesAnOldDirectory) {
  const Rows backup = catalog_.disk;
  const wire::CatalogPosition opening = catalog_.machine().stamp();
  pass(0);
  restart(backup);
  pass(1);
  ASSERT_TRUE(first_.uplink.is_connected());
  first_.uplink.witness(opening);
  pass(kTicksPerTimeout / 2);
  EXPECT_EQ(first_.uplink.last_refusal(), Cause::kCatalogOld);
}

TEST_F(Spine, APositionThatIsOnlyNewToANodeBreaksNoConnection) {
  catalog_.is_paused = true;
  pass(kTicksPerTimeout / 2);
  catalog_.is_paused = false;
  catalog_.run(now_);
  first_.uplink.witness(catalog_.machine().stamp());
  pass(kTicksPerTimeout);
  EXPECT_EQ(first_.connections, 1);
}

TEST_F(Spine, ARestoredCatalogIsRefusedThoughNewNodesHavePushedItsRevisionOn) {
  const Rows backup = catalog_.disk;
  commit();
  pass(kTicksPerTimeout);
  first_.uplink.set_addresses({});
  restart(backup);
  const LoneNode& newcomer = add_node();
  for (int i = 0; i < 5; ++i) commit();
  first_.uplink.set_addresses(std::array{TestCatalog::address()});
  pass(3 * kTicksPerTimeout);
  EXPECT_EQ(first_.uplink.last_refusal(), Cause::kCatalogOld);
  EXPECT_FALSE(newcomer.uplink.is_connected());

  first_.uplink.set_addresses({});
  pass(kTicksPerTimeout + 4);
  EXPECT_TRUE(newcomer.uplink.is_connected());
}

TEST_F(Spine, ACopyFromManyStartsAgoIsOldForGood) {
  commit();
  const Rows backup = catalog_.disk;
  for (int i = 0; i < 4; ++i) {
    commit();
    pass(kTicksPerTimeout);
    restart();
  }
  restart(backup);
  pass(2);
  EXPECT_TRUE(catalog_.machine().history().is_outdated);
}

TEST_F(Spine, ACopyFromBeforeEveryNodesStartIsOldForGood) {
  commit();
  const Rows backup = catalog_.disk;
  first_.uplink.set_addresses({});
  for (int i = 0; i < 30; ++i) {
    restart();
    commit();
  }
  add_node();
  restart(backup);
  pass(4);
  EXPECT_TRUE(catalog_.machine().history().is_outdated);
}

TEST_F(Spine, ANodeThatHasFollowedAnOldCopyFurtherDoesNotRuinTheLatest) {
  const Rows backup = catalog_.disk;
  commit();
  pass(kTicksPerTimeout);
  const Rows latest = catalog_.disk;
  first_.uplink.set_addresses({});
  restart(backup);
  LoneNode& astray = add_node();
  for (int i = 0; i < 5; ++i) commit();
  pass(kTicksPerTimeout);

  first_.uplink.set_addresses(std::array{TestCatalog::address()});
  restart(latest);
  pass(2);
  EXPECT_EQ(astray.uplink.last_refusal(), Cause::kCatalogOld);
  astray.uplink.set_addresses({});
  restart();
  pass(4);
  EXPECT_TRUE(first_.uplink.is_connected());
}

TEST_F(Spine, RowsThatGoBackUnderADeposedLeaderAreRefusedByItAndByItsNodes) {
  const Rows backup = catalog_.disk;
  commit();
  pass(kTicksPerTimeout);
  const wire::CatalogPosition seen = first_.uplink.position();
  catalog_.machine().unload();
  pass(2);
  EXPECT_EQ(first_.uplink.position(), seen);
  ASSERT_TRUE(catalog_.machine().load(backup));
  EXPECT_TRUE(catalog_.machine().disputer());
  restart(backup);
  pass(4);
  EXPECT_EQ(first_.uplink.last_refusal(), Cause::kCatalogOld);
}

TEST_F(Spine, ALeaderThatLostOnlyAnUnconfirmedCommitLeadsAgain) {
  commit();
  catalog_.machine().stamp();
  std::ignore = catalog_.machine().take_round();
  catalog_.machine().unload();
  ASSERT_TRUE(catalog_.machine().load(catalog_.disk));
  pass(4);
  EXPECT_TRUE(first_.uplink.is_connected());
}

TEST_F(Spine, ADialOfAnAddressThatTheCatalogHasLostIsGivenUpAtOnce) {
  LoneNode& newcomer = add_node({{node(50)}});
  pass(1);
  newcomer.uplink.set_addresses(std::array{TestCatalog::address()});
  pass(2);
  EXPECT_TRUE(newcomer.uplink.is_connected());
}

TEST_F(Spine, ADirectoryThatWasMadeAnewIsRefused) {
  Rows other;
  Machine::first_batch(77).apply_to(other);
  restart(other);
  pass(2);
  EXPECT_EQ(first_.uplink.failure().cause, Cause::kCatalogOther);
}

TEST_F(Spine, TheEpochsAreBoundedAndALongAbsentNodeReturns) {
  first_.uplink.set_addresses({});
  for (int i = 0; i < 100; ++i) restart();
  EXPECT_THAT(catalog_.machine().history().epochs, SizeIs(1));
  for (std::size_t i = 0; i < History::kMostEpochs + 10; ++i) {
    restart();
    commit();
  }
  EXPECT_THAT(catalog_.machine().history().epochs, SizeIs(History::kMostEpochs));
  first_.uplink.set_addresses(std::array{TestCatalog::address()});
  pass(2);
  EXPECT_TRUE(first_.uplink.is_connected());
}

TEST_F(Spine, TheNodesOfAnEndedClusterAreToldSoEvenAfterARestart) {
  const std::uint64_t ended = first_.uplink.cluster();
  catalog_.machine().end_cluster();
  pass(0);
  EXPECT_EQ(first_.uplink.last_refusal(), Cause::kCatalogEnded);
  restart();
  pass(4);
  EXPECT_EQ(first_.uplink.last_refusal(), Cause::kCatalogEnded);
  EXPECT_THAT(add_node().uplink.cluster(), testing::Not(testing::AnyOf(0, ended)));
}

TEST_F(Spine, AMemberPassesOnItsCatalogAndAClusterOfOneRefuses) {
  const auto join = [this](LoneNode& member) -> LoneNode& {
    LoneNode& newcomer = add_node({{member.context.settings.self}});
    const PeerId own = member.link;
    EXPECT_TRUE(member.uplink.on_message(catalog_caller(PeerId{9}), first_in(newcomer.sent)));
    newcomer.inbox = std::exchange(member.sent, {});
    member.link = own;
    pass(0);
    return newcomer;
  };
  EXPECT_EQ(join(first_).uplink.cluster(), first_.uplink.cluster());
  EXPECT_EQ(join(add_node(std::nullopt)).uplink.last_refusal(), Cause::kAlone);
}

TEST_F(Spine, WhileTheCatalogIsDeadAMemberIsSeldomAskedAndNeverBlamed) {
  LoneNode& newcomer = add_node({{node(50)}});
  int asked = 0;
  newcomer.answer_elsewhere = [&](const Address& /*member*/) {
    ++asked;
    newcomer.sent.clear();
    newcomer.inbox =
        encoded(wire::CatalogWelcome{.refusal = Cause::kNotCatalog}, {TestCatalog::address()});
  };
  pass(0);
  ASSERT_TRUE(newcomer.uplink.is_connected());
  catalog_.kill();
  for (int tick = 0; tick < 100; ++tick) {
    pass(1);
    EXPECT_EQ(newcomer.uplink.failure().node, TestCatalog::address());
    EXPECT_EQ(newcomer.uplink.failure().cause, Cause::kCatalogAway);
  }
  EXPECT_THAT(asked, testing::AllOf(testing::Gt(1), testing::Lt(8)));
}

TEST_F(Spine, ACallFindsTheLeaderBehindASilentCatalogAndAStandby) {
  LoneNode& newcomer = add_node({{node(50), node(51), TestCatalog::address()}});
  newcomer.answer_elsewhere = [&](const Address& other) {
    newcomer.sent.clear();
    if (other == node(51))
      newcomer.inbox = encoded(wire::CatalogWelcome{.refusal = Cause::kCatalogAway});
  };
  const Pending call = newcomer.ask(Patience::kTimeout);
  pass(kTicksPerTimeout / 4);
  ASSERT_THAT(newcomer.errors, SizeIs(1));
  EXPECT_EQ(newcomer.errors[0].code, ErrorCode::kInvalidArgument);
}

TEST_F(Spine, BehindASlowDiskARoundStopsGrowingAndEveryRequestIsStillAnswered) {
  catalog_.is_paused = true;
  const std::string notice(kMiB, 'x');
  for (std::size_t bytes = 0; bytes <= Machine::kLargestRound; bytes += notice.size())
    catalog_.machine().notify(*first_.session, wire::CatalogRefusal{}, notice);
  const Pending call = first_.ask(Patience::kForever);
  pass(0);
  EXPECT_EQ(catalog_.machine().counts().refusals, 0);
  catalog_.is_paused = false;
  pass(2);
  EXPECT_THAT(first_.errors, SizeIs(1));
}

TEST_F(Spine, AClusterOfOneHasItsCatalogInsideAndIsNeverWoken) {
  LoneNode& alone = add_node(std::nullopt);
  const Pending call = alone.ask(Patience::kTimeout);
  pass(0);
  EXPECT_THAT(alone.errors, SizeIs(1));
  EXPECT_EQ(alone.connections, 1);
  EXPECT_THAT(alone.sent, IsEmpty());
  EXPECT_EQ(alone.uplink.deadline(), kNever);
}

TEST_F(Spine, WithoutATimeoutOfItsOwnTheCatalogTakesTheLongestOfItsNodes) {
  Machine machine({.takes_nodes_timeout = true}, now_);
  ASSERT_TRUE(machine.load(catalog_.disk));
  const auto connect = [&](std::uint32_t ms) {
    const SessionId id = machine.open();
    const Buffer hello = encoded(wire::CatalogHello{.incarnation = ms, .timeout_ms = ms});
    EXPECT_TRUE(machine.on_message(id, first_in(hello)));
    return id;
  };
  const SessionId patient = connect(30'000);
  connect(1000);
  EXPECT_EQ(machine.options().timeout, std::chrono::seconds(30));
  machine.on_closed(patient);
  EXPECT_EQ(machine.options().timeout, std::chrono::seconds(1));
}

TEST(CatalogRows, AnOlderRowReadsAsZeroAtItsEndAndACutOneAsDamaged) {
  const Fields row = Fields().add(std::uint64_t{7}).add_list(std::string("label"));
  FieldReader older(row.bytes());
  EXPECT_EQ(older.take<std::uint64_t>(), 7);
  EXPECT_EQ(older.take_list<std::string>(), "label");
  EXPECT_EQ(older.take<std::uint32_t>(), 0);
  EXPECT_THAT(older.take_list<std::vector<int>>(), IsEmpty());
  EXPECT_FALSE(older.is_damaged());

  FieldReader cut(row.bytes().first(row.bytes().size() - 1));
  cut.take<std::uint64_t>();
  EXPECT_EQ(cut.take_list<std::string>(), "");
  EXPECT_TRUE(cut.is_damaged());
}

}  // namespace
}  // namespace plasmid::catalog
