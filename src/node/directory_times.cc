// The part of DatasetFiles that keeps directories' times up to date. They are not in a path's key,
// since each lock file in a master copy would then make a new dataset.
#include <algorithm>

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
// A directory that cannot be changed here is left to the next check.
void DatasetFiles::retime_tree(Placed& image, const std::vector<std::int64_t>& times) {
  if (times == image.directory_times) return;
  const os::Fd lock = os::lock_unless_kept(image.tree);
  if (!lock || os::is_mount_point(image.tree)) return;
  const auto manifest = manifest_of(image);
  if (!manifest || std::ranges::count_if(manifest->entries, &wire::Manifest::Entry::is_directory) !=
                       std::ssize(times)) {
    return;
  }
  image.directory_times = times;
  const std::vector<std::string> paths = manifest->paths();
  auto next = times.begin();
  for (std::size_t i = 0; i < paths.size(); ++i) {
    if (!manifest->entries[i].is_directory) continue;
    const std::filesystem::path path = image.tree / paths[i];
    // What lies behind a mount or a link of root's making is somebody's own.
    struct stat status{};
    if (lstat(path.c_str(), &status) != 0 || !S_ISDIR(status.st_mode) || os::is_mount_point(path)) {
      return;
    }
    const std::int64_t time = *next++;
    if (os::has_mtime(status, time)) continue;
    if (are_immutable_) os::set_immutable(path, false);
    os::set_mtime(path, time);
    if (are_immutable_) os::set_immutable(path, true);
  }
}

}  // namespace plasmid
