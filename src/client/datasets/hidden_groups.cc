#include "client/datasets/hidden_groups.h"

#include <algorithm>
#include <cstdlib>
#include <deque>
#include <set>

#include "client/datasets/file_traits.h"
#include "os/accounts.h"

namespace plasmid {
namespace {

// It gains such users their covers. It is off because their commands could then open a private file
// to others. Set it for commands that copy and edit no file of another group. See
// journal/covers.md.
bool may_hide_groups() {
  const char* value = std::getenv("PLASMID_HIDE_GROUPS");  // NOLINT(concurrency-mt-unsafe)
  return value != nullptr && std::string_view(value) == "1";
}

std::string with_way_out(const std::string& why) {
  return why + "; set PLASMID_HIDE_GROUPS=1 if the command copies and edits no other group's file";
}

// New files get its group, and a tool cannot see whether that is their originals'.
bool gives_another_group(const std::string& directory, const std::vector<gid_t>& further) {
  struct stat status{};
  return stat(directory.c_str(), &status) == 0 && S_ISDIR(status.st_mode) &&
         (status.st_mode & S_ISGID) != 0 && status.st_gid != getegid() &&
         std::ranges::count(further, status.st_gid) < std::ssize(further) &&
         access(directory.c_str(), W_OK) == 0;
}

// Each place and its parent, and the directories under the places, the nearest first.
std::set<std::string> directories_near(const std::vector<std::string>& places) {
  namespace fs = std::filesystem;
  constexpr std::size_t kMostListed = 200;
  constexpr std::size_t kMostFound = 2000;
  constexpr std::size_t kMostEntriesOfEach = 1000;
  std::set<std::string> found;
  std::deque<fs::path> unlisted;
  std::error_code error;
  for (const std::string& place : places) {
    const fs::path real = fs::weakly_canonical(fs::absolute(place, error), error);
    if (real.has_relative_path() && fs::is_directory(real, error)) unlisted.push_back(real);
    for (fs::path above = real; found.insert(above).second;) above = above.parent_path();
  }
  for (std::size_t i = 0;
       i < std::min(unlisted.size(), kMostListed) && unlisted.size() < kMostFound; ++i) {
    std::size_t entries = 0;
    for (fs::directory_iterator next(unlisted[i], error);
         !error && next != end(next) && ++entries <= kMostEntriesOfEach; next.increment(error)) {
      std::error_code has_gone;
      if (!next->is_directory(has_gone)) continue;
      found.insert(next->path());
      if (!next->is_symlink(has_gone)) unlisted.push_back(next->path());
    }
  }
  return found;
}

}  // namespace

std::string why_user_needs_groups(std::vector<std::string> places) {
  const std::vector<gid_t> further = os::further_groups();
  if (may_hide_groups() || further.empty()) return {};
  const std::string danger =
      "in a user namespace, `rsync -a` could open a file of one of your other groups to ";
  if (!os::has_private_group()) return with_way_out(danger + "all of your primary group");
  places.insert(places.begin(), ".");
  for (const char* name : {"TMPDIR", "HOME"}) {
    if (const char* value = std::getenv(name)) places.emplace_back(value);  // NOLINT(*-mt-unsafe)
  }
  for (const std::string& directory : directories_near(places)) {
    if (gives_another_group(directory, further)) {
      return with_way_out(danger + "the group of " + directory);
    }
  }
  return {};
}

std::string why_user_needs_warden(const Error& no_warden) {
  if (may_hide_groups() || os::further_groups().empty()) return {};
  return with_way_out(no_warden.message);
}

// Files of the node's own group are what a node with --group is there to share.
std::string why_input_needs_groups(const SourceTree& input, gid_t node_group) {
  if (may_hide_groups()) return {};
  std::vector<gid_t> hidden = os::further_groups();
  std::erase(hidden, node_group);
  for (std::size_t i = 0; i < input.manifest().entries.size(); ++i) {
    const SourceTree::Version& file = input.version(i);
    if (!S_ISREG(file.mode) && !S_ISDIR(file.mode)) continue;
    if ((depends_on_group(file.mode) && std::ranges::count(hidden, file.group) > 0) ||
        has_access_list(input.master_path(i))) {
      return with_way_out("in a user namespace, a copy of " + input.master_path(i).string() +
                          " would lose the group or access list that says who may read it");
    }
  }
  return {};
}

}  // namespace plasmid
