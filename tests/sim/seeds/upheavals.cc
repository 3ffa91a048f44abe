#include "sim/seeds/upheavals.h"

#include "sim/seeds/script.h"

namespace plasmid::sim {

void Upheavals::kill_some(std::size_t count) {
  for (std::size_t left = count; left > 0; --left)
    faults_.kill(any_but_the_first(), 1000 * timeout_);
}

// Too quickly for anybody to miss them, and some twice.
void Upheavals::restart_at_once() {
  const NodeId node = any_but_the_first();
  for (std::uint64_t left = dice_.between(1, 3); left > 0; --left) {
    const Duration away = dice_.up_to(run_.scenario.tick());
    faults_.kill(node, away);
    run_.advance(away + dice_.spread(std::chrono::microseconds(100), run_.scenario.tick()));
  }
}

void Upheavals::remove_a_living_node() {
  const NodeId node = any_but_the_first();
  Machine& asked = *dice_.any_of(machines_);
  membership::Membership& membership = asked.core().membership();
  run_.note("FAULT n{} removes n{}", asked.id(), node);
  world_.views.on_removed(node, membership.view().find(address_of(node))->record.incarnation);
  asked.remove_member(node);
  asked.wake();
  run_.advance(run_.scenario.tick());
}

void Upheavals::flap() {
  const NodeId node = any_but_the_first();
  for (int i = 0; i < 6; ++i) {
    const Duration away = dice_.up_to(timeout_);
    dice_.one_in(2) ? faults_.pause(node, away) : faults_.isolate(node, away);
    run_.advance(away + dice_.up_to(timeout_ / 2));
  }
}

void Upheavals::cut(const std::function<bool(NodeId)>& is_inside, Duration length) {
  Outage outage{.kind = Outage::Kind::kCut};
  for (NodeId node = 0; node < machines_.size(); ++node) outage.from.push_back(is_inside(node));
  outage.to = outage.from;
  outage.to.flip();
  faults_.cut_any_way(std::move(outage), length);
  run_.advance(length);
}

void Upheavals::cut_one_way() {
  cut([lone = any_but_the_first()](NodeId node) { return node == lone; }, 3 * timeout_);
}

// A third node can still talk to both sides.
void Upheavals::cut_from_some() {
  Outage outage{
      .kind = Outage::Kind::kCut, .from = std::vector<bool>(machines_.size()), .has_detour = true};
  const NodeId lone = any_but_the_first();
  outage.from[lone] = true;
  const std::uint64_t percent = dice_.between(20, 80);
  for (NodeId node = 0; node < machines_.size(); ++node) {
    outage.to.push_back(node != lone && dice_.below(100) < percent);
  }
  faults_.cut_any_way(std::move(outage), 4 * timeout_);
  run_.advance(4 * timeout_);
}

void Upheavals::split_for_long() {
  const std::uint64_t percent = dice_.among({10, 50, 50});
  cut([&](NodeId /*node*/) { return dice_.below(100) < percent; }, 6 * timeout_);
}

// It gets to run for a moment in every few ticks, and must accuse nobody for what it has missed.
void Upheavals::slow_a_node() {
  const NodeId node = any_but_the_first();
  const Duration away = dice_.spread(run_.scenario.tick(), 8 * run_.scenario.tick());
  for (const Time end = run_.now() + (3 * timeout_);
       run_.now() < end && run_.violation().empty();) {
    faults_.pause(node, away);
    run_.advance(away + std::chrono::milliseconds(1));
  }
}

void Upheavals::pause_all() {
  const Duration away = dice_.up_to(2 * timeout_);
  for (NodeId node = 0; node < machines_.size(); ++node) faults_.pause(node, away);
  run_.advance(away);
}

// A view that was right may be wrong again when the last comes right, so all must pass in a row.
Duration Upheavals::await_agreement(std::string_view rule, Duration limit) {
  const Time start = run_.now();
  NodeId node = 0;
  for (std::size_t right = 0; right < machines_.size() && run_.violation().empty();) {
    const std::string fault = machines_[node] ? world_.views.fault_in(node) : "";
    if (fault.empty()) {
      ++right;
      node = (node + 1) % run_.scenario.nodes;
    } else if (run_.now() - start < limit) {
      right = 0;
      run_.advance(run_.scenario.tick() / 4);
    } else {
      run_.violate(rule, "after {} s, {}", seconds(limit), fault);
    }
  }
  return run_.now() - start;
}

void Upheavals::await_retirements() {
  if (run_.scenario.retire_after > 3 * timeout_) return;
  run_.advance(run_.scenario.retire_after + (2 * timeout_));
  const auto living =
      std::ranges::count_if(machines_, [](const auto& at) { return at != nullptr; });
  for (const auto& machine : machines_) {
    if (machine && std::ssize(machine->core().transfer().roster().nodes()) != living)
      run_.violate("12j retiring", "n{} still lists a dead member", machine->id());
  }
}

// No promise says how soon views agree after a heal. Three timeouts would already be slow.
void shake_membership(const Stage& stage) {
  Upheavals upheavals(stage.world, stage.machines, stage.faults);
  Run& run = stage.world.run;
  const Duration timeout = run.scenario.timeout;
  upheavals.await_agreement("view joins", 3 * timeout);
  for (std::uint64_t left = run.dice.between(1, 3); left > 0 && run.violation().empty(); --left) {
    run.advance(run.dice.up_to(timeout));
    const auto upheaval =
        run.dice.among({&Upheavals::kill_one, &Upheavals::kill_a_tenth, &Upheavals::restart_at_once,
                        &Upheavals::remove_a_living_node, &Upheavals::flap, &Upheavals::cut_one_way,
                        &Upheavals::cut_from_some, &Upheavals::split_for_long,
                        &Upheavals::slow_a_node, &Upheavals::pause_all});
    (upheavals.*upheaval)();
    if (!std::ranges::all_of(stage.machines, [](const auto& at) { return at != nullptr; })) {
      upheavals.await_agreement("view deaths", timeout);
      run.advance(run.dice.up_to(3 * timeout));
      upheavals.await_retirements();
      upheavals.restart_the_dead();
    }
    upheavals.await_agreement("view converges", 3 * timeout);
  }
}

}  // namespace plasmid::sim
