// Sockets between nodes. All are non-blocking. Calls that return an Fd or a count report failure as
// the system does: an empty Fd or -1, and errno.
#pragma once

#include <sys/types.h>

#include <algorithm>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "os/fd.h"
#include "os/store_file.h"
#include "plasmid/address.h"

namespace plasmid::os {

// Below this, a system call and a packet of its own cost more than the kernel's copy does.
inline constexpr std::uint64_t kLeastForSendfile = 48 << 10;

struct HostAndPort {
  std::string host;
  std::uint16_t port;
};

// "HOST:PORT" or "[IPv6]:PORT".
Result<HostAndPort> split_name(std::string_view name);

// A name with both kinds of address gives its IPv4 one.
Result<Address> resolve(std::string_view name);
// All its addresses of that kind, with that one first.
Result<std::vector<Address>> resolve_all(std::string_view name);

struct LocalAddress {
  std::string interface;
  Address host;     // With no port.
  bool is_outward;  // Neither on the loopback interface nor link-local, as are those that repeat.
  bool has_carrier;
  bool is_bridge;
  Address netmask;
};

// Those of the interfaces that are up. IPv6's link-local ones are left out: an Address has no zone.
std::vector<LocalAddress> local_addresses();
// The host from which a connection to `peer` would come, if there is a route. Nothing is sent.
std::optional<Address> source_towards(const Address& peer);

// A connection breaks when what it sent has gone unacknowledged for `unacknowledged_limit`. Left
// alone, TCP would back off for so long that a healed network still looked cut.
Fd bind_tcp(const Address& address, Duration unacknowledged_limit);
Fd dial_tcp(const Address& address, Duration unacknowledged_limit);

// Zero if it is not known.
Duration round_trip(int socket);
// Whether packets or keepalives await an acknowledgement, and none has come for this long.
bool is_unacknowledged(int socket, Duration silence);
// Whether the far end's kernel has acknowledged all that the socket has taken.
bool has_delivered_all(int socket);
// Whether the peer's kernel has acknowledged two full packets' worth, which is more than a
// connection's first messages. It still answers once the connection has broken.
bool has_passed_large_packets(int socket);
// Those received, which shows loss on the way here. Zero before Linux 5.4.
std::uint32_t packets_out_of_order(int socket);

// After this long an idle connection is probed. Otherwise, if one end closed during a partition,
// the other would never learn of it, and would keep its upload slots and leases.
inline Duration idle_limit(Duration unacknowledged_limit) { return 12 * unacknowledged_limit; }
// With keepalives this early, a cut breaks even an idle connection at `unacknowledged_limit`. The
// kernel counts whole seconds and waits one for an answer, so that takes two at least.
inline Duration short_idle_limit(Duration unacknowledged_limit) {
  using std::chrono::seconds;
  return std::max(std::chrono::floor<seconds>(unacknowledged_limit / 2), seconds(1));
}
inline constexpr std::chrono::seconds kSoonestIdleBreak{2};
void set_idle_limit(int socket, Duration limit);

std::uint16_t bound_port(int socket);
Address local_end(int socket);
Address remote_end(int socket);
// Where a connection comes from, with no port.
Address remote_host(int socket);
std::string remote_host_name(int socket);

// The other end has closed it, though there may be more to read.
bool has_hung_up(int socket);
bool is_readable(int socket);
bool is_writable(int socket);
// Raises the limit of the receive buffer, which by itself takes no memory.
void widen_receive_buffer(int socket, int bytes);
// A poll finds the socket readable only once it holds so many bytes, or has ended.
void set_low_water_mark(int socket, int bytes);

struct Received {
  ssize_t count;
  bool more;  // The socket has more to read, which saves the call that would find out.
};

Received receive_into(int socket, std::span<const MutableBytes> places);

// Sends `head`, then those parts of the store, or as much of them as one system call takes. No
// payload is copied in user space.
ssize_t send_from(int socket, Bytes head, std::span<const Extent> payload, const StoreFile& store);

// Asks the kernel whose socket is at the other end of a TCP connection within this machine.
class SocketTable {
 public:
  // Nothing if this kernel cannot tell.
  static std::optional<SocketTable> open();

  // Nothing if that end is on another machine, or has been closed.
  std::optional<uid_t> user_at_other_end(int socket) const;
  // Of the connected socket with these two ends, if some process has one open.
  std::optional<uid_t> user_of(const Address& local, const Address& remote);

 private:
  explicit SocketTable(Fd kernel) : kernel_(std::move(kernel)) { list_interfaces(); }

  void list_interfaces();

  Fd kernel_;
  std::vector<unsigned> interfaces_{0};  // As last seen. Zero stands for none.
};

}  // namespace plasmid::os
