#include "secure/gcm.h"

#include <openssl/evp.h>
#include <sodium/core.h>
#include <sodium/crypto_verify_16.h>
#include <sodium/runtime.h>

#include <boost/endian/buffers.hpp>

#include "base/check.h"

#ifdef PLASMID_HAS_IPSEC_MB
#include <intel-ipsec-mb.h>

// The library exports these, but declares only their siblings. Its own choice among them would link
// 13 MB of other algorithms, and would pass over VAES on a Zen 3, for want of GFNI. GCM uses none.
extern "C" {
decltype(aes_gcm_precomp_256_sse) aes_gcm_precomp_256_vaes_avx2, aes_gcm_precomp_256_vaes_avx512;
decltype(aes_gcm_enc_256_sse) aes_gcm_enc_256_vaes_avx2, aes_gcm_enc_256_vaes_avx512,
    aes_gcm_dec_256_vaes_avx2, aes_gcm_dec_256_vaes_avx512;
}
#endif

namespace plasmid::secure {
namespace {

using Engine = Gcm::Engine;

struct Iv {
  explicit Iv(std::uint64_t nonce) : count(nonce) {}
  const std::uint8_t* data() const { return zeros.data(); }

  std::array<std::uint8_t, 4> zeros{};
  boost::endian::big_uint64_buf_t count;
};
static_assert(sizeof(Iv) == 12);

const EVP_CIPHER* openssl_cipher() {
  static const EVP_CIPHER* const cipher = EVP_CIPHER_fetch(nullptr, "AES-256-GCM", nullptr);
  return cipher;
}

// Writes `tag` when it seals, and checks it when it opens.
bool run_openssl(EVP_CIPHER_CTX* context, bool seals, const Iv& iv, Bytes associated, Bytes from,
                 MutableBytes to, void* tag) {
  int count = 0;
  const auto add = [&](std::uint8_t* out, Bytes in) {
    return in.empty() ||
           EVP_CipherUpdate(context, out, &count, raw(in), static_cast<int>(in.size())) == 1;
  };
  return EVP_CipherInit_ex(context, nullptr, nullptr, nullptr, iv.data(), seals ? 1 : 0) == 1 &&
         add(nullptr, associated) && add(raw_room(to), from) &&
         (seals || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_SET_TAG, kTagBytes, tag) == 1) &&
         EVP_CipherFinal_ex(context, nullptr, &count) == 1 &&
         (!seals || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_GET_TAG, kTagBytes, tag) == 1);
}

#ifdef PLASMID_HAS_IPSEC_MB
// libsodium also asks whether the kernel saves the wide registers.
Engine widest_engine() {
  const auto has = [](std::uint64_t wanted) {
    return (imb_get_feature_flags() & wanted) == wanted;
  };
  const bool has_vaes = sodium_init() >= 0 && sodium_runtime_has_avx2() != 0 &&
                        has(IMB_CPUFLAGS_AVX2 | IMB_FEATURE_VAES | IMB_FEATURE_VPCLMULQDQ);
  if (!has_vaes) return Engine::kOpenSsl;
  const bool has_avx512 = sodium_runtime_has_avx512f() != 0 && has(IMB_CPUFLAGS_AVX512);
  return has_avx512 ? Engine::kVaesAvx512 : Engine::kVaesAvx2;
}

// The AVX2 code leaves the registers' upper halves set, which slows SSE code on Intel's processors.
[[gnu::target("avx")]] void leave_avx() { __builtin_ia32_vzeroupper(); }

template <std::size_t kSize>
void make_tables(Engine engine, const Secret<32>& key, Secret<kSize>& room) {
  static_assert(sizeof(gcm_key_data) <= kSize);
  auto* tables = reinterpret_cast<gcm_key_data*>(room.data());
  aes_keyexp_256_enc_avx2(key.data(), tables->expanded_keys);
  (engine == Engine::kVaesAvx2 ? aes_gcm_precomp_256_vaes_avx2
                               : aes_gcm_precomp_256_vaes_avx512)(tables);
  leave_avx();
}

// Writes `tag` either way.
void run_vaes(Engine engine, Bytes tables, bool seals, const Iv& iv, Bytes associated, Bytes from,
              MutableBytes to, std::uint8_t* tag) {
  const auto run = engine == Engine::kVaesAvx2
                       ? (seals ? aes_gcm_enc_256_vaes_avx2 : aes_gcm_dec_256_vaes_avx2)
                       : (seals ? aes_gcm_enc_256_vaes_avx512 : aes_gcm_dec_256_vaes_avx512);
  gcm_context_data state;
  run(reinterpret_cast<const gcm_key_data*>(tables.data()), &state, raw_room(to), raw(from),
      from.size(), iv.data(), raw(associated), associated.size(), tag, kTagBytes);
  leave_avx();
}
#else
Engine widest_engine() { return Engine::kOpenSsl; }
void make_tables(auto&&...) { check(false, "this build has the engine"); }
void run_vaes(auto&&...) { check(false, "this build has the engine"); }
#endif

}  // namespace

// A node that has VAES never loads OpenSSL's configuration or providers.
std::optional<Engine> Gcm::fastest() {
  static const Engine engine = widest_engine();
  if (engine == Engine::kOpenSsl && openssl_cipher() == nullptr) return std::nullopt;
  return engine;
}

std::string_view Gcm::name(Engine engine) {
  if (engine == Engine::kOpenSsl) return "openssl";
  return engine == Engine::kVaesAvx2 ? "vaes-avx2" : "vaes-avx512";
}

Gcm::Gcm(const Secret<32>& key, Engine engine) : engine_(engine) {
  if (engine != Engine::kOpenSsl) {
    make_tables(engine, key, tables_);
    return;
  }
  openssl_ = EVP_CIPHER_CTX_new();
  check(openssl_ != nullptr &&
            EVP_CipherInit_ex(openssl_, openssl_cipher(), nullptr, raw(key), nullptr, 1) == 1,
        "OpenSSL takes a key");
}

Gcm::~Gcm() {
  if (openssl_ != nullptr) EVP_CIPHER_CTX_free(openssl_);
}

void Gcm::seal(std::uint64_t nonce, Bytes associated, Bytes plain, MutableBytes sealed) {
  check(sealed.size() == plain.size() + kTagBytes, "sealing adds a tag");
  std::uint8_t* tag = raw_room(sealed.last(kTagBytes));
  if (openssl_ != nullptr) {
    check(run_openssl(openssl_, true, Iv(nonce), associated, plain, sealed, tag), "OpenSSL seals");
    return;
  }
  // The library would answer a bad argument by doing nothing, and plaintext would then be sent.
  constexpr std::array<std::uint8_t, kTagBytes> kUnset{};
  std::ranges::copy(kUnset, tag);
  run_vaes(engine_, tables_, true, Iv(nonce), associated, plain, sealed, tag);
  check(crypto_verify_16(tag, kUnset.data()) != 0, "ipsec-mb seals");
}

bool Gcm::open(std::uint64_t nonce, Bytes associated, Bytes sealed, MutableBytes plain) {
  check(sealed.size() == plain.size() + kTagBytes, "opening takes a tag away");
  using Tag = std::array<std::uint8_t, kTagBytes>;
  Tag given = load<Tag>(sealed.last(kTagBytes));
  const Bytes body = sealed.first(plain.size());
  if (openssl_ != nullptr)
    return run_openssl(openssl_, false, Iv(nonce), associated, body, plain, given.data());
  // The library reports a bad argument only by leaving this alone, and that must not pass.
  Tag computed = given;
  computed[0] ^= 1;
  run_vaes(engine_, tables_, false, Iv(nonce), associated, body, plain, computed.data());
  return crypto_verify_16(computed.data(), given.data()) == 0;
}

}  // namespace plasmid::secure
