#include "secure/handshake.h"

#include "unit/support.h"

namespace plasmid::secure {
namespace {

using wire::key_from_secret;
using wire::Keyring;
using wire::Purpose;

const Keyring kOurs{{key_from_secret("ours")}, false, 7, 1};
const Keyring kOursEncrypted{kOurs.keys, true, 7, 1};

// X25519 ignores some bits of the first byte.
Seed seed(int number) { return {{std::byte{0}, static_cast<std::byte>(number)}}; }

Handshake dial(const Keyring& keyring, const Address& to = node(2), int number = 1,
               Purpose purpose = Purpose::kUsual, std::uint32_t peer_term = 0) {
  Handshake handshake = Handshake::dial(keyring, node(1), to, seed(number), purpose, peer_term);
  handshake.say_hello({});
  return handshake;
}

Handshake dialer(std::string_view secret = "ours", const Address& to = node(2), int number = 1) {
  return dial({{key_from_secret(secret)}, false, 7, 1}, to, number);
}

Handshake encrypting_dialer(int number = 1) { return dial(kOursEncrypted, node(2), number); }

Handshake acceptor(int number = 2, const Keyring& keyring = kOurs) {
  return Handshake::accept(keyring, node(2), seed(number));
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
    const Meeting meeting{dial(kOurs, node(2), 1, {}, expected_term), acceptor(2, theirs)};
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
  Handshake dialer = dial(kOurs);
  Handshake acceptor =
      Handshake::accept(kOurs, node(2), seed(2), std::chrono::milliseconds(kMilliseconds));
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
  EXPECT_THAT(meeting.hello, SizeIs(116));
  EXPECT_THAT(meeting.answer, SizeIs(64));
  EXPECT_THAT(meeting.proof, SizeIs(16));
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
       {Meeting{encrypting_dialer()}, Meeting{dialer(), acceptor(2, kOursEncrypted)}}) {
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

TEST(Handshake, EveryByteOfEveryMessageCounts) {
  for (const Keyring& keyring : {kOurs, kOursEncrypted}) {
    const Meeting sound{dial(keyring), acceptor(2, keyring)};
    const std::array said{sound.hello, sound.answer, sound.proof};
    for (std::size_t step = 0; step < said.size(); ++step) {
      for (std::size_t at = 0; at < said[step].size(); ++at) {
        Buffer altered = said[step];
        altered[at] ^= std::byte{1};
        Handshake side = step == 1 ? dial(keyring) : acceptor(2, keyring);
        if (step == 2) tell(side, sound.hello);
        tell(side, altered);
        EXPECT_NE(side.failure(), Cause::kNone) << "byte " << at << " of message " << step;
      }
    }
  }
}

TEST(Handshake, VersionsConnectIfTheLaterStillSpeaksTheEarlierAndEachLearnsTheOthers) {
  const auto at = [](std::uint16_t version, std::uint16_t oldest) {
    return Keyring{kOurs.keys, true, 7, 1, version, oldest};
  };
  for (const auto& [one, other, connects] :
       {std::tuple(at(40, 40), at(41, 40), true), std::tuple(at(40, 39), at(41, 40), true),
        std::tuple(at(40, 39), at(41, 41), false), std::tuple(at(40, 39), at(42, 41), false)}) {
    for (const auto& [ours, theirs] : {std::pair(one, other), std::pair(other, one)}) {
      const Meeting meeting{dial(ours), acceptor(2, theirs)};
      EXPECT_EQ(meeting.calling.failure(), connects ? Cause::kNone : Cause::kWrongVersion);
      EXPECT_EQ(meeting.called.succeeded(), connects);
      EXPECT_EQ(meeting.called.peer_version(), ours.version);
      EXPECT_EQ(meeting.calling.peer_version(), connects ? theirs.version : 0);
    }
  }
}

TEST(Handshake, AVersionCannotBeLoweredOnTheWay) {
  const Keyring keyring{kOurs.keys, true, 7, 1, 41, 40};
  Buffer hello = Meeting{dial(keyring)}.hello;
  hello[4] = std::byte{40};
  Handshake called = acceptor(2, keyring);
  tell(called, hello);
  EXPECT_EQ(called.failure(), Cause::kWrongSecret);
}

TEST(Handshake, AReleaseWithShorterMessagesIsRefusedAndItsRefusalIsUnderstood) {
  Buffer hello = Meeting{}.hello;
  hello[4] = std::byte{35};
  hello.resize(92);
  Handshake called = acceptor();
  Buffer refusal = tell(called, hello);
  EXPECT_EQ(called.failure(), Cause::kWrongVersion);
  refusal.resize(56);
  Handshake calling = dialer();
  tell(calling, refusal);
  EXPECT_EQ(calling.failure(), Cause::kWrongVersion);
}

TEST(Handshake, AHelloForAnotherSocketHasAnotherEphemeralKey) {
  Handshake calling = encrypting_dialer();
  const Buffer first = calling.outbox();
  calling.say_hello(node(9));
  const auto key_in = [](Bytes hello) {
    return hello.last(Noise::kOverhead).first(Noise::kKeyBytes);
  };
  EXPECT_FALSE(std::ranges::equal(key_in(first), key_in(calling.outbox())));
  EXPECT_TRUE((Meeting{std::move(calling), acceptor(2, kOursEncrypted)}.called.succeeded()));
}

TEST(Handshake, AnAnswerCannotBeSplicedOntoAConnectionForAnotherPurpose) {
  Handshake for_probes = dial(kOurs, node(2), 1, Purpose::kProbes);
  tell(for_probes, Meeting{}.answer);
  EXPECT_EQ(for_probes.failure(), Cause::kWrongSecret);
}

TEST(Handshake, TheFirstKeyIsOfferedAndAllAreAccepted) {
  const Keyring both{{key_from_secret("new"), key_from_secret("ours")}, false, 7, 1};
  const Meeting with_old{dialer(), acceptor(2, both)};
  EXPECT_TRUE(with_old.called.succeeded());
  EXPECT_EQ(with_old.called.key(), key_from_secret("ours"));
  EXPECT_EQ(Meeting{dial(both)}.calling.failure(), Cause::kWrongSecret);
}

TEST(Handshake, TheKeysOfRecordsAreSharedAndFreshAndNeverSent) {
  const auto meet = [](int dialers, int acceptors) {
    return Meeting{encrypting_dialer(dialers), acceptor(acceptors, kOursEncrypted)};
  };
  Meeting meeting = meet(1, 2);
  const auto [out, in] = meeting.calling.take_session();
  const Session theirs = meeting.called.take_session();
  EXPECT_TRUE(theirs.receiving.key == out.key && theirs.sending.key == in.key);
  EXPECT_TRUE(out.key != in.key);
  EXPECT_EQ(out.messages, 1) << "the Proof's nonce is not used again";
  EXPECT_TRUE(meet(3, 2).calling.take_session().sending.key != out.key);
  EXPECT_TRUE(meet(1, 3).calling.take_session().sending.key != out.key);
  for (const Buffer& said : {meeting.hello, meeting.answer, meeting.proof}) {
    for (const Secret<32>& key : {out.key, in.key, seed(2)})
      EXPECT_TRUE(std::ranges::search(said, key).empty());
  }
}

TEST(Handshake, AStrangerWithAnotherProtocolIsToldNothing) {
  Handshake called = acceptor();
  EXPECT_THAT(tell(called, Buffer(200, std::byte{'G'})), IsEmpty());
  EXPECT_EQ(called.failure(), Cause::kUnreachable);
}

TEST(Handshake, AReplayedDialerFails) {
  const Meeting recorded;
  Handshake called = acceptor(3);
  tell(called, recorded.hello);
  tell(called, recorded.proof);
  EXPECT_EQ(called.failure(), Cause::kWrongSecret);
}

TEST(Handshake, AReplayedAcceptorFails) {
  Handshake calling = dialer("ours", node(2), 3);
  tell(calling, Meeting{}.answer);
  EXPECT_EQ(calling.failure(), Cause::kWrongSecret);
}

TEST(Handshake, NoSignatureThatWasSeenStandsInForTheProof) {
  const Meeting seen;
  for (const Buffer& message : {seen.hello, seen.answer}) {
    Handshake called = acceptor();
    tell(called, seen.hello);
    tell(called, Buffer(message.end() - kTagBytes, message.end()));
    EXPECT_EQ(called.failure(), Cause::kWrongSecret);
  }
}

TEST(Handshake, AHelloReflectedToItsSenderIsRefused) {
  Handshake itself = Handshake::accept(kOurs, node(1), seed(3));
  tell(itself, Meeting{}.hello);
  EXPECT_EQ(itself.failure(), Cause::kWrongName);
}

}  // namespace
}  // namespace plasmid::secure
