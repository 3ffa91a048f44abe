// What a node tells operators about itself: a Snapshot of the Core, as JSON or as metrics. Neither
// form has the id of an object or of an owner, since a ref could be forged from one.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/core.h"
#include "wire/handshake.h"

namespace plasmid::status {

struct Snapshot {
  struct Owner {
    Store::Share share;
    std::optional<Address> node{};
    std::string job{};  // Its name, if this stands for all the shares of a job.
  };

  struct Worker {
    OwnerId id;
    int process;
    std::uint64_t view_bytes;
    std::uint64_t draft_bytes;

    std::uint64_t pinned_bytes() const { return view_bytes + draft_bytes; }
  };

  struct Wait {
    int process;
    std::string_view call;
    std::uint64_t objects;
    Duration length;
    std::string_view reason;
    std::optional<Address> peer;
  };

  // One that something here waits for, and that is late.
  struct Peer {
    Address address;
    std::string_view trouble;
  };

  std::vector<std::pair<std::string_view, std::uint64_t>> stats;
  OwnerId dataset_owner{};
  // Each of these is cut short, and has the largest or the longest first.
  std::vector<Owner> owners;
  std::vector<Worker> workers;
  std::vector<Wait> waits;
  std::vector<Peer> late_peers;
  std::string why_not_joined{};                   // Empty once it has.
  Map<std::string_view, Duration> longest_waits;  // For every reason.
};

// Costs time for each worker, owner and peer, but not for each object. The result's size is
// bounded.
Snapshot take_snapshot(const Core& core);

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
