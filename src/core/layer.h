// What the Core knows of the datasets that are built on it. It passes on their messages, and they
// reach objects as a worker does.
#pragma once

#include <cstdint>

#include "base/time.h"
#include "wire/route.h"

namespace plasmid {

class Layer {
 public:
  // The layer's own worker, and the buffer in which the messages for that worker collect.
  struct Seat {
    OwnerId worker;
    Buffer& inbox;
  };

  struct Usage {
    std::uint64_t count = 0;
    std::uint64_t primaries = 0;  // A drain waits for these.
    std::uint64_t bytes = 0;
    std::uint64_t evictable_bytes = 0;
    std::uint64_t read_bytes = 0;  // From master copies, by this node's workers.
  };

  // These two are false for a breach of the protocol.
  virtual bool on_peer_message(const Address& from, const wire::Message& message) = 0;
  virtual bool on_worker_message(OwnerId worker, const wire::Message& message) = 0;
  virtual void on_cancel(OwnerId worker, wire::Tag tag) = 0;
  virtual void on_worker_removed(OwnerId worker) = 0;
  virtual void on_reset(const Address& peer, Cause cause) = 0;

  // True if it may have given the Core more to do.
  virtual bool flush() = 0;
  virtual Time deadline() const = 0;
  virtual Usage usage() const = 0;

 protected:
  ~Layer() = default;
};

}  // namespace plasmid
