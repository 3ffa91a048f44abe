#include "os/cgroup_arrivals.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/inotify.h>
#include <unistd.h>

#include <array>
#include <string_view>

#include "os/process.h"

namespace plasmid::os {

CgroupArrivals::CgroupArrivals() : stopped_(eventfd(0, EFD_CLOEXEC)) {}

void CgroupArrivals::watch(const std::filesystem::path& group) {
  if (!events_) events_ = Fd(inotify_init1(IN_CLOEXEC | IN_NONBLOCK));
  inotify_add_watch(events_.get(), group.c_str(), IN_MODIFY | IN_CREATE);
}

bool CgroupArrivals::wait(Duration longest, const std::stop_token& stop) {
  const std::stop_callback wake(stop, [this] { eventfd_write(stopped_.get(), 1); });
  const Time until = now() + longest;
  for (Duration left = longest; left > Duration() && !stop.stop_requested(); left = until - now()) {
    std::array<pollfd, 2> watched{{{stopped_.get(), POLLIN}, {events_.get(), POLLIN}}};
    poll(watched.data(), watched.size(),
         static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(left).count()));
    if (take_events()) return true;
  }
  return false;
}

bool CgroupArrivals::take_events() {
  alignas(inotify_event) std::array<char, 4096> bytes{};
  const ssize_t size = read(events_.get(), bytes.data(), bytes.size());
  for (std::size_t at = 0; std::cmp_less(at, size);) {
    const auto& event = *reinterpret_cast<const inotify_event*>(&bytes[at]);
    const std::string_view name = event.len > 0 ? event.name : "";
    if ((event.mask & IN_ISDIR) != 0 || name == "cgroup.procs" || name == "tasks") return true;
    at += sizeof event + event.len;
  }
  return false;
}

}  // namespace plasmid::os
