// The owner of detached objects, which lasts as long as its node does. It runs the same Directory
// as any worker. To the rest of the node it is one more worker, whose socket is a pair of buffers.
#pragma once

#include "core/worker.h"
#include "owner/directory.h"

namespace plasmid {

class Resident final : public WorkerLinks {
 public:
  Resident(const wire::Route& self, Duration timeout, WorkerLinks& others)
      : others_(others), directory_(self, timeout, said_) {}

  Buffer& outbox(OwnerId worker) override {
    if (worker == guest_) return for_guest_;
    return worker == directory_.id() ? heard_ : others_.outbox(worker);
  }
  // For one more worker in the node's process. Returns the buffer that has the messages for it.
  Buffer& add_guest(OwnerId worker) {
    guest_ = worker;
    return for_guest_;
  }
  bool hosts(OwnerId worker) const { return worker == directory_.id() || worker == guest_; }

  // Passes messages both ways between the directory and `self`, its place among the workers.
  void flush(Worker& self, Time now);
  bool is_flushed() const { return heard_.empty(); }

  Directory& directory() { return directory_; }
  Time deadline() const { return directory_.deadline(); }

 private:
  WorkerLinks& others_;
  Buffer heard_;
  Buffer said_;
  Directory directory_;
  std::optional<OwnerId> guest_;
  Buffer for_guest_;
};

}  // namespace plasmid
