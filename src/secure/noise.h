// Noise_NNpsk0_25519_AESGCM_SHA256, as in revision 34 of https://noiseprotocol.org/noise.html,
// whose names this follows.
//
//   -> psk, e
//   <- e, ee
#pragma once

#include <optional>

#include "secure/gcm.h"

namespace plasmid::secure {

// One direction of a connection. It only moves, since a copy would use the same nonces again.
struct CipherState {
  CipherState() = default;
  explicit CipherState(const Secret<32>& first) : key(first) {}
  CipherState(CipherState&&) = default;
  CipherState& operator=(CipherState&&) = default;

  Secret<32> key{};
  std::uint64_t messages = 0;
};

// Seals or opens the next transport messages of one direction, as Gcm does.
class Cipher {
 public:
  // Both ends then call Noise's Rekey(). With records of 16 KiB that is after 2^26 blocks, and
  // RFC 8446 allows 2^34.5.
  static constexpr std::uint64_t kMessagesUnderOneKey = 1 << 16;

  explicit Cipher(CipherState& state) : state_(state) {}

  void seal(Bytes plain, MutableBytes sealed);
  // After a failure the CipherState is of no further use.
  [[nodiscard]] bool open(Bytes sealed, MutableBytes plain);

 private:
  Gcm& gcm();
  void count_message();

  CipherState& state_;
  std::optional<Gcm> gcm_;
};

struct Session {
  CipherState sending;
  CipherState receiving;
};

class Noise {
 public:
  static constexpr std::size_t kKeyBytes = 32;
  static constexpr std::size_t kOverhead = kKeyBytes + kTagBytes;  // Of a handshake message.

  // Without `exchanges` there is no X25519, and so no forward secrecy: a public key is a mere
  // nonce, and `ee` is zeros. That is a protocol of another name, and saves CPU time where only the
  // proof of `psk` is wanted.
  Noise(Bytes prologue, Bytes psk, bool exchanges);

  // The initiator writes and then reads, and the responder reads and then writes. A `message` is
  // kOverhead longer than its `payload`. After a failure the object is of no further use.
  // REQUIRES: `ephemeral` is unpredictable, and is used for no other message.
  [[nodiscard]] bool write(const Secret<kKeyBytes>& ephemeral, Bytes payload, MutableBytes message);
  [[nodiscard]] bool read(Bytes message, MutableBytes payload);

  // REQUIRES: both messages have passed.
  Session split(bool is_initiator) const;

 private:
  void mix_hash(Bytes data);
  void mix_key(Bytes input);
  bool mix_ephemeral(Bytes public_key);

  bool exchanges_;
  Secret<32> chaining_key_{};
  Secret<32> hash_{};
  Secret<32> key_{};  // It seals one message, so its nonce is zero.
  std::optional<Secret<kKeyBytes>> ephemeral_;
  std::optional<std::array<std::byte, kKeyBytes>> remote_;
};

// The HMAC of `data` under `key`, for making one secret from another.
Secret<32> derive(const Secret<32>& key, Bytes data);

}  // namespace plasmid::secure
