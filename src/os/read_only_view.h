// Root can open any file for writing, even one that it was handed for reading as /dev/fd/N.
#pragma once

#include <string>

#include "os/fd.h"

namespace plasmid::os {

// The open directory again, through a read-only mount that is attached nowhere. Empty if this
// process may not mount. REQUIRES: nobody could guess `name`, which is the directory's last.
Fd read_only_view(int directory, const std::string& name);

}  // namespace plasmid::os
