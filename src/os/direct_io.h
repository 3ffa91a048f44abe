// A direct read, io_uring or a network card writes to the pages that a buffer had when the kernel
// pinned them, whatever is mapped at its addresses since. Linux does not tell which pages are
// pinned, so this goes by what whole processes do.
#pragma once

#include <functional>

#include "base/time.h"
#include "plasmid/error.h"

namespace plasmid::os {

// Whether the kernel counts any pinned page on this machine. Its counts lag by a second or two.
bool machine_counts_pinned_pages();

// False only if the kernel had no pinned page, in any container, when this was called. Unless the
// caller is root it waits out the counts' lag, and calls `step` often meanwhile.
Result<bool> may_any_page_be_pinned(const std::function<Result<>()>& step);

// Whether a process that this one can see, and gets to by `until`, has registered buffers. Some
// drivers pin pages that the kernel's counts leave out.
bool has_anybody_registered_buffers(Time until);

}  // namespace plasmid::os
