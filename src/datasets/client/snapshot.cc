#include "datasets/client/snapshot.h"

#include <sys/stat.h>

#include <algorithm>
#include <deque>

#include "os/file_times.h"
#include "os/paths.h"

namespace plasmid {
namespace {

namespace fs = std::filesystem;
using Kind = wire::Manifest::Kind;

constexpr int kToRead = O_RDONLY | O_NOCTTY | O_CLOEXEC;
// A link may lead to a whole filesystem. Further entries are judged by their ctimes alone.
constexpr std::size_t kMostEntriesBeyond = 20'000;

int refuse_open(int why) {
  errno = why;
  return -1;
}

// Nothing, with errno, if it cannot be listed. As os.walk does, this passes over a directory such
// as lost+found.
std::optional<std::vector<std::string>> children_of(const std::string& directory) {
  std::error_code error;
  std::vector<std::string> children;
  for (fs::directory_iterator next(directory, error); !error && next != end(next);
       next.increment(error)) {
    children.push_back(next->path().filename());
  }
  if (errno = error.value(); error && errno != EACCES) return std::nullopt;
  return children;
}

}  // namespace

bool Snapshot::needs_own_look(const SourceTree& master) {
  return std::ranges::any_of(master.manifest().entries, [](const wire::Manifest::Entry& entry) {
    return entry.kind == Kind::kLink || entry.kind == Kind::kOther;
  });
}

Snapshot::Snapshot(const SourceTree& master) : root_(master.master_path(0)) {
  timespec now{};
  clock_gettime(CLOCK_REALTIME_COARSE, &now);  // No later change gets an earlier time.
  taken_at_ = std::chrono::seconds(now.tv_sec) + Duration(now.tv_nsec);
  std::vector<std::string> copies = master.manifest().paths();
  std::vector<Known*> by_number(copies.size());
  for (std::size_t i = 0; i < copies.size(); ++i) {
    const wire::Manifest::Entry& entry = master.manifest().entries[i];
    if (!entry.is_root()) by_number[entry.parent]->children->push_back(entry.name);
    by_number[i] = &(by_real_path_[master.master_path(i)] = {master.version(i), entry.link});
    if (entry.kind == Kind::kFile) by_number[i]->copy = std::move(copies[i]);
    if (entry.kind == Kind::kDirectory) by_number[i]->children.emplace();
  }
  if (needs_own_look(master)) look_beyond();
}

Snapshot::Snapshot(const fs::path& root) {
  std::error_code has_no_real_path;  // As with a pipe.
  root_ = fs::canonical(root, has_no_real_path);
  if (has_no_real_path) root_ = root;
}

// Notes the ways that links take, and what is in the directories that have no copy.
void Snapshot::look_beyond() {
  const OnUnknown note = [this](const std::string& real) {
    Known& known = by_real_path_[real] = {SourceTree::version_at(real)};
    std::error_code has_gone;
    if (S_ISLNK(known.version.mode)) known.link = fs::read_symlink(real, has_gone);
  };
  std::deque<fs::path> ways;
  for (const auto& [real, known] : by_real_path_) {
    if (known.copy.empty() && !known.children) ways.emplace_back(real);
  }
  for (std::size_t left = ways.size() + kMostEntriesBeyond; !ways.empty() && left-- > 0;
       ways.pop_front()) {
    int links = 0;
    const fs::path real = resolve(ways.front().parent_path(), ways.front().filename(), links, note);
    if (find(real) == nullptr) note(real);
    Known& known = by_real_path_.at(real);
    if (!S_ISDIR(known.version.mode) || known.children) continue;
    known.children = children_of(real);
    if (!known.children) continue;
    for (const std::string& child : *known.children) ways.push_back(real / child);
  }
}

const Snapshot::Known* Snapshot::find(const std::string& real) const {
  const auto found = by_real_path_.find(real);
  return found == by_real_path_.end() ? nullptr : &found->second;
}

int Snapshot::why_absent(const fs::path& real) const {
  fs::path above = real;
  std::string name;
  for (; above.has_filename() && find(above) == nullptr; above = above.parent_path()) {
    name = above.filename();
  }
  const Known* known = find(above);
  if (known == nullptr) return 0;
  if (known->version.mode == 0) return access(above.c_str(), F_OK) == 0 ? ENOENT : errno;
  if (name.empty()) return 0;
  if (!S_ISDIR(known->version.mode)) return ENOTDIR;
  return known->children && std::ranges::count(*known->children, name) == 0 ? ENOENT : 0;
}

bool Snapshot::may_have_changed(const std::string& real) const {
  const Known* known = find(real);
  const SourceTree::Version now = SourceTree::version_at(real);
  const mode_t mode = known != nullptr ? known->version.mode : now.mode;
  if (!S_ISREG(mode) && !S_ISDIR(mode)) return false;
  return known != nullptr ? now.status != known->version.status : now.changed() >= taken_at_;
}

// The kernel cannot do this: the node's links may lead out of its copy, and the master's may have
// changed since.
std::string Snapshot::resolve(fs::path real, const fs::path& name, int& links,
                              const OnUnknown& on_unknown) const {
  for (const fs::path& part : name) {
    if (part.empty() || part == ".") continue;
    const fs::path next = part == ".." ? real.parent_path() : real / part;
    if (on_unknown && find(next) == nullptr) on_unknown(next);
    std::error_code is_no_link;
    fs::path target;
    if (const Known* known = find(next); known != nullptr) {
      target = known->link;
    } else if (why_absent(next) == 0) {
      target = fs::read_symlink(next, is_no_link);
    }
    const bool follows = !target.empty() && ++links <= os::kMostLinks;
    real = follows ? fs::path(resolve(real, target, links, on_unknown)) : next;
  }
  return real;
}

int Snapshot::open(int tree, const std::string& name) const {
  int links = 0;
  const std::string real = resolve(root_, name, links);
  if (links > os::kMostLinks) return refuse_open(ELOOP);
  if (const int why = why_absent(real); why != 0) return refuse_open(why);
  if (const Known* known = find(real); known != nullptr && !known->copy.empty()) {
    const int file = openat(tree, known->copy.c_str(), kToRead | O_NOFOLLOW);
    if (file < 0 && os::is_out_of_descriptors()) return -1;
    struct stat status{};
    if (fstat(file, &status) == 0 && std::cmp_equal(status.st_size, known->version.size()) &&
        os::has_mtime(status, known->version.modified().count())) {
      return file;
    }
    // A cleaner has taken it, or something has written to it.
    if (file >= 0) close(file);
  }
  return may_have_changed(real) ? refuse_open(ESTALE) : ::open(real.c_str(), kToRead);
}

Result<std::vector<std::string>> Snapshot::files() const {
  std::vector<std::string> above;
  std::vector<std::string> names;
  return list(root_, {}, above, names).map([&] { return std::move(names); });
}

// Links are followed, as a put would, but not into a directory that they are in.
Result<> Snapshot::list(const std::string& real, const fs::path& name,
                        std::vector<std::string>& above, std::vector<std::string>& names) const {
  const Known* known = find(real);
  if (known == nullptr && why_absent(real) != 0) return {};
  std::error_code error;
  if (known != nullptr ? S_ISREG(known->version.mode) : fs::is_regular_file(real, error)) {
    names.push_back(name);
  }
  const bool is_directory =
      known != nullptr ? S_ISDIR(known->version.mode) : fs::is_directory(real, error);
  if (!is_directory || std::ranges::count(above, real) > 0) return {};
  auto children = known != nullptr ? known->children : std::nullopt;
  if (!children) {
    children = children_of(real);
    if (children && may_have_changed(real)) {
      children.reset();
      errno = ESTALE;
    }
    if (!children) return os::last_error("list " + real);
  }
  above.push_back(real);
  for (const std::string& child : *children) {
    int links = 0;
    if (auto listed = list(resolve(real, child, links), name / child, above, names); !listed)
      return listed;
  }
  above.pop_back();
  return {};
}

}  // namespace plasmid
