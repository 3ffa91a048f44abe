// The catalog's connections from nodes, each of which is a session of the Machine.
#pragma once

#include "catalog/machine.h"
#include "node/listener.h"
#include "node/peers/greeter.h"
#include "node/startup.h"

namespace plasmid::catalog {

class Callers final : private Greeter::Host {
 public:
  // Takes the listening socket of `resources`.
  Callers(Resources& resources, os::Poller& poller, Machine& machine);
  ~Callers();

  void deliver(const std::map<SessionId, Buffer>& said);
  void on_time(Time now);
  Time deadline() const { return std::min(ticker_.deadline(), listener_.deadline()); }
  // Closes the connections that were made with any other key.
  void set_keys(std::vector<wire::Key> keys);

 private:
  class Caller;

  void on_greeted(Greeter::Greeted greeted) override;
  void on_dial_failed(const Greeter::Endpoint& /*peer*/, Cause /*cause*/) override {}
  void close(SessionId id);
  void review_the_held_up();
  bool find_descriptor();

  Machine& machine_;
  wire::Keyring keyring_;
  Greeter greeter_;
  Listener listener_;
  Ticker ticker_;
  StableMap<SessionId, Caller> callers_;
  Set<SessionId> held_up_;  // They are not being read, or cannot be written to.
};

}  // namespace plasmid::catalog
