#include "wire/handshake.h"

#include <sodium/crypto_generichash.h>

namespace plasmid::wire {

// The label keeps the key apart from any other use of the secret, as by earlier versions.
Key key_from_secret(std::string_view secret) {
  constexpr std::string_view kLabel = "plasmid noise psk";
  Key key;
  crypto_generichash(key.data(), key.size(), reinterpret_cast<const std::uint8_t*>(secret.data()),
                     secret.size(), reinterpret_cast<const std::uint8_t*>(kLabel.data()),
                     kLabel.size());
  return key;
}

}  // namespace plasmid::wire
