// The real FileHost. Committing pages is slow, so a thread does it. It commits a new file's pages
// ahead of the bytes that will land in them, and the store's own pages when a file has gone.
#pragma once

#include <atomic>

#include "core/core.h"
#include "node/job_thread.h"
#include "os/store_file.h"

namespace plasmid {

class PageThread final : public FileHost {
 public:
  // `core` is not used before the first event.
  PageThread(os::Poller& poller, const os::StoreFile& store, Core& core)
      : store_(store), core_(core), thread_(poller) {}

  std::uint64_t most_files() const override;
  bool make(Extent room, std::uint64_t size) override;
  bool move(std::uint64_t from, std::uint64_t to) override { return store_.files->move(from, to); }
  void refill(Extent room) override;
  bool is_stuck() const override { return is_stuck_; }

 private:
  void commit_in_the_end(Extent room);

  const os::StoreFile& store_;
  Core& core_;
  std::atomic<bool> is_stuck_ = false;
  JobThread thread_;
};

}  // namespace plasmid
