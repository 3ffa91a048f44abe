// Carries connections through the handshake, in both directions. Until then a connection is a
// stranger: it gets a fixed amount of memory and time, and touches nothing else in the node.
#pragma once

#include <list>
#include <optional>

#include "base/map.h"
#include "os/poller.h"
#include "os/socket_table.h"
#include "transfer/context.h"
#include "wire/handshake.h"

namespace plasmid {

class Greeter {
 public:
  struct Greeted {
    Address peer;
    os::PolledFd socket;
    Buffer proof;  // For a connection that this node dialed: to be sent before anything else.
    Ticks age;
  };

  class Host {
   public:
    virtual void on_greeted(Greeted greeted) = 0;
    virtual void on_dial_failed(const Address& peer, Cause cause) = 0;

   protected:
    ~Host() = default;
  };

  Greeter(const Settings& settings, const wire::Key& key, os::Poller& poller, Host& host);

  // REQUIRES: this peer is not being dialed.
  void dial(const Address& peer, os::Fd connecting);
  void hang_up(const Address& peer) { dials_.erase(peer); }
  bool is_dialing(const Address& peer) const { return dials_.contains(peer); }

  void accept(os::Fd socket);
  // Closes the stranger that has had the most time, if it has had a fair amount.
  bool shed_stranger();

  void tick();
  bool idle() const { return dials_.empty() && strangers_.empty(); }

 private:
  struct Greeting;

  // A second try at a connection that is slow to open. Whichever opens first is kept.
  struct Hedge final : os::Poller::Handler {
    explicit Hedge(Greeting& of) : greeting(of) {}
    void on_ready(bool readable, bool writable) override;

    Greeting& greeting;
    os::PolledFd socket;
  };

  struct Greeting final : os::Poller::Handler {
    Greeting(Greeter& of, os::Fd fd, wire::Handshake begun)
        : greeter(of), socket(of.poller_, std::move(fd), *this), handshake(std::move(begun)) {}

    void on_ready(bool readable, bool /*writable*/) override { greeter.advance(*this, readable); }
    Cause read();
    Cause write();
    Cause last_failure() const;

    Greeter& greeter;
    os::PolledFd socket;
    wire::Handshake handshake;
    Hedge hedge{*this};
    Ticks age = 0;
    bool is_connected = false;
    std::optional<Address> dialed;
    std::list<Greeting>::iterator place;  // Among the strangers, if it is one.
  };

  void advance(Greeting& greeting, bool readable);
  bool is_trusted(int socket) const;
  void end(Greeting& greeting, Cause failure);

  const Settings& settings_;
  wire::Key key_;
  std::optional<os::SocketTable> sockets_;  // Only without a secret.
  os::Poller& poller_;
  Host& host_;
  StableMap<Address, Greeting> dials_;
  std::list<Greeting> strangers_;  // Oldest first.
};

}  // namespace plasmid
