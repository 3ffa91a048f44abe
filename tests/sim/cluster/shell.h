// A node's Links over simulated sockets. It dials, greets and resets by the rules of
// node/peers/network.cc and node/peers/greeter.cc, and must be kept in step with them. A byte
// stands for each step of the handshake.
//
// Half of the nodes act as if they had several threads (node/threads/io_threads.h): whole steps
// pass between the start of a read and its report, and its bytes reach the store as late as the
// real node allows.
#pragma once

#include <list>
#include <memory>

#include "core/channel.h"
#include "sim/cluster/world.h"
#include "sim/engine/process.h"

namespace plasmid::sim {

class Shell final : public Links {
 public:
  // `process` is the node's, which is woken for the sockets and pays for their use.
  Shell(World& world, NodeId self, Memory memory, Core& core, Process& process);
  ~Shell() { world_.fabric.hosts[self_].accept = nullptr; }

  Buffer& outbox(PeerId peer) override;
  void send_piece(PeerId peer, wire::Piece piece, std::uint64_t offset) override;
  std::size_t backlog_of(PeerId peer) override;
  void disconnect(PeerId peer) override;
  void finish_reading(PeerId peer) override;
  bool was_accepted(PeerId peer) const override;
  bool is_unacknowledged(PeerId peer) const override;
  std::uint64_t copies_below() const override { return copies_below_; }
  bool has_delivered_all(PeerId peer) override;
  bool is_unopened(PeerId peer) override;
  void keep_alive(PeerId peer, bool is_wanted) override;
  bool are_keepalives_prompt() const override;
  bool take_path_trouble(PeerId peer) override;
  bool was_dialed() const override { return name_proof_.holds(world_.run.now()); }

  // Notes which sockets are ready, as epoll_wait does.
  void begin_round();
  // These two are false if the process's turn ran out first, and are then to be called again.
  bool read_sockets();
  bool dial_and_write();
  // True if a link has failed or a dial is waiting, which calls for another round.
  bool take_more_to_do() { return std::exchange(any_reset_, false) || !to_dial_.empty(); }
  Time deadline() const { return ticker_.deadline(); }

  std::vector<std::shared_ptr<Socket>> sockets() const;

 private:
  // A socket that the node has open. The hook lists it as ready.
  struct Line : ListHook<Line> {
    enum class Stage : std::uint8_t { kAwaitsAnswer, kAwaitsHello, kAwaitsProof, kAttached };

    Line(Shell& of, std::shared_ptr<Socket> opened, Stage first);
    ~Line();

    Wiretap::End end() const { return {socket->id(), shell.self_, socket->far_host()}; }

    Shell& shell;
    std::shared_ptr<Socket> socket;
    Stage stage;
    Ticks age = 0;
    bool has_connected = false;
    bool is_unanswered_dial = false;
    bool was_accepted = stage == Stage::kAwaitsHello;
    bool has_brought_data = false;
    Time began = shell.world_.run.now();
    Time attached_at;
  };

  struct Link : ListHook<Link> {
    Link(Shell& shell, PeerId id) : peer(id), channel(shell.core_, id, *shell.memory_) {}

    PeerId peer;
    Channel channel;
    std::unique_ptr<Line> line;
    std::unique_ptr<Channel::SocketRead> read;  // Begun, and not yet reported.
    std::size_t filled = 0;
    Time payload_written;
    Time messages_waiting_since;
  };

  PeerId peer_of(const Line& line);
  Link& link_to_flush(PeerId peer);
  void reset(PeerId peer, Cause cause);
  void dial(PeerId peer);
  void greet(Line& line);
  void on_greeted(std::unique_ptr<Line> line);
  void on_broken(Link& link);
  void on_dial_failed(PeerId peer, Cause cause);
  void tick();
  bool read(Link& link);
  void fill(Link& link);
  void note_waiting_messages(Link& link);
  bool write(Link& link);

  World& world_;
  NodeId self_;
  Memory memory_;
  Core& core_;
  Process& process_;
  Ticker ticker_;
  Buffer scratch_;
  bool has_threads_;
  const std::uint64_t copies_below_;  // As in clear text, or as when encrypted.
  List<Line> ready_;
  List<Line> overtaken_;  // In mid-read.
  List<Line> to_serve_;   // In this round.
  List<Link> to_flush_;
  List<Link> to_dial_;  // In a later round.
  std::size_t dials_in_round_ = 0;
  StableMap<PeerId, Link> links_;
  StableMap<PeerId, Line> dials_;
  std::list<std::unique_ptr<Line>> strangers_;
  Map<PeerId, Time> stale_before_;
  Set<PeerId> kept_alive_;
  Set<PeerId> resting_;
  bool any_reset_ = false;
  NameProof name_proof_{world_.run.scenario.timeout};
};

}  // namespace plasmid::sim
