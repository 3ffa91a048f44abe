#include "datasets/client/file_leases.h"

#include <algorithm>

#include "datasets/client/source_file.h"

namespace plasmid {

bool FileLeases::could_hold(std::size_t files) {
  rlimit limit{};
  return getrlimit(RLIMIT_NOFILE, &limit) == 0 && files + kSpare <= limit.rlim_max;
}

os::Fd FileLeases::open(int directory, const char* path) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  if (files_.size() + kSpare > limit.rlim_cur && limit.rlim_cur < limit.rlim_max) {
    const rlimit raised{limit.rlim_max, limit.rlim_max};
    if (setrlimit(RLIMIT_NOFILE, &raised) == 0) limit_before_ = std::exchange(limit, raised);
  }
  errno = EMFILE;
  if (files_.size() + kSpare > limit.rlim_cur) return {};
  return os::Fd(openat(directory, path, kToReadMaster));
}

void FileLeases::restore_limit() {
  if (const auto before = std::exchange(limit_before_, {})) setrlimit(RLIMIT_NOFILE, &*before);
}

bool FileLeases::add(os::Fd file) {
  if (!os::take_read_lease(file.get())) {
    if (errno != EACCES) return false;
    for_node_.push_back(file.get());
  }
  files_.push_back(std::move(file));
  return for_node_.size() < os::DeskClient::kMostFiles || flush();
}

bool FileLeases::flush() {
  return for_node_.empty() || desk_.take_read_leases(std::exchange(for_node_, {}));
}

bool FileLeases::are_intact() const {
  return std::ranges::all_of(files_, os::has_read_lease, &os::Fd::get);
}

}  // namespace plasmid
