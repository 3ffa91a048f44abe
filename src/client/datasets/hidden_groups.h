// A user namespace hides groups. The warden makes up for that only in part. So where harm can be
// foreseen, or there is no warden, programs get no such namespace.
#pragma once

#include <string>

#include "client/datasets/source_tree.h"

namespace plasmid {

// Each says why programs are not to run in one, or else nothing.
std::string why_user_needs_warden(const Error& no_warden);
// `places` are paths near which the programs may write.
std::string why_user_needs_groups(std::vector<std::string> places);
std::string why_input_needs_groups(const SourceTree& input, gid_t node_group);

}  // namespace plasmid
