#include "secure/noise.h"

#include <sodium/crypto_generichash_blake2b.h>
#include <sodium/crypto_scalarmult_curve25519.h>

#include <limits>

#ifdef PLASMID_HAS_LIB25519
#include <lib25519.h>
#endif

namespace plasmid::secure {
namespace {

constexpr std::string_view kProtocolName = "Noise_NNpsk0_25519_AESGCM_BLAKE2b";
constexpr std::string_view kNameWithoutExchange = "Plasmid_NNpsk0_none_AESGCM_BLAKE2b";

using Digest = Secret<64>;

Digest hash_of(std::initializer_list<Bytes> parts) {
  Digest digest;
  crypto_generichash_blake2b_state state;
  crypto_generichash_blake2b_init(&state, nullptr, 0, digest.size());
  for (const Bytes part : parts) crypto_generichash_blake2b_update(&state, raw(part), part.size());
  crypto_generichash_blake2b_final(&state, raw_room(digest), digest.size());
  sodium_memzero(&state, sizeof state);
  return digest;
}

// RFC 2104, of `data` and then `more`. libsodium has it only for SHA-2, which it computes slowly.
Digest hmac(const Digest& key, Bytes data, Bytes more = {}) {
  const auto padded = [&](std::byte pad) {
    Secret<128> block;
    block.fill(pad);
    for (std::size_t at = 0; at < key.size(); ++at) block[at] ^= key[at];
    return block;
  };
  return hash_of({padded(std::byte{0x5c}), hash_of({padded(std::byte{0x36}), data, more})});
}

template <std::size_t kOutputs>
std::array<Digest, kOutputs> hkdf(const Digest& chaining_key, Bytes input) {
  const Digest key = hmac(chaining_key, input);
  std::array<Digest, kOutputs> outputs;
  Bytes last;
  for (std::uint8_t number = 1; number <= kOutputs; ++number)
    last = outputs[number - 1] = hmac(key, last, bytes_of(number));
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

Secret<32> first_half(Bytes bytes) {
  Secret<32> key;
  copy_bytes(bytes.first(key.size()), key);
  return key;
}

}  // namespace

Gcm& Cipher::gcm() { return gcm_ ? *gcm_ : gcm_.emplace(state_.key); }

void Cipher::count_message() {
  if (++state_.messages % kMessagesUnderOneKey != 0) return;
  Secret<32 + kTagBytes> sealed;
  gcm().seal(std::numeric_limits<std::uint64_t>::max(), {}, Secret<32>{}, sealed);
  state_.key = first_half(sealed);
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
  const auto [chaining_key, hashed] = hkdf<2>(chaining_key_, psk);
  chaining_key_ = chaining_key;
  mix_hash(hashed);
}

void Noise::mix_hash(Bytes data) { hash_ = hash_of({hash_, data}); }

void Noise::mix_key(Bytes input) {
  const auto [chaining_key, key] = hkdf<2>(chaining_key_, input);
  chaining_key_ = chaining_key;
  key_ = first_half(key);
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
  const auto keys = hkdf<2>(chaining_key_, {});
  return {CipherState(first_half(keys[is_initiator ? 0 : 1])),
          CipherState(first_half(keys[is_initiator ? 1 : 0]))};
}

Secret<32> derive(Bytes key, Bytes data) {
  Secret<32> derived;
  crypto_generichash_blake2b(raw_room(derived), derived.size(), raw(data), data.size(), raw(key),
                             key.size());
  return derived;
}

}  // namespace plasmid::secure
