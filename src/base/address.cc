#include "plasmid/address.h"

#include <arpa/inet.h>
#include <fmt/core.h>

#include <algorithm>

#include "base/checksum.h"

namespace plasmid {
namespace {

constexpr std::array<std::uint8_t, 12> kMappedPrefix{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};
constexpr std::array<std::uint8_t, 16> kIpv6Loopback{0, 0, 0, 0, 0, 0, 0, 0,
                                                     0, 0, 0, 0, 0, 0, 0, 1};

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

}  // namespace plasmid
