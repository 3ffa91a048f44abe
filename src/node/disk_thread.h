// The real Disk: a thread that does the spill file's jobs in order, so that the node never waits
// for one.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "node/core.h"
#include "os/disk_file.h"
#include "os/poller.h"

namespace plasmid {

class DiskThread final : public Disk, private os::Poller::Handler {
 public:
  // `core` is not used before the first event.
  DiskThread(os::Poller& poller, os::Fd file, MutableBytes memory, Core& core);

  void write(Spans spans) override;
  void read(Spans spans) override;
  void erase(std::vector<Extent> ranges) override;

 private:
  struct Finished {
    const char* attempt;
    int error;  // Zero, or an errno.
  };

  void on_ready(bool readable, bool writable) override;
  void submit(std::function<void()> job);
  void work(const std::stop_token& stop);
  void finish(const char* attempt, bool succeeded);

  os::DiskFile file_;
  Core& core_;
  os::PolledFd wake_;
  int last_logged_ = 0;

  std::mutex mutex_;
  std::condition_variable_any has_jobs_;
  std::deque<std::function<void()>> jobs_;
  std::vector<Finished> finished_;

  std::jthread thread_;
};

}  // namespace plasmid
