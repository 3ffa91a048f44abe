// The proof that a node's earlier lives have ended. Each life writes its incarnation into a file
// beside its socket, which it keeps locked until it ends. So whoever gets the lock on the same
// running kernel knows that all who wrote there have ended. journal/lives.md has the alternatives.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "os/fd.h"
#include "plasmid/address.h"

namespace plasmid {

class LivesFile {
 public:
  // A file that cannot be had or trusted proves nothing, so the node waits for its name.
  LivesFile(const std::string& socket, const Address& name, std::uint64_t incarnation);

  // The latest few that had this name.
  const std::vector<std::uint64_t>& ended() const { return ended_; }
  void remove();

 private:
  std::string path_;
  os::Fd locked_;
  std::vector<std::uint64_t> ended_;
};

}  // namespace plasmid
