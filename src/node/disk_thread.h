// The real Disk: a thread that does the spill file's jobs.
#pragma once

#include <vector>

#include "core/core.h"
#include "node/job_thread.h"
#include "os/disk_file.h"

namespace plasmid {

class DiskThread final : public Disk {
 public:
  // `core` is not used before the first event.
  DiskThread(os::Poller& poller, os::Fd file, MutableBytes memory, Core& core);

  void write(Spans spans) override;
  void read(Spans spans) override;
  void erase(std::vector<Extent> ranges) override;

  bool is_busy() { return thread_.is_busy(); }

 private:
  void finish(const char* attempt, bool succeeded);

  os::DiskFile file_;
  Core& core_;
  int last_logged_ = 0;
  JobThread thread_;
};

}  // namespace plasmid
