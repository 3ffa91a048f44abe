// Closing any descriptor of a file ends all the `fcntl` locks that were taken on it through that
// table of descriptors. A caller may have such locks on a master copy, as SQLite does, so master
// copies are opened only by a thread that has a table of its own.
#pragma once

#include <vector>

#include "datasets/client/source_file.h"

namespace plasmid {

// Makes this thread such a one. Of the process's descriptors it has only `kept`, from then on.
bool take_own_descriptors(std::vector<int> kept);

// Runs `work` on such a thread, and waits for it. Of the caller's descriptors, `work` can use only
// `kept`, and it can hand none back. The steps that it takes reach `step` on the caller's thread, a
// moment later.
Result<> run_apart(std::vector<int> kept, const SourceStep& step,
                   const std::function<Result<>(const SourceStep&)>& work);

}  // namespace plasmid
