// Turns a Snapshot into JSON or into metrics. Neither form has the id of an object or of an owner,
// since a ref could be forged from one.
#pragma once

#include <string>

#include "node/status/snapshot.h"
#include "wire/handshake.h"

namespace plasmid::status {

struct Identity {
  std::string name;
  std::string rack;
  wire::Key key;
  Time started;
};

// docs/operations.md describes both.
std::string as_json(const Snapshot& snapshot, const Identity& self, Time now);
std::string as_metrics(const Snapshot& snapshot, const Identity& self, Time now);

inline double in_seconds(Duration length) {
  return std::chrono::duration<double>(std::chrono::floor<std::chrono::milliseconds>(length))
      .count();
}

}  // namespace plasmid::status
