// The addresses of nodes' names. A look-up cannot be interrupted, so it runs on a thread of its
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

namespace plasmid {

// Safe across threads.
class Names {
 public:
  Names(const std::string& own_name, const Address& own_address);

  // A name that has been found is not looked up again.
  Result<Address> address_of(std::string_view name, Deadline& deadline);
  // The one of `peers` that has this address, if that can be found out in time.
  std::string name_of(const Address& address, const std::vector<std::string>& peers,
                      Deadline& deadline);

 private:
  std::mutex mutex_;
  std::map<std::string, Address, std::less<>> addresses_;
  std::map<std::string, std::shared_future<Result<Address>>, std::less<>> lookups_;
  Map<Address, std::string> names_;
  std::vector<std::string> resolved_peers_;
};

}  // namespace plasmid
