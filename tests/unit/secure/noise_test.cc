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

// The vector for Noise_NNpsk0_25519_AESGCM_SHA256 from vectors/cacophony.txt of the Cacophony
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
     "ca35def5ae56cec33dc2036731ab14896bc4c75dbb07a61f879f8e3afa4c79447c37a89fc1781378"
     "8d30df2d59501d6066f5f8aecc3406bbd9829f2d24a531b1"},
    {"4d757272617920526f746862617264",
     "95ebc60d2b1fa672c1f46a8aa265ef51bfe38e7ccb39ec5be34069f1448088432f29d79368ef9de4"
     "e1ae7a362fb05bf0ad668e026bf5714554497b3a720461"},
    {"462e20412e20486179656b", "7c01e898a6201f36aecee532e29cd0b7f8ffa29d3366ad0dce39a6"},
    {"4361726c204d656e676572", "a9ff535aace3db6a1da1a7fb00fe2de2622bb373abad9fb42c00e0"},
    {"4a65616e2d426170746973746520536179",
     "6cfc49a3e65472edc2d0152abe5ce950170a8a47c959f30bd48b5f0aacf29adbfd"},
    {"457567656e2042f6686d20766f6e2042617765726b",
     "9bc86e6d974ed21ba04604a94aa68de21677eb409ead070c0cd569b069ee19ba142aa4c1a9"},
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
  extend(first, unhex("30fa4109aba37fbbc260d3cb45cdc810"));  // The right tag for that key.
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
