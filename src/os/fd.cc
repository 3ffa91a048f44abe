#include "os/fd.h"

namespace plasmid::os {

// open() gives the lowest free number, so this cannot replace what another thread has just opened.
void occupy_standard_descriptors() {
  int fd = 0;
  while (fd >= 0 && fd <= STDERR_FILENO) fd = open("/dev/null", O_PATH | O_CLOEXEC);
  if (fd >= 0) close(fd);
}

}  // namespace plasmid::os
