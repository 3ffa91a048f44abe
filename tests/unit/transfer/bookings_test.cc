#include "unit/core_fixture.h"

namespace plasmid {
namespace {

// The store has room for 32 parts. Peer N makes call N for tenant N, and a lower N is older.
class BookedRoom : public CoreFixture {
 protected:
  using enum wire::Booked::Answer;
  using Answers = std::vector<wire::Booked::Answer>;
  static constexpr std::uint64_t kPart = 256 * kKiB;

  Answers answers_to(std::uint32_t peer) {
    Answers answers;
    for (const auto& booked : take<wire::Booked>(sent_to(peer))) answers.push_back(booked.answer);
    return answers;
  }

  Answers ask(std::uint32_t peer, std::uint64_t parts, std::uint64_t tenant = 0) {
    hear(peer, encoded(wire::Book{.call = peer,
                                  .began_at_ns = peer,
                                  .tenant = wire::Tenant{tenant == 0 ? peer : tenant},
                                  .bytes = parts * kPart}));
    return answers_to(peer);
  }

  void begin(std::uint32_t peer) {
    hear(peer, encoded(wire::Book{peer, wire::Book::Step::kBegin}));
  }
  void end(std::uint32_t peer) { hear(peer, encoded(wire::Book{peer, wire::Book::Step::kEnd})); }

  // A call of this node, which cannot fall silent.
  void book_here(std::uint32_t call, std::uint64_t parts, bool begins) {
    transfer_.bookings().on_book(
        kSelf,
        {.call = call, .began_at_ns = call, .tenant = wire::Tenant{call}, .bytes = parts * kPart});
    core_.flush();
    if (begins) transfer_.bookings().on_book(kSelf, {call, wire::Book::Step::kBegin});
  }

  void scatter(std::uint32_t home, std::uint64_t bytes) {
    hear_worker(encoded(wire::Scatter{1, wire::Scatter::Booking::kIfLarge},
                        {wire::HomeShare{.home = node(home), .bytes = bytes}}));
  }

  // None while the batch waits.
  std::optional<Cause> allocate(std::uint64_t bytes, wire::Tag call = 1) {
    hear_worker(encoded(wire::Allocate{next_tag_++, 0, 0, call}, {bytes}));
    const auto done = take<wire::Done>(replies());
    return done.empty() ? std::nullopt : std::optional(done[0].items[0].failure.cause);
  }

  wire::Tag next_tag_ = 100;
};

TEST_F(BookedRoom, AShareIsGrantedWholeOrNotAtAll) {
  EXPECT_EQ(ask(1, 20), Answers{kGranted});
  EXPECT_EQ(ask(2, 20), Answers{kWaiting});
  end(1);
  EXPECT_EQ(answers_to(2), Answers{kGranted});
  EXPECT_EQ(ask(3, 33), Answers{kNeverFits});
}

TEST_F(BookedRoom, AnOlderCallGetsAYoungerOnesGrantOnceThatIsGivenBack) {
  ASSERT_EQ(ask(2, 20), Answers{kGranted});
  EXPECT_EQ(ask(1, 20), Answers{kWaiting});
  EXPECT_EQ(answers_to(2), Answers{kRevoked});
  EXPECT_EQ(ask(2, 20), Answers{kWaiting});
  EXPECT_EQ(answers_to(1), Answers{kGranted});
}

TEST_F(BookedRoom, ACallThatBeganBeforeItsRevocationKeepsItsRoom) {
  ask(2, 20);
  ask(1, 20);
  begin(2);
  EXPECT_EQ(answers_to(1), Answers{});
  end(2);
  EXPECT_EQ(answers_to(1), Answers{kGranted});
}

TEST_F(BookedRoom, OnlyOtherTenantsMustLeaveRoomForReaders) {
  ask(1, 16);
  EXPECT_EQ(ask(2, 15), Answers{kWaiting});
  EXPECT_EQ(ask(3, 15, 1), Answers{kGranted});
}

TEST_F(BookedRoom, APutLeavesTheRoomOnlyOfCallsThatHaveBegun) {
  ask(1, 20);
  ASSERT_EQ(allocate(16 * kPart, 0), Cause::kNone);
  EXPECT_EQ(answers_to(1), Answers{kRevoked});
  hear_worker(encoded(wire::Cancel{100}));
  ASSERT_EQ(ask(1, 20), Answers{kGranted});
  begin(1);
  EXPECT_EQ(allocate(16 * kPart, 0), std::nullopt);
  end(1);
  EXPECT_THAT(take<wire::Done>(replies()), SizeIs(1));
}

TEST_F(BookedRoom, APassIsRememberedUntilItsObjectsArrive) {
  Tenants& tenants = transfer_.bookings().tenants();
  const Ref ref = ref_of(1, kPart);
  tenants.note_pass(tenants.tenant_of(ref.id.owner), kPart);
  tenants.survey();
  add_copy(ref, true);
  pass(1);
  tenants.survey();
  EXPECT_EQ(tenants.passed_bytes(), kPart);
}

TEST_F(BookedRoom, NoCallPassesAHeadInTheSecondHalfOfItsTime) {
  book_here(1, 8, true);
  book_here(2, 30, false);
  ASSERT_EQ(allocate(8 * kPart, 0), Cause::kNone);
  transfer_.bookings().on_book(kSelf, {1, wire::Book::Step::kEnd});
  for (int hundredths = 1; hundredths < 100; ++hundredths) {
    pass_time(kTimeout / 100);
    if (hundredths < 50) continue;
    ASSERT_EQ(transfer_.bookings().spare_for(wire::Tenant{4}), 0) << hundredths;
  }
}

TEST_F(BookedRoom, ACallWaitsForAnOlderOneHoweverLongThatSaves) {
  book_here(1, 24, true);
  Bookings::Charge saved;
  ASSERT_TRUE(transfer_.bookings().take(kSelf, 1, wire::Tenant{1}, 24 * kPart));
  transfer_.bookings().charge(saved, 24 * kPart);
  book_here(2, 10, false);
  pass_time(2 * kTimeout);
  EXPECT_EQ(transfer_.bookings().waiting(), 1);
  transfer_.bookings().on_book(kSelf, {1, wire::Book::Step::kEnd});
  pass_time(2 * kTimeout);
  EXPECT_EQ(transfer_.bookings().waiting(), 0);
}

TEST_F(BookedRoom, ASilentCallerLosesItsBooking) {
  ask(1, 30);
  begin(1);
  pass(kTicksPerTimeout);
  EXPECT_EQ(allocate(16 * kPart, 0), Cause::kNone);
}

TEST_F(BookedRoom, ASmallScatterSendsNoMessageAndWaitsForNone) {
  scatter(1, kKiB);
  EXPECT_EQ(allocate(kKiB), Cause::kNone);
  EXPECT_TRUE(take<wire::Book>(sent_to(1)).empty());
}

TEST_F(BookedRoom, AnOfferWithoutABookingIsRefusedInsteadOfWaiting) {
  ask(1, 30);
  wire::Offer offer{ref_of(1, 4 * kPart), 1, wire::Keep::kScattered, wire::QueueId{1}};
  offer.call = 2;
  hear(2, encoded(offer));
  EXPECT_EQ(take<wire::Refused>(sent_to(2)).at(0).failure.cause, Cause::kNotBooked);
}

TEST_F(BookedRoom, ALargeScatterGetsNoBatchUntilItsNodesHaveGranted) {
  scatter(1, 8 * kPart);
  const wire::Book book = take<wire::Book>(sent_to(1)).at(0);
  hear(1, encoded(wire::Booked{book.call, book.round, kWaiting}, {}));
  EXPECT_EQ(allocate(kKiB), std::nullopt);
  hear(1, encoded(wire::Booked{book.call, book.round, kGranted}, {}));
  EXPECT_THAT(take<wire::Done>(replies()), SizeIs(1));
  EXPECT_EQ(take<wire::Book>(sent_to(1)).at(0).step, wire::Book::Step::kBegin);
}

TEST_F(BookedRoom, AStoppedWorkerLosesItsBookingAndMustBeginAgain) {
  scatter(0, 24 * kPart);
  ASSERT_EQ(allocate(kPart), Cause::kNone);
  pass(kTicksPerTimeout / 2);
  ASSERT_EQ(ask(2, 28), Answers{kGranted});
  EXPECT_EQ(allocate(4 * kPart), Cause::kNotBooked);
}

}  // namespace
}  // namespace plasmid
