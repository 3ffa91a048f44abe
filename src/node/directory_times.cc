// The part of DatasetFiles that keeps directories' times up to date. They are not in a path's key,
// since each lock file in a master copy would then make a new dataset.
#include <algorithm>
#include <utility>

#include "node/dataset_files.h"
#include "os/file_times.h"
#include "os/immutable.h"

namespace plasmid {

Result<wire::Manifest> DatasetFiles::manifest_of(const Placed& image) const {
  Result<wire::Manifest> manifest = wire::Manifest::decode(
      image.pages.front().of(store_.bytes()).first(image.shape.parts.front()));
  if (!manifest) return manifest;
  auto time = image.directory_times.begin();
  for (wire::Manifest::Entry& entry : manifest->entries) {
    if (entry.is_directory && time != image.directory_times.end()) entry.modified_ns = *time++;
  }
  return manifest;
}

// A tree that a job has open stays as it is: `tar` fails on a directory that changes under it.
// A directory that cannot be changed here is left to the next check. Workers wait only briefly for
// the tree's lock, so it is held only for the directories that change, and those above them.
void DatasetFiles::retime_tree(Placed& image, const std::vector<std::int64_t>& times) {
  if (times == image.directory_times || os::is_kept(image.tree)) return;
  auto manifest = manifest_of(image);
  if (!manifest || std::ranges::count_if(manifest->entries, &wire::Manifest::Entry::is_directory) !=
                       std::ssize(times)) {
    return;
  }
  auto& entries = manifest->entries;
  std::vector<bool> is_visited(entries.size());
  auto next = times.begin();
  for (std::size_t i = 0; i < entries.size(); ++i) {
    if (!entries[i].is_directory) continue;
    const std::int64_t time = *next++;
    if (std::exchange(entries[i].modified_ns, time) == time) continue;
    for (std::size_t up = i; !is_visited[up]; up = entries[up].parent) is_visited[up] = true;
  }
  const std::vector<std::string> paths = manifest->paths();
  const os::Fd lock = os::lock_unless_kept(image.tree);
  if (!lock || os::is_mount_point(image.tree)) return;
  image.directory_times = times;
  for (std::size_t i = 0; i < paths.size(); ++i) {
    if (!is_visited[i]) continue;
    const std::filesystem::path path = image.tree / paths[i];
    // What lies behind a mount or a link of root's making is somebody's own.
    struct stat status{};
    if (lstat(path.c_str(), &status) != 0 || !S_ISDIR(status.st_mode) || os::is_mount_point(path)) {
      return;
    }
    const std::int64_t time = entries[i].modified_ns;
    if (os::has_mtime(status, time)) continue;
    if (are_immutable_) os::set_immutable(path, false);
    os::set_mtime(path, time);
    if (are_immutable_) os::set_immutable(path, true);
  }
}

}  // namespace plasmid
