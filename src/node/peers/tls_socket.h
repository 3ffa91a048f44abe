// The socket as OpenSSL sees it. A TLS record holds at most 16 KiB, and a system call for each
// costs more than its cipher, so this moves many records at a time. They pass through buffers that
// belong to the thread: a connection itself holds only what its socket would not take.
#pragma once

#include <openssl/types.h>

#include "base/bytes.h"
#include "base/units.h"

namespace plasmid {

class TlsSocket {
 public:
  // Of records in one system call. With the block that they belong to, they fit a core's cache.
  static constexpr std::size_t kBatchBytes = 192 * kKiB;

  explicit TlsSocket(int socket) : socket_(socket) {}
  TlsSocket(const TlsSocket&) = delete;
  TlsSocket& operator=(const TlsSocket&) = delete;

  int get() const { return socket_; }
  // A new BIO that leads here, or null.
  BIO* make_bio();

  // How many bytes the next read may take from the socket, beyond those that OpenSSL asks for.
  // REQUIRES: OpenSSL will ask for them all before this thread turns to another connection, unless
  // this one fails.
  void allow_read_ahead(std::size_t bytes) { read_ahead_ = std::min(bytes, kBatchBytes); }
  bool has_read_ahead() const { return !ahead_.empty(); }
  void end_reading() {
    read_ahead_ = 0;
    ahead_ = {};
  }

  // What OpenSSL writes during the call waits in the thread's buffer. At other times it writes only
  // the alert with which a connection ends, and that is dropped.
  // REQUIRES: the last flush() succeeded, and the next comes before this thread turns elsewhere.
  template <class Call>
  auto add_to_batch(Call call) {
    is_adding_ = true;
    const auto result = call();
    is_adding_ = false;
    return result;
  }
  // False, with errno, unless all has been sent.
  bool flush();

 private:
  friend struct TlsSocketCallbacks;

  ssize_t read(MutableBytes place);

  const int socket_;
  std::size_t read_ahead_ = 0;
  Bytes ahead_;
  bool has_ended_ = false;
  bool is_adding_ = false;
  Buffer unsent_;
};

}  // namespace plasmid
