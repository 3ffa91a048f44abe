#include "node/page_thread.h"

#include <algorithm>
#include <cstring>

#include "node/log.h"
#include "os/process.h"

namespace plasmid {
namespace {

// Each file splits the store's mapping, and the kernel allows a process 65,530 of those.
constexpr std::uint64_t kMostFiles = 16384;
constexpr Duration kBetweenTries = std::chrono::milliseconds(100);

}  // namespace

// Half of the descriptors are left to peers and workers.
std::uint64_t PageThread::most_files() const {
  return std::clamp<std::uint64_t>(os::descriptor_limit() / 2, 1, kMostFiles);
}

// Nothing waits for these pages, and bytes that come first only land more slowly. The file may have
// been moved by then, which costs no more than that.
bool PageThread::make(Extent room, std::uint64_t size) {
  if (!store_.files->make(room.offset, size)) {
    log::warn("file_failed", "cannot give an object a file of its own",
              {{"error", std::strerror(errno)}});
    return false;
  }
  if (size >= kHugePage) thread_.submit([=, this] { store_.populate({room.offset, size}); });
  return true;
}

// Even closing a large file takes a while.
void PageThread::refill(Extent room) {
  thread_.submit([this, room, file = std::make_shared<os::Fd>(store_.files->take(room.offset))] {
    store_.files->map_store(room);
    *file = {};
    commit_in_the_end(room);
  });
}

void PageThread::commit_in_the_end(Extent room) {
  if (store_.commit(room)) {
    is_stuck_ = false;
    return thread_.hand_back([this, room] { core_.store().on_refilled(room); });
  }
  if (!is_stuck_.exchange(true)) {
    thread_.hand_back([] {
      log::warn("shm_full",
                "something else has filled /dev/shm, and the store is short of pages meanwhile");
    });
  }
  std::this_thread::sleep_for(kBetweenTries);
  thread_.submit([this, room] { commit_in_the_end(room); });
}

}  // namespace plasmid
