// What --http shows of a catalog: /metrics and /health.
#pragma once

#include "catalog/machine.h"
#include "node/status/http_server.h"

namespace plasmid::catalog {

struct Commits {
  std::uint64_t done = 0;
  std::uint64_t failed = 0;
  Duration time{};
  std::uint64_t rows = 0;  // In the storage.
  Time began = kNever;     // Of the one that is under way, or is being repeated.
  bool is_failing = false;
  bool has_taken_over = false;
};

status::HttpReply http_reply(std::string_view path, const Machine& machine, const Commits& commits);

}  // namespace plasmid::catalog
