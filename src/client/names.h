// The addresses of nodes' names. For a member's own name the catalog's word holds. A look-up cannot
// be interrupted, so it runs on a thread of its own, which a caller may stop waiting for.
#pragma once

#include <future>
#include <map>
#include <mutex>
#include <string>
#include <string_view>

#include "client/deadline.h"
#include "client/peer_list.h"

namespace plasmid {

// Safe across threads.
class Names {
 public:
  // Any other name is looked up again after a moment, since machines can swap addresses.
  Result<Address> address_of(std::string_view name, const PeerList& peers, Deadline& deadline);

 private:
  Result<Address> look_up(std::string_view name, Deadline& deadline);

  std::mutex mutex_;
  std::map<std::string, Address, std::less<>> addresses_;
  std::map<std::string, std::shared_future<Result<Address>>, std::less<>> lookups_;
  Time forget_at_{};  // All of `addresses_`.
};

}  // namespace plasmid
