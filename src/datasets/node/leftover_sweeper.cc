#include "datasets/node/leftover_sweeper.h"

#include <condition_variable>
#include <mutex>
#include <system_error>

#include "os/dataset_home.h"

namespace plasmid {
namespace {

constexpr auto kInterval = std::chrono::seconds(1);

void sweep(const std::stop_token& stop, std::vector<std::filesystem::path> homes) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stopped;
  while (!homes.empty() &&
         !stopped.wait_for(lock, stop, kInterval, [&] { return stop.stop_requested(); })) {
    std::erase_if(homes, [](const auto& home) { return !os::sweep_datasets(home); });
  }
}

}  // namespace

std::jthread start_leftover_sweeper() {
  std::vector<std::filesystem::path> homes = os::DatasetHome::list();
  std::erase_if(homes, [](const auto& home) { return !os::sweep_datasets(home); });
  if (homes.empty()) return {};
  try {
    return std::jthread(sweep, std::move(homes));
  } catch (const std::system_error&) {
    return {};
  }
}

}  // namespace plasmid
