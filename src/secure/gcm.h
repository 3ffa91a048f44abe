// AES-256-GCM with the nonces of Noise. Intel's ipsec-mb computes it if the build has that library
// and the processor has VAES, and otherwise OpenSSL does. See journal/encryption.md.
#pragma once

#include <openssl/types.h>
#include <sodium/utils.h>

#include <array>
#include <optional>
#include <string_view>

#include "base/bytes.h"

namespace plasmid::secure {

inline constexpr std::size_t kTagBytes = 16;

// Key material. Each copy wipes itself.
template <std::size_t kSize>
struct Secret : std::array<std::byte, kSize> {
  ~Secret() { sodium_memzero(this->data(), kSize); }
};

// As the C libraries take bytes.
inline const std::uint8_t* raw(Bytes bytes) {
  return reinterpret_cast<const std::uint8_t*>(bytes.data());
}
inline std::uint8_t* raw_room(MutableBytes bytes) {
  return reinterpret_cast<std::uint8_t*>(bytes.data());
}

// The tables of one key. They are made faster than they would be fetched from memory, so a Gcm
// lives on the stack.
class Gcm {
 public:
  enum class Engine : std::uint8_t { kOpenSsl, kVaesAvx2, kVaesAvx512 };

  // The engines before it work too. Nothing if there is no VAES, and OpenSSL is set to forbid GCM.
  static std::optional<Engine> fastest();
  static std::string_view name(Engine engine);

  explicit Gcm(const Secret<32>& key, Engine engine = fastest().value());
  Gcm(const Gcm&) = delete;
  Gcm& operator=(const Gcm&) = delete;
  ~Gcm();

  // `sealed` is kTagBytes longer than `plain`. They begin at the same byte, or do not overlap.
  // No `nonce` may be used twice with one key.
  void seal(std::uint64_t nonce, Bytes associated, Bytes plain, MutableBytes sealed);
  // After a failure, `plain` holds bytes that nobody may use.
  [[nodiscard]] bool open(std::uint64_t nonce, Bytes associated, Bytes sealed, MutableBytes plain);

 private:
  const Engine engine_;
  EVP_CIPHER_CTX* openssl_ = nullptr;
  alignas(64) Secret<1536> tables_;  // ipsec-mb's.
};

}  // namespace plasmid::secure
