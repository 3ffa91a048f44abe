#include "sim/seeds/faults.h"

#include "sim/engine/describe.h"

namespace plasmid::sim {

Faults::Faults(World& world, Machines& machines)
    : world_(world), run_(world.run), dice_(run_.dice), machines_(machines), menu_(dice_) {
  // Real nodes keep a spare connection for a cut on a long path, which the Shell leaves out.
  const std::uint64_t if_near = run_.scenario.kind == Kind::kFar ? 0 : 1;
  menu_.add(3 * if_near, [this] { reset_connection(); });
  menu_.add(4 * if_near, [this] { cut(); });
  menu_.add(2, [this] {
    const NodeId node = victim();
    pause(node, any_length());
  });
  menu_.add(1, [this] { pause_owner(); });
  menu_.add(2, [this] {
    const NodeId node = victim();
    kill(node, any_length());
  });
  menu_.add(1, [this] { slow_down(); });
  menu_.add(2, [this] { damage_wire(); });
  menu_.add(2, [this] { damage_copy(); });
  if (!run_.scenario.racks.empty()) {
    menu_.add(8, [this] {
      const RackId rack = run_.scenario.racks[victim()];
      const bool kills = dice_.one_in(2);
      fail_rack(rack, kills, any_length());
    });
  }
  if (run_.scenario.heap_bytes > 0) menu_.add(6, [this] { squeeze_heap(); });
  if (run_.scenario.has_finite_cores()) menu_.add(4, [this] { crowd_cores(); });
  if (run_.scenario.is_of_jobs()) add_faults_of_jobs();
  if (if_near > 0 && !run_.scenario.is_experiment && dice_.one_in(3)) add_faults_of_catalog();
  if (run_.scenario.spill_bytes == 0) return;
  menu_.add(6, [this] { damage_copy(); });
  menu_.add(4, [this] { fail_disk(); });
}

void Faults::strike() {
  world_.outages.note_trouble(run_.now());
  menu_.do_any();
}

NodeId Faults::victim() {
  return dice_.one_in(3) ? static_cast<NodeId>(dice_.below(machines_.size())) : target_;
}

// Many are just short enough that they must go unnoticed.
Duration Faults::any_length() {
  const Duration timeout = run_.scenario.timeout;
  return dice_.among({dice_.up_to(timeout / 2), timeout / 2 - dice_.up_to(timeout / 10),
                      dice_.up_to(2 * timeout), 1000 * timeout});
}

void Faults::until_healed(Duration length, std::function<void()> undo) {
  run_.note("  for {} s", seconds(length));
  if (length == kNeverReturns) return;
  to_undo_.emplace(next_fault_, std::move(undo));
  run_.after(length, [this, fault = next_fault_++] {
    if (auto entry = to_undo_.extract(fault)) entry.mapped()();
  });
}

void Faults::suffer(Outage outage, Duration length, std::function<void()> undo) {
  until_healed(length,
               [this, &begun = world_.outages.begin(std::move(outage)), undo = std::move(undo)] {
                 run_.note("FAULT of {:.6f} ends", seconds(begun.begin));
                 world_.outages.end(begun);
                 undo();
               });
}

void Faults::heal() {
  for (const auto& [fault, undo] : std::exchange(to_undo_, {})) undo();
}

// One end finds out now, and the other when it next sends.
void Faults::reset_connection() {
  Machine* machine = machines_[victim()].get();
  if (machine == nullptr) return;
  const auto sockets = machine->shell().sockets();
  if (sockets.empty()) return;
  Socket& socket = *dice_.any_of(sockets);
  run_.note("FAULT n{} loses its connection to n{}", machine->id(), socket.far_host());
  socket.abort();
}

Outage Faults::isolation_of(NodeId node) const {
  Outage outage{.kind = Outage::Kind::kCut, .from = std::vector<bool>(machines_.size())};
  outage.from[node] = true;
  outage.to = outage.from;
  outage.to.flip();
  return outage;
}

// Around one node, between two, or through the middle of the cluster.
void Faults::cut() {
  Outage outage = isolation_of(victim());
  const std::uint64_t shape = dice_.below(3);
  outage.has_detour = shape == 1;
  for (NodeId node = 0; node < machines_.size(); ++node) {
    if (shape > 0 && outage.to[node] && dice_.one_in(2)) {
      outage.to[node] = false;
      outage.from[node] = !outage.has_detour;
    }
  }
  cut_any_way(std::move(outage), any_length());
}

void Faults::isolate(NodeId node, Duration length) { cut_any_way(isolation_of(node), length); }

void Faults::separate(NodeId one, NodeId other, Duration length) {
  Outage outage = isolation_of(one);
  outage.to = isolation_of(other).from;
  outage.has_detour = true;
  cut_any_way(std::move(outage), length);
}

void Faults::refuse(NodeId node, Duration length) {
  run_.note("FAULT n{} refuses all connections", node);
  Outage outage = isolation_of(node);
  std::swap(outage.from, outage.to);
  outage.refuses = true;
  suffer(std::move(outage), length);
  for (const auto& machine : machines_) {
    if (machine == nullptr) continue;
    for (const auto& socket : machine->shell().sockets()) {
      if (machine->id() == node || socket->far_host() == node) socket->abort();
    }
  }
}

void Faults::fail_rack(RackId rack, bool kills, Duration length) {
  Outage uplink{.kind = Outage::Kind::kCut};
  for (NodeId node = 0; node < machines_.size(); ++node) {
    const bool is_in_it = run_.scenario.racks[node] == rack;
    uplink.from.push_back(is_in_it);
    uplink.to.push_back(!is_in_it);
    if (kills && is_in_it) kill(node, length);
  }
  if (!kills) cut_any_way(std::move(uplink), length);
}

void Faults::cut_any_way(Outage outage, Duration length) {
  std::string sides;
  for (NodeId node = 0; run_.prints_trace() && node < machines_.size(); ++node) {
    sides += outage.from[node] ? 'a' : outage.to[node] ? 'b' : '.';
  }
  const std::uint64_t ways = dice_.below(3);
  run_.note("FAULT cut {} {}", sides, ways == 0 ? "a>b" : ways == 1 ? "b>a" : "both ways");
  if (ways == 1) std::swap(outage.from, outage.to);
  if (ways < 2) return suffer(std::move(outage), length);
  Outage& forth = world_.outages.begin(outage);
  std::swap(outage.from, outage.to);
  suffer(std::move(outage), length, [this, &forth] { world_.outages.end(forth); });
}

void Faults::pause(NodeId node, Duration length) {
  Machine* machine = machines_[node].get();
  if (machine == nullptr || machine->is_paused()) return;
  run_.note("FAULT n{} is paused", machine->id());
  machine->pause();
  suffer({Outage::Kind::kStopped, node}, length, [machine] { machine->resume(); });
}

void Faults::pause_owner() {
  Machine* machine = machines_[victim()].get();
  if (machine == nullptr || machine->clients().empty()) return;
  Client& client = *dice_.any_of(machine->clients());
  if (client.is_usable()) pause(client, any_length());
}

void Faults::pause(Client& worker, Duration length) {
  run_.note("FAULT {} is paused", short_name(worker.id()));
  worker.pause();
  suffer({Outage::Kind::kOwnerStopped, 0, worker.id()}, length,
         [this, node = worker.node(), id = worker.id()] {
           if (Client* same = machines_[node] ? machines_[node]->find_client(id) : nullptr)
             same->resume();
         });
}

// A killed process closes its connections. A machine that loses power says nothing.
void Faults::kill(NodeId node, Duration length) {
  if (!machines_[node] || machines_[node]->is_paused()) return;
  const bool loses_power = dice_.one_in(3);
  run_.note("FAULT n{} {}", node, loses_power ? "loses power" : "is killed");
  world_.news.on_stopped(node, false);
  Outage* silence = nullptr;
  if (loses_power) {
    for (const auto& socket : machines_[node]->shell().sockets()) socket->abort();
    silence = &world_.outages.begin(isolation_of(node));
    silence->is_death = true;
    if (run_.scenario.loses_locks) world_.views.lose_proof(node);
  }
  stop(node, length, silence);
}

void Faults::stop(NodeId node, Duration length, Outage* silence) {
  machines_[node].reset();
  suffer({.kind = Outage::Kind::kStopped, .node = node, .is_death = true}, length,
         [this, node, silence] {
           if (silence != nullptr) world_.outages.end(*silence);
           machines_[node] = std::make_unique<Machine>(world_, node);
         });
}

// So slow that one block may take longer than the timeout.
void Faults::slow_down() {
  const NodeId node = victim();
  const std::uint64_t bytes_per_second = dice_.spread(100 * kKiB, 2 * kMiB);
  world_.fabric.hosts[node].latency = run_.scenario.latency + dice_.up_to(run_.scenario.tick() / 8);
  slow_down(node, bytes_per_second, any_length());
}

void Faults::slow_down(NodeId node, std::uint64_t bytes_per_second, Duration length) {
  Host& host = world_.fabric.hosts[node];
  host.bytes_per_second = bytes_per_second;
  run_.note("FAULT n{} is slowed to {} B/s and {} s", node, host.bytes_per_second,
            seconds(host.latency));
  world_.outages.note_trouble(run_.now() + length);
  until_healed(length, [this, &host] {
    host.bytes_per_second = run_.scenario.bytes_per_second;
    host.latency = run_.scenario.latency;
  });
}

void Faults::squeeze_heap() {
  const NodeId node = victim();
  if (!machines_[node]) return;
  run_.note("FAULT n{} has no heap to spare", node);
  machines_[node]->heap().is_squeezed = true;
  until_healed(std::min(any_length(), 2 * run_.scenario.timeout), [this, node] {
    if (machines_[node]) machines_[node]->heap().is_squeezed = false;
  });
}

void Faults::crowd_cores() {
  const NodeId node = victim();
  if (!machines_[node]) return;
  const auto factor = static_cast<std::uint32_t>(dice_.spread(2, 16));
  run_.note("FAULT n{} runs {} times slower", node, factor);
  machines_[node]->set_slowdown(factor * run_.scenario.slowdown);
  until_healed(any_length(), [this, node] {
    if (machines_[node]) machines_[node]->set_slowdown(run_.scenario.slowdown);
  });
}

void Faults::damage_wire() {
  world_.fabric.hosts[victim()].damage_in = dice_.spread(16, 256 * kKiB);
}

void Faults::damage_copy() {
  const auto& presences = world_.catalog.presences_on(victim());
  if (!presences.empty()) damage(*dice_.any_of(presences));
}

// In a whole copy, in memory or on disk, or in a block that has landed and been checked.
void Faults::damage(Presence& presence) {
  Machine* machine = machines_[presence.node].get();
  if (machine == nullptr) return;
  const Copy* copy = machine->core().store().find(presence.object.ref.id);
  if (copy == nullptr || copy->size == 0) return;
  const auto block = static_cast<std::uint32_t>(dice_.below(copy->layout().all_blocks()));
  if (!copy->has(block)) return;
  run_.note("FAULT a bit flips in block {} of {} on n{}", block, short_name(copy->id),
            presence.node);
  const MutableBytes stored = copy->is_in_memory()
                                  ? copy->storage().extent.of(machine->memory())
                                  : machine->drive().file().subspan(copy->storage().spilled_at);
  const MutableBytes bytes = copy->layout().extent(block).of(stored);
  dice_.any_of(bytes) ^= std::byte{1} << dice_.below(8);
  for (Presence* sharer : world_.catalog.presences_on(machine->id())) {
    if (!sharer->object.content.is_same_as(presence.object.content)) continue;
    sharer->was_damaged = true;
    sharer->damaged_at = run_.now();
    sharer->may_look_wrong = sharer->may_look_wrong || copy->is_in_memory();
  }
}

void Faults::fail_disk() {
  const NodeId node = victim();
  if (machines_[node] == nullptr) return;
  const auto which = dice_.one_in(2) ? &Drive::reads_to_fail : &Drive::writes_to_fail;
  const std::uint64_t jobs = dice_.among({1, 3, 1'000'000});
  fail_disk(node, which, jobs, any_length());
}

void Faults::fail_disk(NodeId node, std::uint64_t Drive::* which, std::uint64_t jobs,
                       Duration length) {
  machines_[node]->drive().*which = jobs;
  run_.note("FAULT {} fail on n{}", which == &Drive::reads_to_fail ? "reads" : "writes", node);
  until_healed(length, [this, node] {
    if (Machine* same = machines_[node].get())
      same->drive().reads_to_fail = same->drive().writes_to_fail = 0;
  });
}

}  // namespace plasmid::sim
