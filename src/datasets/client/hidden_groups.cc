#include "datasets/client/hidden_groups.h"

#include <algorithm>
#include <cstdlib>

#include "datasets/client/file_traits.h"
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
  return why + "; set PLASMID_HIDE_GROUPS=1 if the command copies and edits no such file";
}

}  // namespace

// Without the node's own group, no member of it would have a cover. If that is the only shared one,
// no file can pass from one shared group to another.
std::string why_user_needs_groups(gid_t node_group) {
  std::vector<gid_t> hidden = os::further_groups();
  if (os::has_private_group()) std::erase(hidden, node_group);
  if (may_hide_groups() || hidden.empty()) return {};
  return with_way_out(
      "in a user namespace, `cp -p` or `sed -i` would give a file of one of your further groups to "
      "another group");
}

std::string why_input_needs_groups(const SourceTree& input) {
  for (std::size_t i = 0; i < input.manifest().entries.size() && !may_hide_groups(); ++i) {
    const SourceTree::Version& file = input.version(i);
    if ((S_ISREG(file.mode) || S_ISDIR(file.mode)) && has_access_list(input.master_path(i))) {
      return with_way_out("in a user namespace, a copy of " + input.master_path(i).string() +
                          " would lose the access list that says who may read it");
    }
  }
  return {};
}

}  // namespace plasmid
