#include "node/memory/oom_guard.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <functional>
#include <system_error>

#include "base/containers.h"
#include "node/log.h"
#include "os/cgroup_arrivals.h"
#include "os/mapping.h"
#include "os/process.h"

namespace plasmid {
namespace {

namespace fs = std::filesystem;

// At -1000 the kernel could kill nothing in a cgroup that has only the node, and it would hang.
constexpr int kLowestScore = -999;
constexpr int kHighestScore = 1000;
// With a smaller share, a node is the largest process only in a crowd of over 250.
constexpr int kLeastShare = 5;
// The pause between two looks for new processes, which keeps them to about 1% of a core. Below
// this share it is longer, so that all the nodes that fit in a cgroup cost no more than 32.
constexpr int kShareForLeastPause = 1000 / 32;
constexpr auto kLeastPause = std::chrono::milliseconds(50);
constexpr auto kPauseForEachProcess = std::chrono::milliseconds(1);

std::string score_path(pid_t pid) { return fmt::format("/proc/{}/oom_score_adj", pid); }

std::optional<int> score_of(pid_t pid) {
  int score = 0;
  return std::ifstream(score_path(pid)) >> score ? std::optional(score) : std::nullopt;
}

bool set_score(pid_t pid, int score) {
  const os::Fd file(open(score_path(pid).c_str(), O_WRONLY | O_CLOEXEC));
  const std::string text = std::to_string(score);
  return file && write(file.get(), text.data(), text.size()) > 0;
}

// Even without privileges, a process may undo a raise, such as another node has given its parent.
int lower_own_score() {
  int own = score_of(getpid()).value_or(0);
  for (int refused = kLowestScore - 1; refused + 1 < own;) {
    const int middle = refused + ((own - refused) / 2);
    (set_score(getpid(), middle) ? own : refused) = middle;
  }
  return own;
}

// This process's memory, in thousandths of `all`, rounded up. The kernel rounds a thousandth down
// to whole pages.
int share_of(std::uint64_t all) {
  std::uint64_t bytes = 0;
  for (const char* name : {"VmRSS:", "VmSwap:", "VmPTE:"})
    bytes += os::read_kibibytes("/proc/self/status", name).value_or(0);
  const std::uint64_t pages = std::max<std::uint64_t>(all / os::page_size() / 1000, 1);
  return static_cast<int>(std::min(bytes, all) / (pages * os::page_size())) + 1;
}

// A node, a catalog, or `plasmid slurm` or its srun, whose end would be that of all the job's
// nodes.
bool keeps_objects_alive(pid_t pid) {
  using namespace std::string_view_literals;
  std::string words;
  std::getline(std::ifstream(fmt::format("/proc/{}/cmdline", pid)), words);
  return pid == getpid() ||
         std::ranges::any_of(
             std::array{"plasmid\0node\0"sv, "plasmid\0catalog\0"sv, "-m\0plasmid\0slurm\0"sv,
                        "-m\0plasmid.commands.slurm\0"sv},
             [&](std::string_view each) { return words.find(each) != std::string::npos; });
}

// A score below the node's own is an administrator's choice, and stays. Another user's cannot be
// changed.
bool raise_score(pid_t pid, int own, int wanted) {
  wanted = std::min(wanted, kHighestScore);
  const auto score = score_of(pid);
  return score && *score >= own && *score < wanted && !keeps_objects_alive(pid) &&
         set_score(pid, wanted);
}

void for_each_group(const fs::path& group, const std::function<void(const fs::path&)>& act) {
  act(group);
  std::error_code error;  // Groups come and go.
  for (fs::directory_iterator each(group, error), end; !error && each != end;
       each.increment(error)) {
    if (each->is_directory(error)) for_each_group(each->path(), act);
  }
}

// The outermost group of whose limit the node has a large share, and its largest share of any.
// With a raise for each limit, the processes of an inner group would be the outer one's victims.
struct Watched {
  std::string path;
  int share = 0;
};

Watched watched_cgroup() {
  Watched watched;
  for (const os::MemoryLimit& each : os::memory_limits()) {
    const int share = share_of(each.limit);
    if (share >= kLeastShare) watched = {each.path, std::max(share, watched.share)};
  }
  return watched;
}

// A newcomer may have forked before it was ranked, so a raise brings another look.
void rank_newcomers(const Watched& watched, int own, os::CgroupArrivals& arrivals,
                    Set<pid_t>& seen) {
  constexpr int kMostLooks = 4;
  bool has_raised = !watched.path.empty();
  for (int look = 0; look < kMostLooks && std::exchange(has_raised, false); ++look) {
    for_each_group(watched.path, [&](const fs::path& group) {
      if (watched.share >= kShareForLeastPause) arrivals.watch(group);
      std::ifstream members(group / "cgroup.procs");
      for (pid_t pid = 0; members >> pid;) {
        if (seen.insert(pid).second && raise_score(pid, own, own + watched.share))
          has_raised = true;
      }
    });
  }
}

}  // namespace

OomGuard::OomGuard(bool is_enabled) {
  if (!is_enabled) return;
  own_ = for_workers_ = lower_own_score();
  if (own_ <= kLowestScore) return;
  const int share = share_of(os::read_kibibytes("/proc/meminfo", "MemTotal:").value_or(UINT64_MAX));
  if (share >= kLeastShare) for_workers_ += share;
  if (watched_cgroup().path.empty()) return;
  try {
    thread_ = std::jthread(std::bind_front(&OomGuard::watch_cgroups, this));
  } catch (const std::system_error&) {
    log::warn("oom_unguarded", "no thread can be started, so the kernel may kill the node first");
  }
}

void OomGuard::rank_worker(pid_t worker) const {
  if (for_workers_ > own_) raise_score(worker, own_, for_workers_);
}

// Children inherit a score, so only a process that enters from outside lacks one for a moment.
void OomGuard::watch_cgroups(const std::stop_token& stop) const {
  os::CgroupArrivals arrivals;
  while (!stop.stop_requested()) {
    // Another node may have seen this process just before it became a node.
    if (score_of(getpid()) > own_) set_score(getpid(), own_);
    const Watched watched = watched_cgroup();
    Set<pid_t> seen;
    rank_newcomers(watched, own_, arrivals, seen);
    const Duration pause = kLeastPause + (std::ssize(seen) * kPauseForEachProcess);
    const int slower = std::max(1, kShareForLeastPause / std::max(watched.share, kLeastShare));
    const Time until = os::now() + (slower * pause);
    while (arrivals.wait(until - os::now(), stop)) rank_newcomers(watched, own_, arrivals, seen);
  }
}

}  // namespace plasmid
