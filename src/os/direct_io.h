// A direct read, io_uring or a network card writes to the pages that a buffer had when the kernel
// pinned them, whatever is mapped at its addresses since. Linux does not tell which pages are
// pinned, so this goes by what whole processes do.
#pragma once

#include "base/bytes.h"
#include "base/time.h"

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

// Whether an io_uring of this process lists a buffer at some of these addresses.
bool is_registered_with_a_ring(Bytes addresses);

// Whether the kernel counts any pinned page on this machine. Its counts lag by a second or two.
bool machine_counts_pinned_pages();

// Whether a process that this one can see has registered buffers. If it cannot look at all of them
// by `until`, it goes by the machine's counts.
bool has_anybody_registered_buffers(Time until);

}  // namespace plasmid::os
