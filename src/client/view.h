// Turns a pin, which the node gives in a reply, into a View that holds the pin until it is
// destroyed.
#pragma once

#include <memory>

#include "client/session.h"
#include "plasmid/client.h"

namespace plasmid {

struct View::State {
  State(std::shared_ptr<Session> of, std::uint64_t at, Bytes all, std::uint64_t object_size)
      : session(std::move(of)), offset(at), stored(all), size(object_size) {}
  State(const State&) = delete;
  State& operator=(const State&) = delete;
  ~State() { session->end_view(offset); }

  std::shared_ptr<Session> session;
  std::uint64_t offset;
  Bytes stored;
  std::uint64_t size;
  os::Mapping own_pages;
  MutableBytes writable;
};

using Pinned = Result<std::unique_ptr<View::State>>;

Pinned take_pin(const std::shared_ptr<Session>& session, const Ref& ref,
                const wire::Outcome& outcome);

inline View to_view(std::unique_ptr<View::State> state) { return View(std::move(state)); }

}  // namespace plasmid
