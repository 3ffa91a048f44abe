// TLS 1.3 on a non-blocking socket, through OpenSSL. Both ends have a pre-shared key, so there are
// no certificates, and they mix in an ephemeral X25519 exchange, so that a secret which leaks later
// opens no recording. One thread may receive while another sends.
#pragma once

#include <openssl/types.h>

#include <memory>

#include "node/peers/tls_socket.h"
#include "node/threads/brief_lock.h"
#include "os/tcp.h"
#include "wire/handshake.h"

namespace plasmid {

class Tls {
 public:
  enum class Role : std::uint8_t { kClient, kServer };
  enum class Progress : std::uint8_t { kWaiting, kDone, kFailed };

  // Fails if this machine's OpenSSL cannot, or is configured not to, do what is needed.
  static Result<> check_available();

  // `socket` must be newly connected, and must stay open for as long as this object is used.
  Tls(Role role, const wire::Key& key, int socket);

  // To be called at first, and then whenever the socket is readable.
  Progress shake_hands();

  // These two behave as os::receive_into() and os::send_from() do, with `payload` in `memory`. Only
  // authenticated bytes reach `places`. What was not sent must be offered again, unchanged.
  os::Received receive(std::span<const MutableBytes> places);
  ssize_t send(Bytes head, std::span<const Extent> payload, Bytes memory);

  // There may be input which has left the socket, and for which no poll would wake the reader.
  bool hides_input();

 private:
  struct FreeSsl {
    void operator()(SSL* ssl) const;
  };

  friend struct TlsCallbacks;

  static bool can_shake_hands();
  int note_failure(int result);
  ssize_t decrypt(MutableBytes place);
  os::Received decrypt_into(std::span<const MutableBytes> places);
  bool encrypt(Bytes record);

  const wire::Key key_;
  TlsSocket socket_;
  BriefLock lock_;  // Of `ssl_`. It is taken for each record, so neither direction waits long.
  std::unique_ptr<SSL, FreeSsl> ssl_;
  std::uint64_t records_under_key_ = 0;
  std::size_t batched_ = 0;  // Plaintext that has been encrypted, and not yet reported as sent.
};

}  // namespace plasmid
