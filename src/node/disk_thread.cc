#include "node/disk_thread.h"

#include <fmt/core.h>

#include <csignal>
#include <cstring>

#include "node/log.h"

namespace plasmid {

DiskThread::DiskThread(os::Poller& poller, os::Fd file, MutableBytes memory, Core& core)
    : file_(std::move(file), memory), core_(core), thread_(poller) {
  std::signal(SIGXFSZ, SIG_IGN);  // A limit on the size of files is just a full disk.
}

void DiskThread::write(Spans spans) {
  thread_.submit([this, spans = std::move(spans)] { finish("write to", file_.write(spans)); });
}

void DiskThread::read(Spans spans) {
  thread_.submit([this, spans = std::move(spans)] { finish("read from", file_.read(spans)); });
}

void DiskThread::erase(std::vector<Extent> ranges) {
  thread_.submit([this, ranges = std::move(ranges)]() mutable { file_.erase(std::move(ranges)); });
}

void DiskThread::finish(const char* attempt, bool succeeded) {
  thread_.hand_back([this, attempt, error = succeeded ? 0 : errno] {
    if (error != 0 && error != std::exchange(last_logged_, error)) {
      log::warn("spill_failed", fmt::format("cannot {} --spill-dir", attempt),
                {{"error", std::strerror(error)}});
    }
    core_.on_disk_done(error == 0);
  });
}

}  // namespace plasmid
