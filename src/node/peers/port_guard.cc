#include "node/peers/port_guard.h"

#include <unistd.h>

#include "node/log.h"
#include "os/accounts.h"

namespace plasmid {

PortGuard::PortGuard(const Address& listening, const Address& self)
    : dialed_{listening.is_wildcard() ? self.ip : listening.ip, listening.port} {}

bool PortGuard::is_replay(std::uint64_t hello) {
  constexpr std::size_t kRemembered = 8192;
  if (hellos_.size() == kRemembered) older_hellos_ = std::exchange(hellos_, {});
  return !hellos_.insert(hello).second || older_hellos_.contains(hello);
}

bool PortGuard::is_intercepted(int socket, const Address& source, std::uint64_t hello) {
  const bool is_direct = os::remote_end(socket) == source && os::local_end(socket) == dialed_;
  if (is_direct || !sockets_) return false;
  if (is_replay(hello)) return true;
  const std::optional<uid_t> user = sockets_->user_of(dialed_, source);
  // Root may run a transparent proxy, and could read the secret anyway.
  if (!user || *user == 0 || (*user == geteuid() && !os::stands_for_many_users(*user)))
    return false;
  log::warn("peer_refused", "another user has a socket on this node's port, and took the dial",
            {{"uid", std::to_string(*user)}});
  return true;
}

}  // namespace plasmid
