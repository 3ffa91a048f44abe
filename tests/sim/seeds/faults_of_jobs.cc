// Machines that come and go, and links that stay stalled while all else is calm.
#include "jobs/jobs.h"
#include "sim/seeds/faults.h"

namespace plasmid::sim {

void Faults::add_faults_of_jobs() {
  const auto any_node = [this] { return static_cast<NodeId>(dice_.below(machines_.size())); };
  const auto terminate_soon = [this](NodeId node) {
    const Duration notice = dice_.one_in(2) ? Duration{} : dice_.up_to(3 * run_.scenario.timeout);
    terminate(node, notice, any_absence());
  };
  menu_.add(3, [this] {
    const NodeId node = victim();
    kill(node, any_absence());
  });
  menu_.add(4, [=, this] { terminate_soon(victim()); });
  menu_.add(2, [=, this] {
    terminate_soon(victim());
    terminate_soon(any_node());
  });
  menu_.add(2, [=, this] {
    const NodeId node = victim();
    if (const NodeId other = any_node(); other != node)
      separate(node, other, dice_.up_to(20 * run_.scenario.timeout));
  });
  menu_.add(1, [=, this] {
    const NodeId node = victim();
    remove(node, any_node());
  });
}

// Three nodes always return, which is enough for any job's copies.
Duration Faults::any_absence() {
  if (run_.scenario.joins || never_returning_ + 3 >= machines_.size() || dice_.one_in(2))
    return any_length();
  ++never_returning_;
  return kNeverReturns;
}

void Faults::terminate(NodeId node, Duration notice, Duration length) {
  Machine* machine = machines_[node].get();
  if (machine == nullptr || machine->is_paused() || machine->is_leaving()) return;
  run_.note("FAULT n{} gets SIGTERM, and its workers stay for {} s", node, seconds(notice));
  world_.outages.note_trouble(run_.now());
  machine->terminate(notice, [=, this] { run_.after({}, [=, this] { on_exit(node, length); }); });
}

void Faults::on_exit(NodeId node, Duration length) {
  const bool has_drained = machines_[node]->has_drained();
  run_.note("FAULT n{} exits{}", node, has_drained ? "" : ", undrained");
  world_.news.on_stopped(node, has_drained);
  stop(node, length, nullptr);
}

void Faults::remove(NodeId node, NodeId from) {
  Machine* asked = machines_[from].get();
  if (asked == nullptr || asked->is_paused() || from == node) return;
  const membership::Membership& membership = asked->core().membership();
  const membership::Member* member = membership.view().find(address_of(node));
  if (member == nullptr || !member->is_heard_of()) return;
  run_.note("FAULT n{} removes n{}", from, node);
  world_.views.on_removed(node, member->record.incarnation);
  world_.news.on_removed(node);
  world_.outages.note_removal(node);
  asked->core().set_time(run_.now());
  asked->remove_member(node);
  asked->wake();
}

}  // namespace plasmid::sim
