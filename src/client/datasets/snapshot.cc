#include "client/datasets/snapshot.h"

#include <sys/stat.h>

#include <algorithm>

#include "os/file_times.h"
#include "os/paths.h"

namespace plasmid {
namespace {

namespace fs = std::filesystem;
using Kind = wire::Manifest::Kind;

constexpr int kToRead = O_RDONLY | O_NOCTTY | O_CLOEXEC;

int refuse_open(int why) {
  errno = why;
  return -1;
}

}  // namespace

Snapshot::Snapshot(const SourceTree& master, int tree)
    : master_(&master), tree_(tree), root_(master.master_path(0)) {
  std::vector<std::string> copies = master.manifest().paths();
  std::vector<Known*> by_number(copies.size());
  for (std::size_t i = 0; i < copies.size(); ++i) {
    const wire::Manifest::Entry& entry = master.manifest().entries[i];
    if (!entry.is_root()) by_number[entry.parent]->children.push_back(entry.name);
    by_number[i] = &(by_real_path_[master.master_path(i)] = {i, &entry, std::move(copies[i]), {}});
  }
}

Snapshot::Snapshot(const fs::path& root) {
  std::error_code has_no_real_path;  // As with a pipe.
  root_ = fs::canonical(root, has_no_real_path);
  if (has_no_real_path) root_ = root;
}

const Snapshot::Known* Snapshot::find(const std::string& real, Kind kind) const {
  const auto found = by_real_path_.find(real);
  return found != by_real_path_.end() && found->second.entry->kind == kind ? &found->second
                                                                           : nullptr;
}

const std::pair<const std::string, Snapshot::Known>* Snapshot::nearest(fs::path real) const {
  for (; real.has_filename(); real = real.parent_path()) {
    if (const auto found = by_real_path_.find(real); found != by_real_path_.end()) return &*found;
  }
  return nullptr;
}

// The kernel cannot do this: the node's links may lead out of its copy, and the master's may have
// changed since.
std::string Snapshot::resolve(fs::path real, const fs::path& name, int& links) const {
  for (const fs::path& part : name) {
    if (part.empty() || part == ".") continue;
    const fs::path next = part == ".." ? real.parent_path() : real / part;
    std::error_code is_no_link;
    fs::path target;
    if (const auto* found = nearest(next);
        found != nullptr && found->second.entry->kind != Kind::kOther) {
      if (found->first == next.native()) target = found->second.entry->link;
    } else {
      target = fs::read_symlink(next, is_no_link);
    }
    const bool follows = !target.empty() && ++links <= os::kMostLinks;
    real = follows ? fs::path(resolve(real, target, links)) : next;
  }
  return real;
}

int Snapshot::open(const std::string& name) const {
  int links = 0;
  const std::string real = resolve(root_, name, links);
  const auto* found = nearest(real);
  if (found == nullptr) return ::open(real.c_str(), kToRead);
  const auto& [path, known] = *found;
  const Kind kind = known.entry->kind;
  if (links > os::kMostLinks) return refuse_open(ELOOP);
  if (path != real && kind != Kind::kOther) {
    return refuse_open(kind == Kind::kDirectory ? ENOENT : ENOTDIR);
  }
  if (kind == Kind::kFile) {
    const int file = openat(tree_, known.copy.c_str(), kToRead | O_NOFOLLOW);
    if (file < 0 && os::is_out_of_descriptors()) return -1;
    struct stat status{};
    if (fstat(file, &status) == 0 && std::cmp_equal(status.st_size, known.entry->size) &&
        os::has_mtime(status, known.entry->modified_ns)) {
      return file;
    }
    // A cleaner has taken it, or something has written to it.
    if (file >= 0) close(file);
  }
  const SourceTree::Version& then = master_->version(known.number);
  const bool has_versions = S_ISREG(then.mode) || S_ISDIR(then.mode);
  if (has_versions && master_->present_version(known.number).status != then.status) {
    return refuse_open(ESTALE);
  }
  return ::open(real.c_str(), kToRead);
}

Result<std::vector<std::string>> Snapshot::files() const {
  std::vector<std::string> above;
  std::vector<std::string> names;
  return list(root_, {}, above, names).map([&] { return std::move(names); });
}

// Links are followed, as a put would, but not into a directory that they are in.
Result<> Snapshot::list(const std::string& real, const fs::path& name,
                        std::vector<std::string>& above, std::vector<std::string>& names) const {
  std::error_code error;
  const Known* directory = find(real, Kind::kDirectory);
  if (directory == nullptr &&
      (find(real, Kind::kFile) != nullptr || fs::is_regular_file(real, error))) {
    names.push_back(name);
    return {};
  }
  if (std::ranges::count(above, real) > 0) return {};
  std::vector<std::string> children;
  if (directory == nullptr && fs::is_directory(real, error)) {
    for (fs::directory_iterator next(real, error); !error && next != end(next);
         next.increment(error)) {
      children.push_back(next->path().filename());
    }
    // As os.walk does, this passes over a directory such as lost+found.
    if (errno = error.value(); error && errno != EACCES) return os::last_error("list " + real);
  }
  above.push_back(real);
  for (const std::string& child : directory != nullptr ? directory->children : children) {
    int links = 0;
    if (auto listed = list(resolve(real, child, links), name / child, above, names); !listed)
      return listed;
  }
  above.pop_back();
  return {};
}

}  // namespace plasmid
