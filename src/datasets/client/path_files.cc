#include "datasets/client/path_files.h"

#include <sys/stat.h>

#include <algorithm>

#include "os/file_times.h"

namespace plasmid {
namespace {

namespace fs = std::filesystem;

constexpr int kToRead = O_RDONLY | O_NOCTTY | O_CLOEXEC;

fs::path below(const fs::path& root, const fs::path& name) {
  return name.empty() ? root : root / name;
}

// Links are followed, but not into a directory that they are in. As os.walk does, this passes over
// a directory such as lost+found.
Result<> list_master(const fs::path& path, const fs::path& name, std::vector<fs::path>& above,
                     std::vector<std::string>& names) {
  std::error_code error;
  if (fs::is_regular_file(path, error)) names.push_back(name);
  if (!fs::is_directory(path, error)) return {};
  const fs::path real = fs::canonical(path, error);
  if (std::ranges::count(above, real) > 0) return {};
  above.push_back(real);
  for (fs::directory_iterator next(real, error); !error && next != end(next);
       next.increment(error)) {
    Result<> listed = list_master(next->path(), name / next->path().filename(), above, names);
    if (!listed) return listed;
  }
  above.pop_back();
  errno = error.value();
  return error && errno != EACCES ? os::last_error("list " + path.string()) : Result<>();
}

}  // namespace

PathFiles::PathFiles(const SourceTree& master)
    : root_(master.master_path(0)), top_(root_.filename()), scanned_at_(master.began_at()) {
  const auto from_root = [](const std::string& path, const fs::path& top) {
    return path.substr(std::min(path.size(), top.native().size() + 1));
  };
  for (std::size_t i = 0; const std::string& path : master.manifest().paths()) {
    known_[from_root(path, top_)] = {master.version(i++)};
  }
  for (const SourceTree::LeftOut& each : master.left_out()) {
    known_[from_root(each.path, root_)] = {each.version, each.is_listed, each.error, each.real};
  }
}

int PathFiles::open_in_master(const fs::path& name) const {
  if (known_.empty()) return ::open(below(root_, name).c_str(), kToRead);
  fs::path nearest = name;
  while (!known_.contains(nearest)) nearest = nearest.parent_path();
  const Known& known = known_.at(nearest);
  const bool is_directory = S_ISDIR(known.version.mode);
  errno = known.error;
  if (errno == 0 && nearest != name) errno = !is_directory ? ENOTDIR : known.is_listed ? ENOENT : 0;
  if (errno != 0) return -1;
  fs::path path = known.real.empty() ? below(root_, nearest) : known.real;
  if (nearest != name) path /= name.lexically_relative(nearest);
  const SourceTree::Version now = SourceTree::version_at(path);
  const bool has_changed = S_ISREG(known.version.mode)
                               ? now.status != known.version.status
                               : S_ISREG(now.mode) && now.changed() >= scanned_at_;
  errno = ESTALE;
  return has_changed ? -1 : ::open(path.c_str(), kToRead);
}

int PathFiles::open(int tree, const fs::path& name) const {
  if (const auto known = known_.find(name);
      known != known_.end() && known->second.real.empty() && S_ISREG(known->second.version.mode)) {
    const SourceTree::Version& version = known->second.version;
    const int file = openat(tree, below(top_, name).c_str(), kToRead | O_NOFOLLOW);
    if (file < 0 && os::is_out_of_descriptors()) return -1;
    struct stat status{};
    if (fstat(file, &status) == 0 && std::cmp_equal(status.st_size, version.size()) &&
        os::has_mtime(status, version.modified().count())) {
      return file;
    }
    // A cleaner has taken it, or something has written to it.
    if (file >= 0) close(file);
  }
  return open_in_master(name);
}

Result<std::vector<std::string>> PathFiles::files() const {
  std::vector<std::string> names;
  for (const auto& [name, known] : known_) {
    if (S_ISREG(known.version.mode)) names.push_back(name);
  }
  if (!known_.empty()) return names;
  std::vector<fs::path> above;
  return list_master(root_, {}, above, names).map([&] { return std::move(names); });
}

}  // namespace plasmid
