// A user namespace shows only its maker's own user and primary group. So `cp -p`, `gzip` and
// `sed -i` cannot give a result the group or the access list of its original there. They go on
// without them, and the result is open to whichever group new files get.
#pragma once

#include <string>

#include "datasets/client/source_tree.h"

namespace plasmid {

// Each says why programs are not to run in one, or else nothing.
std::string why_user_needs_groups(gid_t node_group);
std::string why_input_needs_groups(const SourceTree& input);

}  // namespace plasmid
