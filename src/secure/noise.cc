#include "secure/noise.h"

#include <openssl/crypto.h>
#include <openssl/sha.h>
#include <sodium/crypto_scalarmult_curve25519.h>

#include <limits>

#ifdef PLASMID_HAS_LIB25519
#include <lib25519.h>
#endif

namespace plasmid::secure {
namespace {

constexpr std::string_view kProtocolName = "Noise_NNpsk0_25519_AESGCM_SHA256";
constexpr std::string_view kNameWithoutExchange = "Plain_NNpsk0_none_AESGCM_SHA256";

using Digest = Secret<32>;

// OpenSSL's newer interface allocates for each hash, and libsodium has no use for SHA instructions.
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wdeprecated-declarations"
Digest hash_of(std::initializer_list<Bytes> parts) {
  // In the wheel, OpenSSL examines the processor only when it is started. This option does no more.
  [[maybe_unused]] static const int started = OPENSSL_init_crypto(OPENSSL_INIT_ATFORK, nullptr);
  Digest digest;
  SHA256_CTX state;
  SHA256_Init(&state);
  for (const Bytes part : parts) SHA256_Update(&state, part.data(), part.size());
  SHA256_Final(raw_room(digest), &state);
  sodium_memzero(&state, sizeof state);
  return digest;
}
#pragma GCC diagnostic pop

// RFC 2104, of `data` and then `more`.
Digest hmac(const Digest& key, Bytes data, Bytes more = {}) {
  const auto padded = [&](std::byte pad) {
    Secret<SHA256_CBLOCK> block;
    block.fill(pad);
    for (std::size_t at = 0; at < key.size(); ++at) block[at] ^= key[at];
    return block;
  };
  return hash_of({padded(std::byte{0x5c}), hash_of({padded(std::byte{0x36}), data, more})});
}

std::array<Digest, 2> hkdf(const Digest& chaining_key, Bytes input) {
  const Digest key = hmac(chaining_key, input);
  std::array<Digest, 2> outputs;
  outputs[0] = hmac(key, bytes_of(std::uint8_t{1}));
  outputs[1] = hmac(key, outputs[0], bytes_of(std::uint8_t{2}));
  return outputs;
}

// X25519. share_secret() gives zeros for a public key of low order.
#ifdef PLASMID_HAS_LIB25519
void make_public_key(MutableBytes made, Bytes secret) {
  lib25519_nG_montgomery25519(raw_room(made), raw(secret));
}
void share_secret(MutableBytes shared, Bytes secret, Bytes public_key) {
  lib25519_nP_montgomery25519(raw_room(shared), raw(secret), raw(public_key));
}
#else
void make_public_key(MutableBytes made, Bytes secret) {
  crypto_scalarmult_curve25519_base(raw_room(made), raw(secret));
}
void share_secret(MutableBytes shared, Bytes secret, Bytes public_key) {
  if (crypto_scalarmult_curve25519(raw_room(shared), raw(secret), raw(public_key)) != 0)
    sodium_memzero(shared.data(), shared.size());
}
#endif

}  // namespace

Gcm& Cipher::gcm() { return gcm_ ? *gcm_ : gcm_.emplace(state_.key); }

void Cipher::count_message() {
  if (++state_.messages % kMessagesUnderOneKey != 0) return;
  Secret<32 + kTagBytes> sealed;
  gcm().seal(std::numeric_limits<std::uint64_t>::max(), {}, Secret<32>{}, sealed);
  copy_bytes(Bytes(sealed).first(state_.key.size()), state_.key);
  gcm_.reset();
}

void Cipher::seal(Bytes plain, MutableBytes sealed) {
  gcm().seal(state_.messages, {}, plain, sealed);
  count_message();
}

bool Cipher::open(Bytes sealed, MutableBytes plain) {
  if (!gcm().open(state_.messages, {}, sealed, plain)) return false;
  count_message();
  return true;
}

Noise::Noise(Bytes prologue, Bytes psk, bool exchanges) : exchanges_(exchanges) {
  copy_bytes(std::as_bytes(std::span(exchanges ? kProtocolName : kNameWithoutExchange)), hash_);
  chaining_key_ = hash_;
  mix_hash(prologue);
  // MixKeyAndHash(), less its third output: the token `e` replaces that key before any use.
  const auto [chaining_key, hashed] = hkdf(chaining_key_, psk);
  chaining_key_ = chaining_key;
  mix_hash(hashed);
}

void Noise::mix_hash(Bytes data) { hash_ = hash_of({hash_, data}); }

void Noise::mix_key(Bytes input) {
  const auto [chaining_key, key] = hkdf(chaining_key_, input);
  chaining_key_ = chaining_key;
  key_ = key;
}

// The token `e`, and in the second message `ee`. False for a remote key of low order.
bool Noise::mix_ephemeral(Bytes public_key) {
  mix_hash(public_key);
  mix_key(public_key);
  if (!ephemeral_ || !remote_) return true;
  Secret<32> shared{};
  if (exchanges_) share_secret(shared, *ephemeral_, *remote_);
  ephemeral_.reset();
  mix_key(shared);
  return !exchanges_ || sodium_is_zero(raw(shared), shared.size()) == 0;
}

bool Noise::write(const Secret<kKeyBytes>& ephemeral, Bytes payload, MutableBytes message) {
  ephemeral_ = ephemeral;
  const MutableBytes public_key = message.first(kKeyBytes);
  if (exchanges_) {
    make_public_key(public_key, ephemeral);
  } else {
    copy_bytes(ephemeral, public_key);
  }
  if (!mix_ephemeral(public_key)) return false;
  Gcm(key_).seal(0, hash_, payload, message.subspan(kKeyBytes));
  mix_hash(message.subspan(kKeyBytes));
  return true;
}

bool Noise::read(Bytes message, MutableBytes payload) {
  copy_bytes(message.first(kKeyBytes), remote_.emplace());
  const Bytes sealed = message.subspan(kKeyBytes);
  if (!mix_ephemeral(*remote_) || !Gcm(key_).open(0, hash_, sealed, payload)) return false;
  mix_hash(sealed);
  return true;
}

Session Noise::split(bool is_initiator) const {
  const auto keys = hkdf(chaining_key_, {});
  return {CipherState(keys[is_initiator ? 0 : 1]), CipherState(keys[is_initiator ? 1 : 0])};
}

Secret<32> derive(const Secret<32>& key, Bytes data) { return hmac(key, data); }

}  // namespace plasmid::secure
