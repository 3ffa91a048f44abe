// What a node tells operators about itself. Taking one costs time for each worker, owner and peer,
// but not for each object, and its size is bounded.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "core/core.h"

namespace plasmid::status {

struct Snapshot {
  struct Owner {
    Store::Share share;
    std::optional<Address> node;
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
  OwnerId resident{};
  OwnerId dataset_owner{};
  // Each of these is cut short, and has the largest or the longest first.
  std::vector<Owner> owners;
  std::vector<Worker> workers;
  std::vector<Wait> waits;
  std::vector<Peer> late_peers;
  Map<std::string_view, Duration> longest_waits;  // For every reason.
};

Snapshot take_snapshot(const Core& core);

}  // namespace plasmid::status
