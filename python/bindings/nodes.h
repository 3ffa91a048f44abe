// Between the names of nodes, which Python has, and their addresses. Either way may need a look-up,
// which is made without the GIL.
#pragma once

#include <nanobind/nanobind.h>

#include <string>
#include <vector>

#include "base/containers.h"
#include "plasmid/client.h"

namespace plasmid::python {

namespace nb = nanobind;

// The nodes of a scatter.
class Homes {
 public:
  // Raises unless it has a name for each of so many buffers.
  Homes(nb::handle names, std::size_t buffers);

  Result<std::vector<Address>> resolve(const Client& client, const Wait& wait) const;

 private:
  std::vector<std::string> names_;  // Each once.
  std::vector<std::uint32_t> choices_;
};

// The answer to locations_many.
struct Located {
  static Located find(Client& client, std::span<const Ref> refs, const Wait& wait);
  // Raises as unwrap_all() does.
  nb::list to_lists();

  std::vector<Result<std::vector<Address>>> holders;
  Map<Address, std::string> names{};
};

// While it lives, name_of_node() asks this client. The GIL guards both.
class NameSource {
 public:
  explicit NameSource(const Client& client);
  NameSource(const NameSource&) = delete;
  NameSource& operator=(const NameSource&) = delete;
  ~NameSource();

 private:
  const Client& client_;
};

}  // namespace plasmid::python
