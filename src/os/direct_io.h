// A direct read, io_uring or a network card writes to the pages that a buffer had when the kernel
// pinned them, whatever is mapped at its addresses since. Linux does not tell which pages are
// pinned, so this goes by what the whole process does.
#pragma once

namespace plasmid::os {

class DirectIoWatch {
 public:
  DirectIoWatch();

  // Whether memory that was mapped after this was made may be pinned: the process has registered
  // buffers, or it has asked a disk for bytes since and has a file open with O_DIRECT.
  bool may_have_pinned_pages() const;

 private:
  long blocks_read_;
};

}  // namespace plasmid::os
