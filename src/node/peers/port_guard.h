// Keeps other users of this machine from getting between a dialer and the node's port.
//
// While no node listens, anyone can bind the port. He can listen there, take a dial, and pass its
// handshake on once the node is back. Or he can keep his socket bound, and later connect it to the
// port from which a peer is about to dial: TCP then joins the two, and the listener sees nothing.
// Signing both ends of the connection would stop either, but would also stop proxies.
#pragma once

#include <optional>

#include "base/containers.h"
#include "os/process.h"
#include "os/tcp.h"

namespace plasmid {

class PortGuard {
 public:
  // `listening` is what the listener is bound to. REQUIRES: it listens already.
  PortGuard(const Address& listening, const Address& self);

  // For the Answer, so that a dialer can refuse a connection that is older.
  Duration listened() const { return os::now() - since_; }

  // Whether the dialer's own connection, from `source`, ends at another user's socket on this
  // node's port. `socket` is the one on which its Hello came. To find out takes a question to the
  // kernel for each interface, so a `hello` that has been here before is refused without one.
  bool is_intercepted(int socket, const Address& source, std::uint64_t hello);

 private:
  bool is_replay(std::uint64_t hello);

  Address dialed_;
  Time since_ = os::now();
  std::optional<os::SocketTable> sockets_ = os::SocketTable::open();
  Set<std::uint64_t> hellos_;
  Set<std::uint64_t> older_hellos_;
};

}  // namespace plasmid
