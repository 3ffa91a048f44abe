#include "os/tcp.h"

#include <fmt/core.h>
#include <ifaddrs.h>
#include <linux/ethtool.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <linux/tcp.h>
#include <net/if.h>
#include <netdb.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/sendfile.h>
#include <sys/socket.h>

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <charconv>
#include <cstring>
#include <memory>

#include "base/units.h"

namespace plasmid::os {
namespace {

// A socket's states. The C library's header names them, but its tcp_info is too old.
constexpr std::uint8_t kEstablished = 1;
constexpr std::uint8_t kListening = 10;

constexpr int kMostUnsent = 256 * kKiB;  // So that little payload lies ahead of a message.

constexpr int kLongestIdle = 32767;  // The most seconds that the kernel takes.

using Vectors = boost::container::static_vector<iovec, 512>;

struct SocketAddress {
  explicit SocketAddress(const Address& address) {
    if (address.is_ipv4()) {
      v4 = {.sin_family = AF_INET, .sin_port = htons(address.port)};
      std::memcpy(&v4.sin_addr, &address.ip[12], sizeof v4.sin_addr);
    } else {
      v6 = {.sin6_family = AF_INET6, .sin6_port = htons(address.port)};
      std::memcpy(&v6.sin6_addr, address.ip.data(), address.ip.size());
    }
  }

  union {
    sockaddr any;
    sockaddr_in v4;
    sockaddr_in6 v6{};
  };
};

Address address_of(const sockaddr& any, std::uint16_t port) {
  if (any.sa_family == AF_INET) {
    return Address::from_ipv4(ntohl(reinterpret_cast<const sockaddr_in&>(any).sin_addr.s_addr),
                              port);
  }
  Address address{.port = port};
  std::memcpy(address.ip.data(), &reinterpret_cast<const sockaddr_in6&>(any).sin6_addr, 16);
  return address;
}

void set_option(const Fd& socket, int level, int option, int value) {
  setsockopt(socket.get(), level, option, &value, sizeof value);
}

// A listener passes these on to the sockets that it accepts.
tcp_info info_of(int socket) {
  tcp_info info{};
  socklen_t length = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &length);
  return info;
}

Fd open_tcp(const SocketAddress& address, Duration unacknowledged_limit) {
  Fd fd(socket(address.any.sa_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!fd) return fd;
  const auto limit = std::chrono::ceil<std::chrono::milliseconds>(unacknowledged_limit);
  set_option(fd, IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(limit.count()));
  // A lost pong is then sent again at even intervals, and gets more tries within that limit.
  set_option(fd, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
  set_option(fd, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_idle_limit(fd.get(), idle_limit(unacknowledged_limit));
  set_option(fd, IPPROTO_TCP, TCP_KEEPINTVL, 1);
  set_option(fd, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(fd, IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMostUnsent);
  set_option(fd, IPPROTO_TCP, TCP_INQ, 1);
  // Grants already pace the senders, so BBR's pacing only costs time. Anyone may choose reno.
  for (const std::string_view name : {"cubic", "reno"}) {
    const auto length = static_cast<socklen_t>(name.size());
    if (setsockopt(fd.get(), IPPROTO_TCP, TCP_CONGESTION, name.data(), length) == 0) break;
  }
  return fd;
}

bool is_ready_for(int socket, short event) {
  pollfd asked{.fd = socket, .events = event};
  return poll(&asked, 1, 0) > 0;
}

iovec vector_of(Bytes bytes) { return {const_cast<std::byte*>(bytes.data()), bytes.size()}; }

// Each call ends in a short packet, so parts that follow each other in the file share one call.
ssize_t send_adjacent(int socket, std::span<const Extent> payload, const StoreFile& store) {
  Extent run{store.remapped->in_file(payload.front()).front().offset, payload.front().length};
  for (const Extent part : payload.subspan(1)) {
    if (part.length < kLeastForSendfile || store.remapped->offset_in_file(part) != run.end()) break;
    run.length += part.length;
  }
  auto offset = static_cast<off_t>(run.offset);
  return sendfile(socket, store.file.get(), &offset, run.length);
}

// The kernel has answered by the time that send() returns.
template <class Answer>
bool ask(const Fd& kernel, const inet_diag_req_v2& request, std::uint16_t flags, Answer& answer) {
  const struct {
    nlmsghdr header;
    inet_diag_req_v2 request;
  } question{
      {sizeof question, SOCK_DIAG_BY_FAMILY, static_cast<std::uint16_t>(NLM_F_REQUEST | flags)},
      request};
  return send(kernel.get(), &question, sizeof question, 0) > 0 &&
         recv(kernel.get(), &answer, sizeof answer, MSG_DONTWAIT) == sizeof answer;
}

// Calls getsockname() or getpeername().
template <class Call>
Address end_of(Call call, int socket) {
  SocketAddress end{Address{}};
  socklen_t length = sizeof end;
  call(socket, &end.any, &length);
  return address_of(end.any,
                    ntohs(end.any.sa_family == AF_INET ? end.v4.sin_port : end.v6.sin6_port));
}

// A socket that no process has open is reported as root's, and the kernel may answer with a
// listener instead. Neither says who has the connection.
std::optional<inet_diag_msg> find_socket(const Fd& kernel, const Address& local,
                                         const Address& remote, unsigned interface) {
  inet_diag_req_v2 request{.sdiag_family = AF_INET6,
                           .sdiag_protocol = IPPROTO_TCP,
                           .id = {.idiag_sport = htons(local.port),
                                  .idiag_dport = htons(remote.port),
                                  .idiag_if = interface,
                                  .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}};
  if (local.is_ipv4()) request.sdiag_family = AF_INET;
  const std::size_t skipped = local.is_ipv4() ? 12 : 0;
  std::memcpy(request.id.idiag_src, &local.ip[skipped], local.ip.size() - skipped);
  std::memcpy(request.id.idiag_dst, &remote.ip[skipped], remote.ip.size() - skipped);
  struct {
    nlmsghdr header;
    inet_diag_msg found;
  } answer{};
  const bool is_open = ask(kernel, request, 0, answer) &&
                       answer.header.nlmsg_type == SOCK_DIAG_BY_FAMILY &&
                       answer.found.idiag_state != kListening && answer.found.idiag_inode != 0;
  return is_open ? std::optional(answer.found) : std::nullopt;
}

// Asks the kernel directly, since /sys may show the interfaces of another network namespace.
bool is_bridge(std::string_view interface) {
  ethtool_drvinfo info{};
  info.cmd = ETHTOOL_GDRVINFO;
  ifreq request{};
  interface.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_data = reinterpret_cast<char*>(&info);
  const Fd fd(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  return ioctl(fd.get(), SIOCETHTOOL, &request) == 0 && std::string_view(info.driver) == "bridge";
}

}  // namespace

Result<HostAndPort> split_name(std::string_view name) {
  const std::size_t colon = name.rfind(':');
  const char* end = name.data() + name.size();
  std::uint16_t port = 0;
  const auto parsed = std::from_chars(name.data() + (colon + 1), end, port);
  if (colon == std::string_view::npos || colon == 0 || parsed.ec != std::errc{} ||
      parsed.ptr != end) {
    return fail(ErrorCode::kInvalidArgument,
                fmt::format("\"{}\" is not an address; write HOST:PORT", name));
  }
  std::string host(name.substr(0, colon));
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  return HostAndPort{std::move(host), port};
}

Result<Address> resolve(std::string_view name) {
  return resolve_all(name).map([](const auto& all) { return all.front(); });
}

Result<std::vector<Address>> resolve_all(std::string_view name) {
  const Result<HostAndPort> parts = split_name(name);
  if (!parts) return fail(parts.error());
  const auto& [host, port] = *parts;
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* first = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &first); error != 0) {
    return fail(ErrorCode::kInvalidArgument,
                fmt::format("cannot find the host of \"{}\": {}", name, gai_strerror(error)));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owned(first, freeaddrinfo);
  std::vector<Address> all;
  for (const addrinfo* each = first; each != nullptr; each = each->ai_next)
    all.push_back(address_of(*each->ai_addr, port));
  if (std::ranges::any_of(all, &Address::is_ipv4))
    std::erase_if(all, std::not_fn(&Address::is_ipv4));
  return all;
}

std::vector<LocalAddress> local_addresses() {
  constexpr unsigned kCarrier =
      1 << 16;  // IFF_LOWER_UP. IFF_RUNNING follows it up to a second late.
  std::vector<LocalAddress> locals;
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) return locals;
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owned(first, freeifaddrs);
  for (const ifaddrs* each = first; each != nullptr; each = each->ifa_next) {
    const int family = each->ifa_addr != nullptr ? each->ifa_addr->sa_family : AF_UNSPEC;
    if ((each->ifa_flags & IFF_UP) == 0 || (family != AF_INET && family != AF_INET6)) continue;
    const Address host = address_of(*each->ifa_addr, 0);
    if (host.ip[0] == 0xfe && (host.ip[1] & 0xc0) == 0x80) continue;
    const bool is_link_local = host.is_ipv4() && host.ip[12] == 169 && host.ip[13] == 254;
    locals.push_back({each->ifa_name, host, (each->ifa_flags & IFF_LOOPBACK) == 0 && !is_link_local,
                      (each->ifa_flags & kCarrier) != 0, is_bridge(each->ifa_name),
                      address_of(*each->ifa_netmask, 0)});
  }
  return locals;
}

std::optional<Address> source_towards(const Address& peer) {
  const SocketAddress remote(peer);
  const Fd fd(socket(remote.any.sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (!fd || connect(fd.get(), &remote.any, sizeof remote) != 0) return std::nullopt;
  return Address{.ip = local_end(fd.get()).ip};
}

Fd bind_tcp(const Address& address, Duration unacknowledged_limit) {
  const SocketAddress local(address);
  Fd fd = open_tcp(local, unacknowledged_limit);
  if (!fd) return fd;
  set_option(fd, SOL_SOCKET, SO_REUSEADDR, 1);
  if (!address.is_ipv4()) set_option(fd, IPPROTO_IPV6, IPV6_V6ONLY, 0);  // [::] takes IPv4 too.
  return bind(fd.get(), &local.any, sizeof local) == 0 ? std::move(fd) : Fd();
}

Fd dial_tcp(const Address& address, Duration unacknowledged_limit) {
  const SocketAddress remote(address);
  Fd fd = open_tcp(remote, unacknowledged_limit);
  if (!fd) return fd;
  const bool started = connect(fd.get(), &remote.any, sizeof remote) == 0 || errno == EINPROGRESS;
  return started ? std::move(fd) : Fd();
}

Address local_end(int socket) { return end_of(getsockname, socket); }
Address remote_end(int socket) { return end_of(getpeername, socket); }

Address remote_host(int socket) { return {.ip = remote_end(socket).ip}; }

std::string remote_host_name(int socket) {
  const std::string name = remote_host(socket).to_string();
  return name.substr(0, name.rfind(':'));
}

std::uint16_t bound_port(int socket) { return local_end(socket).port; }

bool has_hung_up(int socket) { return is_ready_for(socket, POLLRDHUP); }
bool is_readable(int socket) { return is_ready_for(socket, POLLIN); }
bool is_writable(int socket) { return is_ready_for(socket, POLLOUT); }

// SO_RCVBUF is capped at 208 KB on most machines, and stops the kernel's own tuning. A low-water
// mark makes it enlarge the buffer to fit, within tcp_rmem, and the buffer stays when the mark has
// gone.
void widen_receive_buffer(int socket, int bytes) {
  for (const int mark : {bytes, 1}) set_low_water_mark(socket, mark);
}

void set_low_water_mark(int socket, int bytes) {
  setsockopt(socket, SOL_SOCKET, SO_RCVLOWAT, &bytes, sizeof bytes);
}

void set_idle_limit(int socket, Duration limit) {
  const auto idle = std::chrono::ceil<std::chrono::seconds>(limit);
  const int seconds = static_cast<int>(std::min<std::int64_t>(idle.count(), kLongestIdle));
  setsockopt(socket, IPPROTO_TCP, TCP_KEEPIDLE, &seconds, sizeof seconds);
}

Duration round_trip(int socket) { return std::chrono::microseconds(info_of(socket).tcpi_rtt); }

bool is_unacknowledged(int socket, Duration silence) {
  const auto info = info_of(socket);
  return (info.tcpi_unacked > 0 || info.tcpi_probes > 0) &&
         std::chrono::milliseconds(info.tcpi_last_ack_recv) >= silence;
}

bool has_delivered_all(int socket) {
  int bytes = 0;
  return ioctl(socket, SIOCOUTQ, &bytes) == 0 && bytes == 0;
}

bool has_passed_large_packets(int socket) {
  const auto info = info_of(socket);
  return info.tcpi_bytes_acked >= 2 * std::uint64_t{info.tcpi_snd_mss};
}

std::uint32_t packets_out_of_order(int socket) { return info_of(socket).tcpi_rcv_ooopack; }

Received receive_into(int socket, std::span<const MutableBytes> places) {
  Vectors vectors;
  for (const MutableBytes place : places) vectors.push_back(vector_of(place));
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr message{.msg_iov = vectors.data(),
                 .msg_iovlen = vectors.size(),
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const ssize_t count = recvmsg(socket, &message, 0);
  int left = 0;
  if (const cmsghdr* header = count > 0 ? CMSG_FIRSTHDR(&message) : nullptr) {
    std::memcpy(&left, CMSG_DATA(header), sizeof left);
  }
  return {count, left > 0};
}

ssize_t send_from(int socket, Bytes head, std::span<const Extent> payload, const StoreFile& store) {
  Vectors vectors;
  if (!head.empty()) vectors.push_back(vector_of(head));
  const auto is_copied = [&](Extent part) {
    return part.length < kLeastForSendfile || !store.remapped->offset_in_file(part);
  };
  for (; !payload.empty() && is_copied(payload.front()); payload = payload.subspan(1)) {
    vectors.push_back(vector_of(payload.front().of(store.bytes())));
  }
  if (vectors.empty()) return send_adjacent(socket, payload, store);
  const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  return sendmsg(socket, &message, MSG_NOSIGNAL | (payload.empty() ? 0 : MSG_MORE));
}

// To see whether the kernel supports the query, this asks for sockets in no state, of which there
// should be none.
std::optional<SocketTable> SocketTable::open() {
  Fd kernel(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  struct {
    nlmsghdr header;
    int error;
  } end{};
  const bool works =
      kernel &&
      ask(kernel, {.sdiag_family = AF_INET, .sdiag_protocol = IPPROTO_TCP}, NLM_F_DUMP, end) &&
      end.header.nlmsg_type == NLMSG_DONE && end.error == 0;
  return works ? std::optional(SocketTable(std::move(kernel))) : std::nullopt;
}

std::optional<uid_t> SocketTable::user_at_other_end(int socket) const {
  const auto found = find_socket(kernel_, remote_end(socket), local_end(socket), 0);
  if (!found || found->idiag_state != kEstablished) return std::nullopt;
  return found->idiag_uid;
}

// Anyone may bind a socket to an interface, and it is then found only under that interface.
std::optional<uid_t> SocketTable::user_of(const Address& local, const Address& remote) {
  list_interfaces();
  for (const unsigned interface : interfaces_) {
    if (const auto found = find_socket(kernel_, local, remote, interface)) return found->idiag_uid;
  }
  return std::nullopt;
}

// This takes a descriptor, so it may fail.
void SocketTable::list_interfaces() {
  const std::unique_ptr<struct if_nameindex, decltype(&if_freenameindex)> list(if_nameindex(),
                                                                               if_freenameindex);
  if (!list) return;
  interfaces_ = {0};
  for (const auto* each = list.get(); each->if_index != 0; ++each)
    interfaces_.push_back(each->if_index);
}

}  // namespace plasmid::os
