#pragma once

#include <array>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <string>

namespace plasmid {

// Where a node listens for other nodes. An IPv4 address is kept in its IPv6-mapped form.
struct Address {
  std::array<std::uint8_t, 16> ip{};
  std::uint16_t port = 0;

  // `ipv4` is in host order: 0x7f000001 is 127.0.0.1.
  static Address from_ipv4(std::uint32_t ipv4, std::uint16_t port);

  bool is_ipv4() const;
  bool is_loopback() const;
  bool is_wildcard() const;

  // "10.0.0.1:7000" or "[fd00::1]:7000".
  std::string to_string() const;

  auto operator<=>(const Address&) const = default;
  // The default would call the library's memcmp.
  bool operator==(const Address& other) const {
    return port == other.port && std::memcmp(ip.data(), other.ip.data(), sizeof ip) == 0;
  }
};

std::size_t hash_value(const Address& address);

}  // namespace plasmid
