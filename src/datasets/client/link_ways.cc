#include "datasets/client/link_ways.h"

#include <linux/magic.h>
#include <sys/vfs.h>

#include <climits>

#include "os/paths.h"
#include "os/process.h"

namespace plasmid {
namespace {

namespace fs = std::filesystem;

// A writer must rename something within every round to go unseen. Rounds over a few directories are
// as quick as a rename, so they go on for long enough to fall out of step with a loop of those.
constexpr int kLeastRounds = 16;
constexpr Duration kLeastLooking = std::chrono::milliseconds(5);

// A file's type and number never change, so no file server is asked for them.
bool identify(int directory, const char* path, struct statx& status) {
  return statx(directory, path, AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO,
               &status) == 0;
}

// Links can lead deeper than the longest path that one system call takes.
bool identify_at_any_depth(const std::string& path, struct statx& status) {
  os::Fd from;
  std::size_t start = 0;
  while (path.size() - start >= PATH_MAX) {
    const std::size_t end = path.rfind('/', start + PATH_MAX - 1);
    const std::string part = path.substr(start, end - start);
    from = os::Fd(openat(from.get(), part.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
    if (!from) return false;
    start = end + 1;
  }
  return identify(from ? from.get() : AT_FDCWD, path.c_str() + start, status);
}

// The text of such a link need not be the way to its target.
bool is_in_proc(const os::Fd& link) {
  struct statfs about{};
  return fstatfs(link.get(), &about) == 0 && about.f_type == PROC_SUPER_MAGIC;
}

}  // namespace

bool LinkWays::follow(const fs::path& path, const FileIdentity& target, const OnLink& on_link) {
  Walk walk{on_link};
  const std::optional<Place> end = resolve({}, path, walk);
  if (end && end->identity != target) is_torn_ = true;
  return end.has_value();
}

std::optional<LinkWays::Place> LinkWays::resolve(Place from, const fs::path& path, Walk& walk) {
  for (const fs::path& name : path) {
    if (name.empty() || name == ".") continue;
    std::optional<Place> next = enter(std::move(from), name, walk);
    if (!next) return std::nullopt;
    from = std::move(*next);
  }
  return from;
}

std::optional<LinkWays::Place> LinkWays::enter(Place from, const fs::path& name, Walk& walk) {
  Place next{.path = from.path / name};
  struct statx status{};
  const auto open_next = [&](int flags) {
    next.fd = os::Fd(openat(from.fd.get(), name.c_str(), O_PATH | O_CLOEXEC | flags));
    return next.fd && identify(next.fd.get(), "", status);
  };
  if (!open_next(O_NOFOLLOW)) return std::nullopt;
  if (S_ISLNK(status.stx_mode) && is_in_proc(next.fd) && !open_next(0)) return std::nullopt;
  next.identity = identity_of(status);
  if (S_ISDIR(status.stx_mode)) note_directory(next);
  if (!S_ISLNK(status.stx_mode)) return next;

  if (links_.insert(next.identity).second) walk.on_link(next.fd);
  std::string text(PATH_MAX, '\0');
  const ssize_t length = readlinkat(next.fd.get(), "", text.data(), text.size());
  if (length < 0) return std::nullopt;
  if (++walk.links > os::kMostLinks) {
    errno = ELOOP;
    return std::nullopt;
  }
  text.resize(length);
  next.fd = {};
  return resolve(std::move(from), text, walk);
}

// A step back up takes the path that the way down had, so that a directory has one path.
void LinkWays::note_directory(Place& place) {
  if (place.path.filename() == "..") {
    const auto above = directories_.find(place.path.parent_path().parent_path());
    if (above != directories_.end() && above->second == place.identity) place.path = above->first;
  }
  const auto known = directories_.try_emplace(place.path, place.identity).first;
  if (known->second != place.identity) is_torn_ = true;
}

Result<bool> LinkWays::are_in_place(const SourceStep& step) const {
  if (directories_.empty()) return true;
  const Time until = os::now() + kLeastLooking;
  for (int round = 0; round < kLeastRounds || os::now() < until; ++round) {
    for (const auto& [path, identity] : directories_) {
      if (auto stepped = step(0); !stepped) return fail(stepped.error());
      struct statx status{};
      if (!identify_at_any_depth(path, status) || identity_of(status) != identity) return false;
    }
  }
  return true;
}

}  // namespace plasmid
