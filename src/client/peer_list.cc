#include "client/peer_list.h"

#include <algorithm>
#include <sstream>

#include "os/tcp.h"
#include "wire/worker_messages.h"

namespace plasmid {

PeerList::PeerList(std::span<const char> items) {
  std::istringstream lines(std::string(std::ranges::find(items, '\n'), items.end()));
  for (std::string line; std::getline(lines >> std::ws, line);) {
    const wire::Standing standing{line.front()};
    line.erase(0, 1);
    const std::size_t tab = std::min(line.rfind('\t'), line.size());
    const std::string& name = names.emplace_back(line.substr(0, tab));
    if (standing != wire::Standing::kGone) present.push_back(name);
    if (standing == wire::Standing::kJoining) has_joined = false;
    if (standing == wire::Standing::kUp || !has_joined) up.push_back(name);
    const Result<Address> address = os::resolve(line.erase(0, tab + 1));
    if (!address) continue;
    addresses.emplace(name, *address);
    first_names.emplace(*address, name);
  }
}

}  // namespace plasmid
