// The public value types: addresses, errors and refs.
#include "plasmid/ref.h"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <sodium/utils.h>

#include <algorithm>
#include <array>

#include "base/bytes.h"
#include "plasmid/address.h"
#include "plasmid/error.h"

namespace plasmid {
namespace {

constexpr std::array<std::uint8_t, 12> kMappedPrefix{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};
constexpr std::array<std::uint8_t, 16> kIpv6Loopback{0, 0, 0, 0, 0, 0, 0, 0,
                                                     0, 0, 0, 0, 0, 0, 0, 1};

constexpr std::string_view kTextPrefix = "plasmid:";
constexpr int kBase64 = sodium_base64_VARIANT_URLSAFE_NO_PADDING;

struct Packed {
  Ref ref;
  std::uint64_t check = 0;
};

Packed pack(const Ref& ref) { return {ref, checksum_of(bytes_of(ref))}; }

std::array<std::uint8_t, 3> short_digest(const Address& address) {
  const std::uint64_t hash = 1 + (hash_value(address) % 0xffffff);
  return load<std::array<std::uint8_t, 3>>(bytes_of(hash));
}

tl::unexpected<Error> malformed(std::string_view why) {
  return fail(ErrorCode::kInvalidArgument,
              fmt::format("malformed ref: {}; pass all of what str(ref) or bytes(ref) gave", why));
}

}  // namespace

Address Address::from_ipv4(std::uint32_t ipv4, std::uint16_t port) {
  Address address{.port = port};
  std::ranges::copy(kMappedPrefix, address.ip.begin());
  const std::uint32_t big_endian = htonl(ipv4);
  std::memcpy(&address.ip[kMappedPrefix.size()], &big_endian, sizeof big_endian);
  return address;
}

bool Address::is_ipv4() const {
  return std::equal(kMappedPrefix.begin(), kMappedPrefix.end(), ip.begin());
}

bool Address::is_loopback() const { return is_ipv4() ? ip[12] == 127 : ip == kIpv6Loopback; }

bool Address::is_wildcard() const { return ip == Address{}.ip || ip == from_ipv4(0, 0).ip; }

std::string Address::to_string() const {
  if (is_ipv4()) return fmt::format("{}.{}.{}.{}:{}", ip[12], ip[13], ip[14], ip[15], port);
  std::array<char, INET6_ADDRSTRLEN> text{};
  inet_ntop(AF_INET6, ip.data(), text.data(), text.size());
  return fmt::format("[{}]:{}", text.data(), port);
}

std::size_t hash_value(const Address& address) { return checksum_of(bytes_of(address)); }

std::string_view name_of(ErrorCode code) {
  switch (code) {
    case ErrorCode::kObjectLost:
      return "ObjectLost";
    case ErrorCode::kOwnerDied:
      return "OwnerDied";
    case ErrorCode::kObjectFreed:
      return "ObjectFreed";
    case ErrorCode::kObjectCorrupt:
      return "ObjectCorrupt";
    case ErrorCode::kStoreFull:
      return "StoreFull";
    case ErrorCode::kNodeUnreachable:
      return "NodeUnreachable";
    case ErrorCode::kTimeout:
      return "Timeout";
    case ErrorCode::kCancelled:
      return "Cancelled";
    case ErrorCode::kInvalidArgument:
      return "InvalidArgument";
    case ErrorCode::kJobEnded:
      return "JobEnded";
    case ErrorCode::kKeyExists:
      return "KeyExists";
    case ErrorCode::kSystem:
      break;
  }
  return "System";
}

std::string ObjectId::to_string() const {
  return fmt::format("{:016x}-{}", static_cast<std::uint64_t>(owner), number);
}

std::size_t hash_value(const ObjectId& id) {
  constexpr std::uint64_t kOdd = 0x9e3779b97f4a7c15;  // Keeps neighbouring owners' ids apart.
  return (static_cast<std::uint64_t>(id.owner) * kOdd) + id.number;
}

void Ref::set_second(const Address& holder) { second = short_digest(holder); }

bool Ref::is_second(const Address& holder) const { return second == short_digest(holder); }

std::string Ref::to_bytes() const {
  const Packed packed = pack(*this);
  return {reinterpret_cast<const char*>(&packed), sizeof packed};
}

std::string Ref::to_string() const {
  const Packed packed = pack(*this);
  std::array<char, sodium_base64_ENCODED_LEN(sizeof packed, kBase64)> text{};
  sodium_bin2base64(text.data(), text.size(), reinterpret_cast<const unsigned char*>(&packed),
                    sizeof packed, kBase64);
  return fmt::format("{}{}", kTextPrefix, text.data());
}

Result<Ref> Ref::from_bytes(Bytes bytes) {
  if (bytes.size() != sizeof(Packed)) {
    return malformed(fmt::format("it has {} bytes, not {}", bytes.size(), sizeof(Packed)));
  }
  const auto packed = load<Packed>(bytes);
  if (packed.check != pack(packed.ref).check) return malformed("it was altered");
  if (packed.ref.kind > RefKind::kOfJob)
    return malformed("it comes from a later version of Plasmid");
  return packed.ref;
}

Result<Ref> Ref::parse(std::string_view text) {
  if (!text.starts_with(kTextPrefix)) {
    return malformed(fmt::format("it does not start with \"{}\"", kTextPrefix));
  }
  text.remove_prefix(kTextPrefix.size());
  std::array<unsigned char, sizeof(Packed)> bytes{};
  std::size_t length = 0;
  if (sodium_base642bin(bytes.data(), bytes.size(), text.data(), text.size(), "\r\n", &length,
                        nullptr, kBase64) != 0) {
    return malformed("it was cut short or altered");
  }
  return from_bytes(std::as_bytes(std::span(bytes).first(length)));
}

}  // namespace plasmid
