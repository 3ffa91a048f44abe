// All that is said on one TCP connection between nodes: first the handshake, and then bytes, which
// are plain or in a RecordStream. Nothing outside this type knows which. The socket stays with the
// caller, who polls it, and who may replace it until the connection has_spoken().
#pragma once

#include <optional>

#include "node/peers/port_guard.h"
#include "node/peers/record_stream.h"
#include "os/process.h"
#include "os/tcp.h"
#include "secure/handshake.h"

namespace plasmid {

class Connection {
 public:
  // `keyring` must last until the handshake has ended. `began` is from before the connect().
  static Connection dial(const wire::Keyring& keyring, const Address& self, const Address& peer,
                         wire::Purpose purpose = wire::Purpose::kUsual, Time began = os::now(),
                         std::uint32_t peer_term = 0);
  // `guard` too must last that long.
  static Connection accept(const wire::Keyring& keyring, const Address& self,
                           PortGuard* guard = nullptr);

  // Goes as far as the socket allows. Returns why the handshake has failed, or kNone. After kReset,
  // nothing is known to be wrong with the peer, and it is to be dialed again. REQUIRES: !is_open()
  Cause shake_hands(int socket, bool readable);
  bool has_spoken() const { return has_spoken_; }
  bool awaits_writable() const {
    return !is_open_ && (owes_hello() || !handshake_.outbox().empty());
  }
  bool is_open() const { return is_open_; }
  const secure::Handshake& handshake() const { return handshake_; }

  // The rest REQUIRE is_open(). One thread may receive while another sends.

  // Sends a dialer's Proof, which was held back to share a packet with the first frame. This must
  // come before any send(). False if the connection has broken.
  bool finish_handshake(int socket, bool more_follows);

  // See os::receive_into() and os::send_from(). REQUIRES: `may_read` or hides_input()
  os::Received receive(int socket, std::span<const MutableBytes> places, bool may_read = true);
  ssize_t send(int socket, Bytes head, std::span<const Extent> payload = {},
               const os::StoreFile& store = {});

  // If so, the reader must go on receiving: a poll of the socket would not wake it.
  bool hides_input() const { return records_ && records_->hides_input(); }

 private:
  Connection(secure::Handshake begun, Time began, PortGuard* guard)
      : handshake_(std::move(begun)), began_(began), guard_(guard) {}

  bool owes_hello() const { return handshake_.is_dialer() && !has_spoken_; }
  bool is_older_than_listener() const;
  bool is_intercepted(int socket) const;
  Cause read_step(int socket);
  Cause write_step(int socket);
  Cause last_failure() const;

  secure::Handshake handshake_;
  Time began_;        // Of a dial.
  PortGuard* guard_;  // Of an acceptor.
  std::optional<RecordStream> records_;
  bool has_spoken_ = false;
  bool is_open_ = false;
};

}  // namespace plasmid
