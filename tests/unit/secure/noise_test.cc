#include "secure/noise.h"

#include <boost/algorithm/hex.hpp>
#include <random>

#include "unit/support.h"

namespace plasmid::secure {
namespace {

Buffer unhex(std::string_view text) {
  const std::string bytes = boost::algorithm::unhex(std::string(text));
  Buffer buffer;
  extend(buffer, std::as_bytes(std::span(bytes)));
  return buffer;
}

Secret<32> secret_of(std::string_view text) {
  Secret<32> secret{};
  copy_bytes(unhex(text), secret);
  return secret;
}

// The vector for Noise_NNpsk0_25519_AESGCM_BLAKE2b from vectors/cacophony.txt of the Cacophony
// library (https://github.com/haskell-cryptography/cacophony, 8ee9d41e), in the public domain.
constexpr std::string_view kPrologue = "4a6f686e2047616c74";
constexpr std::string_view kPsk =
    "54686973206973206d7920417573747269616e20706572737065637469766521";
constexpr std::array<std::string_view, 2> kEphemerals{
    "893e28b9dc6ca8d611ab664754b8ceb7bac5117349a4439a6b0569da977c464a",
    "bbdb4cdbd309f1a1f2e1456967fe288cadd6f712d65dc7b7793d5e63da6b375b"};
// A payload and its ciphertext. The initiator speaks first, and the two take turns.
constexpr std::array<std::pair<std::string_view, std::string_view>, 6> kMessages{{
    {"4c756477696720766f6e204d69736573",
     "ca35def5ae56cec33dc2036731ab14896bc4c75dbb07a61f879f8e3afa4c7944ab67782ba522df52"
     "2e3b26fec332f0247af54ca69936a856158422652c5f2f6c"},
    {"4d757272617920526f746862617264",
     "95ebc60d2b1fa672c1f46a8aa265ef51bfe38e7ccb39ec5be34069f14480884357c12fca03369a58"
     "4fdf46ddf33b8418701bb6c0fb9cf97743064e7dc9f9cc"},
    {"462e20412e20486179656b", "9c7cf240c92984f10f318283aad9fa98f5c609379329386bdcd041"},
    {"4361726c204d656e676572", "d10737813549738317379aa5a89afaa7709f09dea1e86863645037"},
    {"4a65616e2d426170746973746520536179",
     "50d6a3e902be8fb400fe88a3df63bfcb0f0f82d1829c5cadb09eaf58d2363ec110"},
    {"457567656e2042f6686d20766f6e2042617765726b",
     "f9291acf81dab96f88793a2885461fdf2b313fb54b9fbff07d695e0f5280646a75ff8a86ba"},
}};

TEST(Noise, MatchesThePublishedVector) {
  const Noise begun(unhex(kPrologue), unhex(kPsk), true);
  std::array sides{begun, begun};
  std::array<Session, 2> sessions;
  for (std::size_t turn = 0; turn < kMessages.size(); ++turn) {
    const Buffer payload = unhex(kMessages[turn].first);
    const Buffer expected = unhex(kMessages[turn].second);
    Buffer said(expected.size());
    Buffer heard(payload.size());
    const std::size_t from = turn % 2;
    if (turn < 2) {
      ASSERT_TRUE(sides[from].write(secret_of(kEphemerals[from]), payload, said));
      ASSERT_TRUE(sides[1 - from].read(expected, heard));
      sessions = {sides[0].split(true), sides[1].split(false)};
    } else {
      Cipher(sessions[from].sending).seal(payload, said);
      ASSERT_TRUE(Cipher(sessions[1 - from].receiving).open(expected, heard));
    }
    EXPECT_EQ(said, expected) << "message " << turn;
    EXPECT_EQ(heard, payload) << "message " << turn;
  }
}

TEST(Noise, APublicKeyOfLowOrderIsRefused) {
  Buffer first(Noise::kKeyBytes);
  extend(first, unhex("45f13d4306346b2a94f9f8bf3797755a"));  // The right tag for that key.
  Buffer second(Noise::kOverhead);
  Noise responder({}, unhex(kPsk), true);
  ASSERT_TRUE(responder.read(first, {}));
  EXPECT_FALSE(responder.write(secret_of(kEphemerals[1]), {}, second));
}

TEST(Noise, AKeyIsReplacedAsTheSpecificationSaysLongBeforeItWearsOut) {
  const Secret<32> first = secret_of(kPsk);
  Buffer next(32 + kTagBytes);
  Gcm(first).seal(UINT64_MAX, {}, Buffer(32), next);
  CipherState sending{first};
  CipherState receiving{first};
  Cipher sealer(sending);  // One lasts through the change, and the other does not.
  std::vector<std::uint64_t> changes;
  Buffer sealed(kTagBytes);
  for (std::uint64_t message = 1; message <= 140'000; ++message) {
    const Secret<32> before = sending.key;
    sealer.seal({}, sealed);
    ASSERT_TRUE(Cipher(receiving).open(sealed, {}));
    if (sending.key == before) continue;
    changes.push_back(message);
    EXPECT_EQ(std::ranges::equal(sending.key, Bytes(next).first(32)), before == first);
  }
  EXPECT_THAT(changes, testing::ElementsAre(65'536, 131'072));
}

TEST(Gcm, EveryEngineAgreesWithOpenSslAndRejectsAnAlteredByte) {
  std::mt19937_64 random(1);
  const auto some = [&](std::size_t size) {
    Buffer bytes(size);
    for (std::byte& byte : bytes) byte = static_cast<std::byte>(random());
    return bytes;
  };
  for (int engine = 0; engine <= static_cast<int>(Gcm::fastest().value()); ++engine) {
    for (std::size_t size = 0; size <= 16 * kKiB; size += size < 2100 || size > 15'800 ? 1 : 97) {
      Secret<32> key;
      copy_bytes(some(key.size()), key);
      const std::uint64_t nonce = random();
      const Buffer plain = some(size);
      const Buffer associated = some(size % 2 * 64);
      Buffer expected(size + kTagBytes);
      Gcm(key, Gcm::Engine::kOpenSsl).seal(nonce, associated, plain, expected);

      Gcm gcm(key, static_cast<Gcm::Engine>(engine));
      Buffer sealed = plain;
      sealed.resize(expected.size());
      const MutableBytes in_place = MutableBytes(sealed).first(size);
      gcm.seal(nonce, associated, in_place, sealed);
      ASSERT_TRUE(sealed == expected) << "engine " << engine << ", size " << size;
      ASSERT_TRUE(gcm.open(nonce, associated, sealed, in_place));
      ASSERT_TRUE(std::ranges::equal(in_place, plain));
      ASSERT_FALSE(gcm.open(nonce + 1, associated, expected, in_place));
      expected[random() % expected.size()] ^= std::byte{1};
      ASSERT_FALSE(gcm.open(nonce, associated, expected, in_place));
    }
  }
}

}  // namespace
}  // namespace plasmid::secure
