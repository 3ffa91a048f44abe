#include "datasets/client/node_tree.h"

#include <fmt/core.h>
#include <sys/sendfile.h>
#include <sys/stat.h>

#include <ranges>

#include "base/check.h"
#include "base/units.h"
#include "os/file_desk.h"

namespace plasmid {
namespace {

namespace fs = std::filesystem;

bool is_same_time(const timespec& one, const timespec& other) {
  return one.tv_sec == other.tv_sec && one.tv_nsec == other.tv_nsec;
}

mode_t mode_for_copy(const struct stat& original) {
  const mode_t for_all = (original.st_mode & S_IXUSR) != 0 ? 0777 : 0666;
  return (original.st_mode & S_IROTH) != 0 ? for_all : for_all & S_IRWXU;
}

// A disk may refuse a write long after the call, and tells only those who ask. Each question waits
// for the disk, so it is put once for the whole filesystem if there are many files.
class DiskConfirmation {
 public:
  bool add(os::Fd file) {
    if (++files_ <= kMostSingly) return fsync(file.get()) == 0 || errno == EINVAL;
    if (!first_of_rest_) first_of_rest_ = std::move(file);
    return true;
  }

  bool finish() const { return !first_of_rest_ || syncfs(first_of_rest_.get()) == 0; }

 private:
  static constexpr std::size_t kMostSingly = 100;

  std::size_t files_ = 0;
  os::Fd first_of_rest_;  // It hears of all errors since it was opened.
};

Result<> finish_copy(const fs::path& path, const struct stat& original, NodeTree::Modes modes) {
  const std::array times{original.st_atim, original.st_mtim};
  if (modes == NodeTree::Modes::kReadOnly) chmod(path.c_str(), mode_for_copy(original) & 0555);
  if (utimensat(AT_FDCWD, path.c_str(), times.data(), 0) == 0) return {};
  return os::last_error("set the time of " + path.string());
}

Result<> copy_contents(const os::Fd& from, const struct stat& before, const fs::path& to,
                       NodeTree::Modes modes, DiskConfirmation& disk, Deadline& deadline) {
  os::Fd file(open(to.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode_for_copy(before)));
  if (!file) return os::last_error("make " + to.string());
  while (const ssize_t count = sendfile(file.get(), from.get(), nullptr, 4 * kMiB)) {
    if (count < 0 && errno != EINTR) return os::last_error("write " + to.string());
    if (Result<> in_time = check_deadline(deadline, to); !in_time) return in_time;
  }
  // A network filesystem may report a failed write only when a descriptor is closed.
  if (close(dup(file.get())) != 0) return os::last_error("write " + to.string());
  if (Result<> finished = finish_copy(to, before, modes); !finished) return finished;
  return disk.add(std::move(file)) ? Result<>() : os::last_error("write " + to.string());
}

// `before` is its status when it was opened.
Result<> copy_finished_file(const os::Fd& from, const struct stat& before, const fs::path& to,
                            NodeTree::Modes modes, DiskConfirmation& disk, Deadline& deadline) {
  if (auto copied = copy_contents(from, before, to, modes, disk, deadline); !copied) return copied;
  struct stat after{};
  if (is_finished_file(before) && fstat(from.get(), &after) == 0 && is_finished_file(after))
    return {};
  return changed_in_memory(to.filename());
}

Result<> copy_from_desk(const os::DeskClient& desk, const fs::path& from, const fs::path& to,
                        Deadline& deadline, DiskConfirmation& disk) {
  const std::optional<os::DeskClient::Entry> entry = desk.read(from);
  if (const auto ended = deadline.check()) return fail(gave_up(*ended, to));
  if (!entry) return os::last_error("get " + from.filename().string() + " from the node");
  if (entry->file)
    return copy_finished_file(entry->file, entry->status, to, NodeTree::Modes::kReadOnly, disk,
                              deadline);
  if (mkdir(to.c_str(), 0700) != 0) return os::last_error("make " + to.string());
  for (const std::string& name : entry->names) {
    if (auto copied = copy_from_desk(desk, from / name, to / name, deadline, disk); !copied)
      return copied;
  }
  return finish_copy(to, entry->status, NodeTree::Modes::kReadOnly);
}

}  // namespace

Result<> make_stand_in(Dataset::State& dataset, Deadline& deadline) {
  auto made = os::TemporaryDirectory::create(os::TemporaryDirectory::default_parent(), {});
  if (!made) return fail(made.error());
  const os::DeskClient desk(dataset.session->file_desk(), dataset.session->timeout(),
                            [&] { return !deadline.check(); });
  DiskConfirmation disk;
  const fs::path copy = made->path() / dataset.root.filename();
  if (auto copied = copy_from_desk(desk, dataset.root, copy, deadline, disk); !copied)
    return copied;
  dataset.lock = os::Fd(open(made->path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!dataset.lock || !disk.finish()) return os::last_error("write " + copy.string());
  dataset.stand_in.emplace(std::move(*made));
  return NodeTree(dataset).list().map([](const auto& /*entries*/) {});
}

bool is_finished_file(const struct stat& status) {
  return (status.st_mode & S_IWUSR) == 0 && !is_same_time(status.st_mtim, status.st_ctim);
}

tl::unexpected<Error> changed_in_memory(const std::string& name) {
  return fail(ErrorCode::kSystem,
              "something changed " + name + " in /dev/shm while it was in use: try again");
}

Result<> copy_file(const os::Fd& original, const struct stat& status, const fs::path& to,
                   Deadline& deadline) {
  DiskConfirmation disk;
  return copy_contents(original, status, to, NodeTree::Modes::kReadOnly, disk, deadline);
}

NodeTree::NodeTree(const Dataset::State& dataset) : dataset_(dataset) {
  plasmid::check(static_cast<bool>(dataset.lock), "a tree is read only while it is kept");
}

// The size counts the entries. It shows a removal in the same tick of the clock as the look.
NodeTree::Stamp NodeTree::stamp_of(const std::string& directory) const {
  struct stat status{};
  fstatat(dataset_.lock.get(), directory.c_str(), &status, AT_SYMLINK_NOFOLLOW);
  return {static_cast<std::int64_t>(status.st_ino), status.st_size, status.st_ctim.tv_sec,
          status.st_ctim.tv_nsec};
}

Error NodeTree::cleaned() const {
  return {ErrorCode::kSystem, fmt::format("something removed files of {} from /dev/shm while they "
                                          "were in use: try again",
                                          dataset_.root.filename().string())};
}

void NodeTree::watch(const std::string& directory) {
  watched_.emplace_back(directory, stamp_of(directory));
}

Result<> NodeTree::check() const {
  for (const auto& [directory, stamp] : watched_) {
    if (stamp_of(directory) != stamp) return fail(cleaned());
  }
  return {};
}

Result<std::vector<std::string>> NodeTree::list() {
  const std::string top = dataset_.lock.path() + '/';
  std::vector<std::string> paths;
  std::error_code error;
  const auto add = [&](const fs::directory_entry& entry) {
    std::string& path = paths.emplace_back(entry.path().native().substr(top.size()));
    if (entry.is_directory(error)) watch(path += '/');
  };
  const fs::directory_entry root(top + dataset_.root.filename().string(), error);
  if (!error) add(root);
  if (!error && paths.front().ends_with('/')) {
    for (fs::recursive_directory_iterator next(top + paths.front(), error);
         !error && next != end(next); next.increment(error)) {
      add(*next);
    }
  }
  if (errno = error.value(); error && errno != ENOENT) return os::last_error("list a dataset");
  if (error || paths.size() != dataset_.entries) return fail(cleaned());
  return paths;
}

Result<> NodeTree::copy(const fs::path& to, Modes modes, Deadline& deadline) {
  watch(".");
  const Result<std::vector<std::string>> paths = list();
  if (!paths) return fail(paths.error());
  std::vector<std::pair<fs::path, struct stat>> directories;
  DiskConfirmation disk;
  for (const std::string& path : *paths) {
    const fs::path copy = to.native() + path.substr(dataset_.root.filename().native().size());
    const os::Fd original(openat(dataset_.lock.get(), path.c_str(), O_RDONLY | O_CLOEXEC));
    struct stat status{};
    if (!original || fstat(original.get(), &status) != 0) {
      return errno == ENOENT ? fail(cleaned()) : os::last_error("read " + path);
    }
    if (S_ISDIR(status.st_mode)) {
      if (mkdir(copy.c_str(), mode_for_copy(status)) != 0)
        return os::last_error("make " + copy.string());
      directories.emplace_back(copy, status);
      continue;
    }
    if (auto done = copy_finished_file(original, status, copy, modes, disk, deadline); !done)
      return done;
  }
  for (const auto& [copy, status] : std::views::reverse(directories)) {
    if (auto finished = finish_copy(copy, status, modes); !finished) return finished;
    if (!disk.add(os::Fd(open(copy.c_str(), O_RDONLY | O_CLOEXEC)))) {
      return os::last_error("write " + copy.string());
    }
  }
  return disk.finish() ? check() : os::last_error("write " + to.string());
}

bool NodeTree::matches(const fs::path& directory) {
  const Result<std::vector<std::string>> paths = list();
  return paths && std::ranges::all_of(*paths, [&](const std::string& path) {
           struct stat original{};
           struct stat copy{};
           return fstatat(dataset_.lock.get(), path.c_str(), &original, 0) == 0 &&
                  lstat((directory / path).c_str(), &copy) == 0 &&
                  is_same_time(original.st_mtim, copy.st_mtim);
         });
}

}  // namespace plasmid
