// Closing any descriptor of a file ends all the `fcntl` locks that were taken on it through that
// table of descriptors. A caller may have such locks on a master copy, as SQLite does, so master
// copies are opened only by a thread that has a table of its own.
#pragma once

#include "datasets/client/source_file.h"

namespace plasmid {

// Runs `work` on such a thread, and waits for it. Of the caller's descriptors, `work` can use only
// `kept`, if that is one, and it can hand none back. The steps that it takes reach `step` on the
// caller's thread, a moment later.
Result<> run_apart(int kept, const SourceStep& step,
                   const std::function<Result<>(const SourceStep&)>& work);

}  // namespace plasmid
