#include "os/immutable.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>

#include "os/fd.h"

namespace plasmid::os {

bool set_immutable(int file, bool is_immutable) {
  int flags = 0;
  if (ioctl(file, FS_IOC_GETFLAGS, &flags) != 0) return false;
  int wanted = is_immutable ? flags | FS_IMMUTABLE_FL : flags & ~FS_IMMUTABLE_FL;
  return wanted == flags || ioctl(file, FS_IOC_SETFLAGS, &wanted) == 0;
}

bool set_immutable(const std::filesystem::path& path, bool is_immutable) {
  const Fd file(open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_NOCTTY | O_CLOEXEC));
  return file && set_immutable(file.get(), is_immutable);
}

}  // namespace plasmid::os
