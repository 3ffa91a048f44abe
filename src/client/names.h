// The addresses of nodes' names. For those in --peers the node's word holds, since a reload can
// change them. A look-up cannot be interrupted, so it runs on a thread of its
// own, which a caller may stop waiting for.
#pragma once

#include <future>
#include <map>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "base/containers.h"
#include "client/deadline.h"
#include "client/peer_list.h"

namespace plasmid {

// Safe across threads.
class Names {
 public:
  Names(std::string own_name, const Address& own_address)
      : own_name_(std::move(own_name)), own_address_(own_address) {}

  // Any other name than a peer's is not looked up again once it has been found.
  Result<Address> address_of(std::string_view name, const PeerList& peers, Deadline& deadline);
  // The one of `peers` that has this address, if that can be found out in time.
  std::string name_of(const Address& address, const PeerList& peers, Deadline& deadline);

 private:
  Result<Address> look_up(std::string_view name, Deadline& deadline);

  const std::string own_name_;
  const Address own_address_;
  std::mutex mutex_;
  std::map<std::string, Address, std::less<>> addresses_;
  std::map<std::string, std::shared_future<Result<Address>>, std::less<>> lookups_;
  Map<Address, std::string> names_;
  std::vector<std::string> resolved_peers_;
};

}  // namespace plasmid
