#include "os/socket_table.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <cstring>

namespace plasmid::os {
namespace {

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

// Calls getsockname() or getpeername(). Gives the family, or zero.
template <class Call>
std::uint8_t read_end(Call call, int socket, void* ip, __be16& port) {
  sockaddr_in6 v6{};
  socklen_t length = sizeof v6;
  if (call(socket, reinterpret_cast<sockaddr*>(&v6), &length) != 0) return 0;
  port = v6.sin6_port;
  if (v6.sin6_family == AF_INET6) {
    std::memcpy(ip, &v6.sin6_addr, sizeof v6.sin6_addr);
  } else {
    sockaddr_in v4{};
    std::memcpy(&v4, &v6, sizeof v4);
    std::memcpy(ip, &v4.sin_addr, sizeof v4.sin_addr);
  }
  return static_cast<std::uint8_t>(v6.sin6_family);
}

}  // namespace

// As a test, this asks for the sockets that are in no state. The kernel should say there are none.
std::optional<SocketTable> SocketTable::open() {
  Fd kernel(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  struct {
    nlmsghdr header;
    int error;
  } end{};
  const bool works =
      ask(kernel, {.sdiag_family = AF_INET, .sdiag_protocol = IPPROTO_TCP}, NLM_F_DUMP, end) &&
      end.header.nlmsg_type == NLMSG_DONE && end.error == 0;
  return works ? std::optional(SocketTable(std::move(kernel))) : std::nullopt;
}

std::optional<uid_t> SocketTable::user_at_other_end(int socket) const {
  inet_diag_req_v2 request{.sdiag_protocol = IPPROTO_TCP,
                           .id = {.idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}};
  read_end(getsockname, socket, request.id.idiag_dst, request.id.idiag_dport);
  request.sdiag_family =
      read_end(getpeername, socket, request.id.idiag_src, request.id.idiag_sport);
  struct {
    nlmsghdr header;
    inet_diag_msg found;
  } answer{};
  // One that no process has open is said to be root's, and a listener may be found in its stead.
  const bool is_open = ask(kernel_, request, 0, answer) &&
                       answer.header.nlmsg_type == SOCK_DIAG_BY_FAMILY &&
                       answer.found.idiag_state == TCP_ESTABLISHED && answer.found.idiag_inode != 0;
  return is_open ? std::optional(answer.found.idiag_uid) : std::nullopt;
}

}  // namespace plasmid::os
