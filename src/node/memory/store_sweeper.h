// A process that frees the store's unread pages if the node is killed.
//
// A worker's thread usually does that. But the forked child of a worker that has ended keeps the
// whole file alive, and has no such thread. So a sweeper runs for as long as there is such a child,
// or a worker that has forked with views and could end together with the node.
#pragma once

#include <string_view>

#include "os/store_file.h"

namespace plasmid {

class StoreSweeper {
 public:
  // Given this argument, the program must call run().
  static constexpr std::string_view kArgument = "--sweep-store";

  explicit StoreSweeper(const os::StoreFile& store) : store_(store) {}

  // Does nothing if one is running, or if the system refuses. It may be called again.
  void start();
  void dismiss();

  // The sweeper's side. Returns its exit status.
  static int run();

 private:
  const os::StoreFile& store_;
  os::Fd line_;  // A byte on it dismisses the sweeper, and its end tells of the node's.
};

}  // namespace plasmid
