#include "s3/signature.h"

#include <fmt/chrono.h>
#include <fmt/format.h>
#include <sodium/crypto_auth_hmacsha256.h>
#include <sodium/crypto_hash_sha256.h>

#include <algorithm>
#include <array>

namespace plasmid::s3 {
namespace {

using Digest = std::array<std::uint8_t, crypto_hash_sha256_BYTES>;

const std::uint8_t* unsigned_bytes(const void* data) {
  return static_cast<const std::uint8_t*>(data);
}

template <class Key>
Digest hmac(const Key& key, std::string_view text) {
  crypto_auth_hmacsha256_state state{};
  crypto_auth_hmacsha256_init(&state, unsigned_bytes(key.data()), key.size());
  crypto_auth_hmacsha256_update(&state, unsigned_bytes(text.data()), text.size());
  Digest digest{};
  crypto_auth_hmacsha256_final(&state, digest.data());
  return digest;
}

}  // namespace

std::string escape(std::string_view text, std::string_view spared) {
  constexpr std::string_view kUnreserved =
      "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-._~";
  std::string escaped;
  for (const char letter : text) {
    const bool stays = kUnreserved.find(letter) != std::string_view::npos ||
                       spared.find(letter) != std::string_view::npos;
    escaped +=
        stays ? std::string(1, letter) : fmt::format("%{:02X}", static_cast<std::uint8_t>(letter));
  }
  return escaped;
}

std::vector<std::string> sign(const Target& target, const Settings& settings, std::time_t now,
                              std::vector<std::string> headers) {
  if (settings.key_id.empty()) return headers;
  constexpr std::string_view kPayload = "UNSIGNED-PAYLOAD";
  const std::string moment = fmt::format("{:%Y%m%dT%H%M%SZ}", fmt::gmtime(now));
  const std::string day = moment.substr(0, moment.find('T'));
  headers.insert(headers.end(),
                 {"host:" + target.host, fmt::format("x-amz-content-sha256:{}", kPayload),
                  "x-amz-date:" + moment});
  if (!settings.token.empty()) headers.push_back("x-amz-security-token:" + settings.token);
  std::ranges::sort(headers);
  std::string names;
  for (const std::string& header : headers) names += header.substr(0, header.find(':')) + ';';
  names.pop_back();
  const std::string canonical =
      fmt::format("{}\n{}\n{}\n{}\n\n{}\n{}", target.method, target.path, target.query,
                  fmt::join(headers, "\n"), names, kPayload);
  Digest hash{};
  crypto_hash_sha256(hash.data(), unsigned_bytes(canonical.data()), canonical.size());
  const std::string scope = fmt::format("{}/{}/s3/aws4_request", day, settings.region);
  const Digest key =
      hmac(hmac(hmac(hmac("AWS4" + settings.secret, day), settings.region), "s3"), "aws4_request");
  const Digest signature = hmac(
      key, fmt::format("AWS4-HMAC-SHA256\n{}\n{}\n{:02x}", moment, scope, fmt::join(hash, "")));
  headers.push_back(fmt::format(
      "authorization: AWS4-HMAC-SHA256 Credential={}/{}, SignedHeaders={}, Signature={:02x}",
      settings.key_id, scope, names, fmt::join(signature, "")));
  return headers;
}

}  // namespace plasmid::s3
