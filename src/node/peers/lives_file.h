// The proof that a node's earlier lives have ended. Each life writes its incarnation into a file
// beside its socket, which it keeps locked until it ends. So whoever gets the lock on the same
// running kernel knows that all who wrote there have ended. journal/lives.md has the alternatives.
//
// The file also has the last life's acquaintances, which hold after a reboot too. So a node that
// systemd has given a StateDirectory keeps it there.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "cluster/membership/acquaintances.h"
#include "os/fd.h"
#include "plasmid/address.h"

namespace plasmid {

class LivesFile {
 public:
  // A file that cannot be had or trusted proves nothing, which only delays the freeing of memory.
  LivesFile(const std::string& socket, const Address& name, std::uint64_t incarnation);

  // The latest few that had this name.
  const std::vector<std::uint64_t>& ended() const { return ended_; }
  const membership::Acquaintances& recalled() const { return recalled_; }
  // It may wait for a disk, and any thread may call it.
  void write(const membership::Acquaintances& acquaintances) const;
  void remove();

 private:
  std::string path_;
  Address name_;
  os::Fd locked_;
  std::vector<std::uint64_t> ended_;
  membership::Acquaintances recalled_;
};

}  // namespace plasmid
