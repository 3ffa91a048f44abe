// Carries connections through the handshake, in both directions. Until then a connection is a
// stranger: it gets a fixed amount of memory and time, and touches nothing else in the node.
#pragma once

#include <array>
#include <functional>
#include <list>
#include <optional>
#include <vector>

#include "base/containers.h"
#include "cluster/context.h"
#include "node/peers/connection.h"
#include "os/poller.h"
#include "os/tcp.h"

namespace plasmid {

class Greeter {
 public:
  using Endpoint = std::pair<Address, wire::Purpose>;

  struct Greeted {
    Endpoint peer;
    os::PolledFd socket;
    Connection connection;
    Time began;
  };

  class Host {
   public:
    virtual void on_greeted(Greeted greeted) = 0;
    // A dial's Hello has been sent, on a connection with this round trip.
    virtual void on_opened(const Endpoint& /*peer*/, Duration /*round_trip*/) {}
    // The peer has signed its Answer to the Hello that was sent at `asked`.
    virtual void on_answered(const Endpoint& /*peer*/, Time /*asked*/) {}
    // Whether the present tick does not count against a dial that has opened.
    virtual bool discounts_tick(const Endpoint& /*peer*/) { return false; }
    virtual void on_dial_failed(const Endpoint& peer, Cause cause) = 0;

   protected:
    ~Host() = default;
  };

  // `keyring` may change between events. `listening` is what the node's listener is bound to.
  Greeter(const Settings& settings, const wire::Keyring& keyring, os::Poller& poller, Host& host,
          const Address& listening = {});

  // `began` is from before the connect(). REQUIRES: this peer is not being dialed.
  void dial(const Endpoint& peer, os::Fd connecting, Time began = os::now(),
            std::uint32_t peer_term = 0);
  void hang_up(const Endpoint& peer) { dials_.erase(peer); }
  bool is_dialing(const Endpoint& peer) const { return dials_.contains(peer); }
  bool is_unopened(const Endpoint& peer) const {
    return is_dialing(peer) && !dials_.at(peer)->connection.has_spoken();
  }

  void accept(os::Fd socket);
  // Closes the stranger that has had the most time, if it has had a fair amount.
  bool shed_stranger(Time now);
  // Ends a dial that has stalled for a while, with kReset.
  bool shed_dial();
  std::size_t dials() const { return dials_.size(); }
  std::size_t strangers() const { return strangers_.size(); }
  std::size_t sockets() const { return dials_.size() + strangers_.size(); }

  // `may_hedge` says whether there is a descriptor to spare for a second try at a dial. It is
  // asked until the next tick.
  void tick(const std::function<bool()>& may_hedge);
  bool idle() const { return dials_.empty() && strangers_.empty(); }

 private:
  struct Greeting;

  // A further try at a connection that is slow to open. Whichever opens first is kept.
  struct Hedge final : os::Poller::Handler {
    explicit Hedge(Greeting& of) : greeting(of) {}
    void on_ready(bool readable, bool writable) override;

    Greeting& greeting;
    os::PolledFd socket;
  };

  struct Greeting final : os::Poller::Handler {
    Greeting(Greeter& of, os::Fd fd, Connection begun)
        : greeter(of), socket(of.poller_, std::move(fd), *this), connection(std::move(begun)) {}

    void on_ready(bool readable, bool /*writable*/) override { greeter.advance(*this, readable); }

    Greeter& greeter;
    os::PolledFd socket;
    Connection connection;
    std::array<Hedge, 3> hedges{Hedge(*this), Hedge(*this), Hedge(*this)};  // Used in turn.
    Ticks age = 0;
    Ticks hedged_at = 0;  // Its age at the last hedge.
    const Time began = os::now();
    Time spoke_at;
    std::optional<Endpoint> dialed;
    std::list<Greeting>::iterator place;  // Among the strangers, if it is one.
  };

  void advance(Greeting& greeting, bool readable);
  void hedge_some(std::size_t count);
  bool is_trusted(int socket) const;
  void end(Greeting& greeting, Cause failure);

  const Settings& settings_;
  const wire::Keyring& keyring_;
  std::optional<os::SocketTable> sockets_;  // Only without a secret.
  os::Poller& poller_;
  Host& host_;
  PortGuard guard_;
  StableMap<Endpoint, Greeting> dials_;
  std::list<Greeting> strangers_;   // Oldest first.
  std::vector<Endpoint> to_hedge_;  // In this tick. The one that has waited longest is last.
  std::function<bool()> may_hedge_;
};

}  // namespace plasmid
