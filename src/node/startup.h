// Turns a node's options into all the resources that it runs on. Whatever is cheap to check is
// checked before the store's pages are committed, so that a mistake is reported at once.
#pragma once

#include <string>
#include <vector>

#include "cluster/context.h"
#include "node/node.h"
#include "node/status/survey.h"
#include "os/store_file.h"
#include "wire/handshake.h"

namespace plasmid {

struct Resources {
  Settings settings;
  wire::Keyring keyring;
  status::Member self;
  std::vector<status::Member> seeds;  // From --join.
  os::Fd listening;
  os::Fd port_claim;
  os::Fd http;  // Empty without --http.
  std::string http_name;
  os::Fd exit_with;
  os::Fd spill_file;  // Empty if nothing spills.
  os::StoreFile store;
  std::uint64_t heap_bytes = 0;
  std::uint64_t bytes_beside_heap = 0;  // All else that the node will ever take.
  bool are_datasets_immutable = false;
};

// These find the mistakes that no second try can mend. The first is for a catalog too.
Result<> check_shared_options(const NodeOptions& options);
Result<> check_node_options(const NodeOptions& options);

// REQUIRES: the options have been checked.
Result<Resources> acquire_resources(const NodeOptions& options);

// What a catalog needs too: the secrets, the two ports and --exit-with. It does not listen yet.
Result<Resources> acquire_ports(const NodeOptions& options);
Result<> start_listening(const NodeOptions& options, Resources& resources);

}  // namespace plasmid
