#include "client/datasets/hidden_groups.h"

#include <algorithm>
#include <cstdlib>

#include "client/datasets/file_traits.h"
#include "os/accounts.h"

namespace plasmid {
namespace {

// It gains such users their covers. It is off because their commands could then open a private file
// to others. Set it for commands that copy and edit no file of another group. See
// journal/covers.md.
bool may_hide_groups() {
  const char* value = std::getenv("PLASMID_HIDE_GROUPS");  // NOLINT(concurrency-mt-unsafe)
  return value != nullptr && std::string_view(value) == "1";
}

std::string with_way_out(const std::string& why) {
  return why + "; set PLASMID_HIDE_GROUPS=1 if the command copies and edits no other group's file";
}

}  // namespace

std::string why_user_needs_groups(const Error& no_warden) {
  if (may_hide_groups() || os::further_groups().empty()) return {};
  return with_way_out(no_warden.message);
}

// Files of the node's own group are what a node with --group is there to share.
std::string why_input_needs_groups(const SourceTree& input, gid_t node_group) {
  if (may_hide_groups()) return {};
  std::vector<gid_t> hidden = os::further_groups();
  std::erase(hidden, node_group);
  for (std::size_t i = 0; i < input.manifest().entries.size(); ++i) {
    const SourceTree::Version& file = input.version(i);
    if (!S_ISREG(file.mode) && !S_ISDIR(file.mode)) continue;
    if ((depends_on_group(file.mode) && std::ranges::count(hidden, file.group) > 0) ||
        has_access_list(input.master_path(i))) {
      return with_way_out("in a user namespace, a copy of " + input.master_path(i).string() +
                          " would lose the group or access list that says who may read it");
    }
  }
  return {};
}

}  // namespace plasmid
