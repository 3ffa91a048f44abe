// One life of one node: the real Core, driven as node/node.cc drives it, and the workers beside it.
#pragma once

#include <memory>
#include <vector>

#include "catalog/client.h"
#include "datasets/core/datasets.h"
#include "replication/departure.h"
#include "sim/cluster/client.h"
#include "sim/cluster/drive.h"
#include "sim/cluster/hashing.h"
#include "sim/cluster/heap.h"
#include "sim/cluster/shell.h"

namespace plasmid::sim {

class Machine final : public Process, private WorkerLinks {
 public:
  Machine(World& world, NodeId id);
  ~Machine();

  NodeId id() const { return id_; }
  Core& core() { return core_; }
  Shell& shell() { return shell_; }
  Drive& drive() { return drive_; }
  Heap& heap() { return heap_; }
  MutableBytes memory() const { return *memory_; }

  // SIGTERM. The workers leave after `notice`, and `on_exit` must have this destroyed.
  void terminate(Duration notice, std::function<void()> on_exit);
  bool is_leaving() const { return departure_.has_value(); }
  bool has_drained() const { return departure_->outcome() == Departure::Outcome::kDrained; }

  // `plasmid remove --force`.
  void remove_member(NodeId node, bool only_displaced = false);

  Client& add_client();
  const std::vector<std::unique_ptr<Client>>& clients() const { return clients_; }
  Client* find_client(OwnerId id) const;

 private:
  enum class Phase : std::uint8_t { kWaiting, kReading, kWriting };

  Time step() override;
  void begin_round();
  void do_whole_round();
  // False if more of it remains.
  bool do_part_of_round();
  void read_from_workers();
  bool is_worth_a_look();
  void check_state();
  void note_joined();
  Buffer& outbox(OwnerId worker) override { return replies_[worker]; }
  void read_from(Client& client);
  void on_drain_answer(wire::Drain::Step step, Bytes reply);
  void on_owner_ended(Client& client, bool with_this_node);
  void send_replies();
  // Returns when it is next to be called.
  Time leave();

  World& world_;
  NodeId id_;
  Memory memory_;
  std::vector<std::unique_ptr<Client>> clients_;
  std::map<OwnerId, Buffer> replies_;
  Shell shell_;
  Drive drive_;
  Files files_;
  Heap heap_;
  Hashing hashing_{run_};
  std::uint64_t steps_ = 0;
  std::array<std::uint64_t, 6> last_look_{};
  Phase phase_ = Phase::kWaiting;
  Time workers_leave_ = kNever;
  std::function<void()> on_exit_;
  Core core_;  // Late, since its requests may still say something as they are destroyed.
  std::optional<datasets::Datasets> datasets_;
  std::optional<Departure> departure_;
  std::vector<catalog::Pending> removals_;
  Outage* unjoined_ = nullptr;
};

// A node that is down is null.
using Machines = std::vector<std::unique_ptr<Machine>>;

}  // namespace plasmid::sim
