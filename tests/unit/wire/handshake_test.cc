#include "wire/handshake.h"

#include "unit/support.h"

namespace plasmid::wire {
namespace {

const Keyring kOurs{{key_from_secret("ours")}, false, 7, 1};
const Keyring kOursEncrypted{kOurs.keys, true, 7, 1};

Handshake dialer(std::string_view secret = "ours", const Address& to = node(2), Nonce nonce = {1}) {
  return Handshake::dial({{key_from_secret(secret)}, false, 7, 1}, node(1), to, nonce);
}

Handshake encrypting_dialer(Nonce nonce = {1}) {
  return Handshake::dial(kOursEncrypted, node(1), node(2), nonce);
}

Handshake acceptor(Nonce nonce = {2}, const Keyring& keyring = kOurs) {
  return Handshake::accept(keyring, node(2), nonce);
}

// Gives it the bytes one at a time, and returns what it says to them.
Buffer tell(Handshake& side, const Buffer& bytes = {}) {
  for (const std::byte byte : bytes) {
    if (side.room().empty()) break;
    side.room().front() = byte;
    side.mark_filled(1);
  }
  return std::exchange(side.outbox(), {});
}

struct Meeting {
  Handshake calling = dialer();
  Handshake called = acceptor();
  Buffer hello = tell(calling);
  Buffer answer = tell(called, hello);
  Buffer proof = tell(calling, answer);
  Buffer afterwards = tell(called, proof);
};

TEST(Handshake, AnotherClusterOrAnotherLifeIsRefusedAndThatIsSilence) {
  const auto outcome = [](std::uint64_t cluster, std::uint32_t term, std::uint32_t expected_term) {
    const Keyring theirs{kOurs.keys, false, cluster, term};
    const Meeting meeting{Handshake::dial(kOurs, node(1), node(2), {1}, {}, expected_term),
                          acceptor({2}, theirs)};
    EXPECT_EQ(meeting.called.succeeded(), meeting.calling.succeeded());
    EXPECT_NE(meeting.called.succeeded(), Failure{.cause = meeting.calling.failure()}.is_silence());
    return meeting.calling.failure();
  };
  EXPECT_EQ(outcome(7, 5, 5), Cause::kNone);
  EXPECT_EQ(outcome(7, 5, 4), Cause::kNone);
  EXPECT_EQ(outcome(8, 5, 5), Cause::kOtherCluster);
  EXPECT_EQ(outcome(7, 4, 5), Cause::kNoMember);
  EXPECT_EQ(outcome(7, 0, 0), Cause::kNoMember);
  EXPECT_EQ(outcome(0, 0, 0), Cause::kNoMember);
}

TEST(Handshake, OnlyTheDialerLearnsHowLongTheAcceptorHasListened) {
  constexpr std::uint32_t kMilliseconds = 123'456'789;
  Handshake dialer = Handshake::dial(kOurs, node(1), node(2), {1});
  Handshake acceptor =
      Handshake::accept(kOurs, node(2), {2}, std::chrono::milliseconds(kMilliseconds));
  const auto pass = [](Handshake& from, Handshake& to) {
    copy_bytes(from.outbox(), to.room());
    to.mark_filled(from.outbox().size());
  };
  pass(dialer, acceptor);
  EXPECT_TRUE(std::ranges::search(acceptor.outbox(), bytes_of(kMilliseconds)).empty());
  pass(acceptor, dialer);
  ASSERT_TRUE(dialer.succeeded());
  EXPECT_EQ(dialer.listened(), std::chrono::milliseconds(kMilliseconds));
}

TEST(Handshake, SucceedsOnBothSidesWithMessagesOfPinnedSizes) {
  const Meeting meeting;
  EXPECT_TRUE(meeting.calling.succeeded() && meeting.called.succeeded());
  EXPECT_EQ(meeting.called.dialer(), node(1));
  EXPECT_THAT(meeting.hello, SizeIs(92));
  EXPECT_THAT(meeting.answer, SizeIs(56));
  EXPECT_THAT(meeting.proof, SizeIs(32));
  EXPECT_THAT(meeting.afterwards, IsEmpty());
}

TEST(Handshake, AWrongSecretIsToldOnlyThat) {
  const Meeting meeting{dialer("theirs")};
  EXPECT_EQ(meeting.calling.failure(), Cause::kWrongSecret);
  EXPECT_EQ(meeting.called.failure(), Cause::kWrongSecret);
  EXPECT_THAT(Bytes(meeting.answer).subspan(8), testing::Each(std::byte{0}));
}

TEST(Handshake, ANodeRefusesACallMeantForAnother) {
  EXPECT_EQ(Meeting{dialer("ours", node(3))}.calling.failure(), Cause::kWrongName);
}

TEST(Handshake, AnotherVersionIsNamedAsTheCause) {
  Buffer hello = Meeting{}.hello;
  hello[4] ^= std::byte{0x80};
  Handshake calling = dialer();
  Handshake called = acceptor();
  tell(calling, tell(called, hello));
  EXPECT_EQ(calling.failure(), Cause::kWrongVersion);
}

TEST(Handshake, TheOtherSettingOfEncryptIsNamedAsTheCause) {
  for (const Meeting& meeting :
       {Meeting{encrypting_dialer()}, Meeting{dialer(), acceptor({2}, kOursEncrypted)}}) {
    EXPECT_EQ(meeting.calling.failure(), Cause::kWrongEncryption);
    EXPECT_EQ(meeting.called.failure(), Cause::kWrongEncryption);
  }
}

TEST(Handshake, EncryptionCannotBeStruckFromAHello) {
  Buffer hello = Meeting{encrypting_dialer()}.hello;
  hello[6] = std::byte{0};
  Handshake called = acceptor();
  tell(called, hello);
  EXPECT_EQ(called.failure(), Cause::kWrongSecret);
}

TEST(Handshake, EveryByteOfAHelloCounts) {
  const Buffer hello = Meeting{}.hello;
  for (std::size_t at = 0; at < hello.size(); ++at) {
    Buffer altered = hello;
    altered[at] ^= std::byte{1};
    Handshake called = acceptor();
    tell(called, altered);
    EXPECT_NE(called.failure(), Cause::kNone) << "byte " << at;
  }
}

TEST(Handshake, AnAnswerCannotBeSplicedOntoAConnectionForAnotherPurpose) {
  Handshake for_probes = Handshake::dial(kOurs, node(1), node(2), {1}, Purpose::kProbes);
  tell(for_probes, Meeting{}.answer);
  EXPECT_EQ(for_probes.failure(), Cause::kWrongSecret);
}

TEST(Handshake, TheFirstKeyIsOfferedAndAllAreAccepted) {
  const Keyring both{{key_from_secret("new"), key_from_secret("ours")}, false, 7, 1};
  const Meeting with_old{dialer(), acceptor({2}, both)};
  EXPECT_TRUE(with_old.called.succeeded());
  EXPECT_EQ(with_old.called.key(), key_from_secret("ours"));
  EXPECT_EQ(Meeting{Handshake::dial(both, node(1), node(2), {1})}.calling.failure(),
            Cause::kWrongSecret);
}

TEST(Handshake, TheKeyForTlsIsSharedAndFreshAndNeverSent) {
  const auto meet = [](Nonce dialers, Nonce acceptors) {
    return Meeting{encrypting_dialer(dialers), acceptor(acceptors, kOursEncrypted)};
  };
  const Meeting meeting = meet({1}, {2});
  const Key key = meeting.calling.key_for_tls();
  EXPECT_EQ(meeting.called.key_for_tls(), key);
  EXPECT_NE(meet({3}, {2}).called.key_for_tls(), key);
  EXPECT_NE(meet({1}, {3}).calling.key_for_tls(), key);
  for (const Buffer& said : {meeting.hello, meeting.answer, meeting.proof}) {
    EXPECT_TRUE(std::ranges::search(said, bytes_of(key)).empty());
  }
}

TEST(Handshake, AStrangerWithAnotherProtocolIsToldNothing) {
  Handshake called = acceptor();
  EXPECT_THAT(tell(called, Buffer(200, std::byte{'G'})), IsEmpty());
  EXPECT_EQ(called.failure(), Cause::kUnreachable);
}

TEST(Handshake, AReplayedDialerFails) {
  const Meeting recorded;
  Handshake called = acceptor({3});
  tell(called, recorded.hello);
  tell(called, recorded.proof);
  EXPECT_EQ(called.failure(), Cause::kWrongSecret);
}

TEST(Handshake, AReplayedAcceptorFails) {
  Handshake calling = dialer("ours", node(2), {3});
  tell(calling, Meeting{}.answer);
  EXPECT_EQ(calling.failure(), Cause::kWrongSecret);
}

TEST(Handshake, NoSignatureThatWasSeenStandsInForTheProof) {
  const Meeting seen;
  for (const Buffer& message : {seen.hello, seen.answer}) {
    Handshake called = acceptor();
    tell(called, seen.hello);
    tell(called, Buffer(message.end() - sizeof(Signature), message.end()));
    EXPECT_EQ(called.failure(), Cause::kWrongSecret);
  }
}

TEST(Handshake, AHelloReflectedToItsSenderIsRefused) {
  Handshake itself = Handshake::accept(kOurs, node(1), {3});
  tell(itself, Meeting{}.hello);
  EXPECT_EQ(itself.failure(), Cause::kWrongName);
}

}  // namespace
}  // namespace plasmid::wire
