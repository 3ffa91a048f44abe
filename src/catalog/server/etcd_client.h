// Requests to etcd's JSON gateway, one at a time, and the Storage that is built on them.
#pragma once

#include <memory>
#include <nlohmann/json_fwd.hpp>

#include "catalog/server/storage.h"

namespace plasmid::catalog {

class EtcdClient {
 public:
  virtual ~EtcdClient() = default;

  static Result<std::unique_ptr<EtcdClient>> make(const EtcdOptions& options);

  // Tries each member at most once, beginning with the last that answered. A request that fails,
  // always with NodeUnreachable, may still take effect at any later time.
  virtual Result<nlohmann::json> post(const std::string& method, const nlohmann::json& request) = 0;
};

Result<> check_urls(const EtcdOptions& options);

// Fails if there is a catalog under the prefix. If it is interrupted, it may be repeated.
Result<> make_in_etcd(const EtcdOptions& options, std::unique_ptr<EtcdClient> client,
                      const Batch& first);
std::unique_ptr<Storage> open_etcd(const EtcdOptions& options, std::unique_ptr<EtcdClient> client);

}  // namespace plasmid::catalog
