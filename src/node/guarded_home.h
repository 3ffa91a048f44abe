// The directory in which a node makes its datasets. Paths that were given out still lead through
// its name after a cleaner of /dev/shm has removed it, and any user could put his own files there.
// So a thread takes the name again at once. Only a user who is lying in wait can be quicker.
#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "os/dataset_home.h"
#include "os/fd.h"

namespace plasmid {

class GuardedHome {
 public:
  explicit GuardedHome(std::optional<gid_t> group) : group_(group) {}
  GuardedHome(const GuardedHome&) = delete;
  GuardedHome& operator=(const GuardedHome&) = delete;
  ~GuardedHome();

  // One that has its name. It is made if there is none.
  Result<std::shared_ptr<const os::DatasetHome>> get();

 private:
  bool keep_name();
  void start_guard();

  std::optional<gid_t> group_;
  std::mutex mutex_;
  std::shared_ptr<const os::DatasetHome> home_;
  os::Fd events_;
  int watch_ = -1;
  std::jthread guard_;
};

}  // namespace plasmid
