// TCP, as far as a node can tell: ordered bytes that arrive in any pieces, a bounded buffer,
// backoff, a limit on unacknowledged data, and two ends that learn of a break at different times.
#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <memory>
#include <vector>

#include "sim/cluster/memory.h"
#include "sim/truth/outages.h"
#include "wire/handshake.h"

namespace plasmid::sim {

class Socket;

// One machine's side of the network.
struct Host {
  std::uint64_t bytes_per_second = 0;
  Duration latency{};
  Time busy_until{};
  std::uint64_t damage_in = 0;  // If not zero, a bit flips in that byte of what it reads from now.
  // Connections to this machine get so many times less of their turns at a sender's link.
  std::uint64_t disfavour = 1;
  std::function<void(std::shared_ptr<Socket>)> accept{};  // Empty if nothing listens.
};

struct Fabric {
  Fabric(Run& in, Outages& cuts);

  Run& run;
  Outages& outages;
  std::vector<Host> hosts;
  std::uint64_t sockets = 0;       // Ever made.
  std::uint64_t open_sockets = 0;  // In the nodes' hands.
  std::uint64_t most_open_sockets = 0;
};

// One end of a connection.
class Socket : public std::enable_shared_from_this<Socket> {
 public:
  static std::shared_ptr<Socket> dial(Fabric& fabric, NodeId from, NodeId to,
                                      wire::Purpose purpose);

  Socket(Fabric& fabric, NodeId host, NodeId far_host)
      : fabric_(fabric), id_(fabric.sockets++), host_(host), far_host_(far_host) {}

  // The two ends of a connection differ in the lowest bit.
  std::uint64_t id() const { return id_; }
  NodeId far_host() const { return far_host_; }

  bool has_failed() const { return state_ == State::kBroken || (far_closed_ && unread_.empty()); }

  bool is_established() const { return established_; }
  Time established_at() const { return established_at_; }
  // Nothing was listening at the far end.
  bool was_refused() const { return was_refused_; }
  // Stands for what the dialer's Hello says.
  wire::Purpose purpose() const { return purpose_; }
  // Stands for a second socket that is dialed beside one that has not opened.
  void hedge();

  // How much more it takes.
  std::uint64_t room() const;
  void write(Bytes bytes, bool is_payload = false);
  // As sendfile: the bytes are taken from `memory` only when the far end reads them.
  void write(const Memory& memory, Extent extent);

  // See Links::keep_alive().
  void keep_alive(bool is_wanted);
  bool is_unacknowledged() const { return is_unacknowledged_; }
  bool has_delivered_all() const { return undelivered_ == 0 && !is_unacknowledged_; }
  bool has_hung_up() const { return far_closed_; }
  bool is_readable() const { return !unread_.empty(); }
  // Fills `place` as far as it can, and says how far.
  std::size_t read(MutableBytes place);
  // How much of what was read since the last call came from a store.
  std::uint64_t take_payload_read() { return std::exchange(payload_read_, 0); }

  // What was written is still delivered.
  void close();
  // The kernel forgets the connection. The far end finds out when it next sends, or probes.
  void abort();

  std::function<void()> on_ready;

 private:
  enum class State : std::uint8_t { kOpen, kClosed, kBroken };

  // The end of the stream is a segment without bytes.
  struct Segment {
    std::shared_ptr<const void> keeper;
    Bytes bytes;
    bool is_payload = false;
    Time written{};
  };

  Host& host() const { return fabric_.hosts[host_]; }
  void notify() const;
  bool try_syn();
  void send_syn(Duration retry_after);
  void on_syn_arrived(bool is_refused);
  void queue(Segment segment);
  void transmit();
  void launch(Segment segment);
  void on_arrived(Segment segment);
  void await_keepalive();
  void probe_if_idle();
  void await_acknowledgement();
  void retransmit(Time since, Duration waited);

  Fabric& fabric_;
  std::uint64_t id_;
  NodeId host_;
  NodeId far_host_;
  std::weak_ptr<Socket> far_;
  std::shared_ptr<Socket> unaccepted_;  // The far end, until the connection opens.
  State state_ = State::kOpen;
  wire::Purpose purpose_{};
  bool was_refused_ = false;
  bool established_ = false;
  bool far_closed_ = false;

  std::list<Segment> unsent_;  // An empty deque would take most of an idle socket's memory.
  std::list<Segment> unread_;
  std::uint64_t payload_read_ = 0;
  std::uint64_t buffered_ = 0;  // Written here, and not yet read there.
  std::uint64_t undelivered_ = 0;
  bool is_transmitting_ = false;
  bool is_unacknowledged_ = false;
  bool is_kept_alive_ = false;
  bool has_idle_timer_ = false;
  bool is_stalled_ = false;  // A packet was lost, and nothing follows it until it is sent again.
  Time established_at_{};
  Time moving_since_{};
  Time heard_at_{};  // The last packet or acknowledgement.
  Time last_arrival_{};
};

}  // namespace plasmid::sim
