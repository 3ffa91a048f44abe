// Asks the kernel whose socket is at the other end of a TCP connection within this machine.
#pragma once

#include <sys/types.h>

#include <optional>

#include "os/fd.h"

namespace plasmid::os {

class SocketTable {
 public:
  // Nothing if this kernel cannot tell.
  static std::optional<SocketTable> open();

  // Nothing if that end is on another machine, or has been closed.
  std::optional<uid_t> user_at_other_end(int socket) const;

 private:
  explicit SocketTable(Fd kernel) : kernel_(std::move(kernel)) {}

  Fd kernel_;
};

}  // namespace plasmid::os
