// Holds back the requests that the node would reject, because this worker's unanswered ones of that
// kind take too much of its memory: see wire/backlog.h. They are sent in order as others end.
//
// It is only for requests that end with no further word from the worker, or a held one could wait
// for ever.
#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <optional>

#include "base/bytes.h"
#include "base/containers.h"
#include "wire/worker_messages.h"

namespace plasmid {

class RequestThrottle {
 public:
  // Takes the request at `start`, the last in `outbox`, back out of it if it must wait.
  void add(wire::Tag tag, Buffer& outbox, std::size_t start);
  // For any tag that has been answered or cancelled. A Cancel must be in `outbox` already. Appends
  // the requests whose turn has come.
  void remove(wire::Tag tag, Buffer& outbox);
  bool holds(wire::Tag tag) const;
  void clear();

 private:
  struct Held {
    wire::Tag tag;
    Buffer message;
  };

  // Small requests have a line and an allowance of their own, so that they pass large ones.
  struct Line {
    std::uint64_t limit = 0;
    std::list<Held> held{};
  };

  struct Account {
    Account();

    std::uint64_t sent = 0;
    Line small;
    Line large;
  };

  struct Request {
    Account* account;
    Line* line;
    std::uint64_t bytes;
    std::optional<std::list<Held>::iterator> place{};  // While it is held.
  };

  std::map<std::uint32_t, Account> accounts_;  // By kind.
  Map<wire::Tag, Request> requests_;
};

}  // namespace plasmid
