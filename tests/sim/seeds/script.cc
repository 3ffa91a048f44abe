#include "sim/seeds/script.h"

#include "sim/engine/describe.h"

namespace plasmid::sim {

void Script::await_answers() {
  run_.advance(tick_);
  run_.advance_until([this] { return world_.calls.unanswered() == nullptr; }, 10 * timeout_);
}

Objects Script::save(Client& owner, const std::vector<Client::NewObject>& objects,
                     Client::Saving saving) {
  const auto saved = std::make_shared<Objects>();
  owner.save(objects, saving, [&workload = workload_, saved](Object& object) {
    workload.remember(object);
    saved->push_back(&object);
  });
  await_answers();
  // The node may have answered a step of the call that the worker has yet to read.
  run_.advance_until([&] { return owner.is_idle(); }, 10 * timeout_);
  if (saved->empty()) run_.violate("script", "its objects were not saved");
  return *saved;
}

void Script::cache_on(NodeId node, const Objects& objects) {
  Client& reader = worker_on(node);
  reader.get(objects);
  await_answers();
  reader.close();
}

void Script::demand_room() {
  world_.room_demanded_at = run_.now();
  // The shortage lasts, or a repair could put a copy where there is room again.
  for (Ticks tick = 0; tick < kTicksPerTimeout / 2; ++tick) {
    for (const auto& machine : machines_) {
      if (!machine) continue;
      machine->core().context().has_refused_for_room = true;
      machine->wake();
    }
    run_.advance(tick_);
  }
  run_.advance(timeout_ / 2);
}

void Script::silence(NodeId node, Duration length) {
  dice_.one_in(2) ? faults_.pause(node, length) : faults_.isolate(node, length);
}

void Script::fail(NodeId node, Duration length) {
  dice_.one_in(3) ? faults_.kill(node, length) : silence(node, length);
}

void Script::require_copies(const Objects& objects, std::string_view complaint) {
  for (const Object* object : objects) {
    if (object->count_holders(std::mem_fn(&Presence::is_visible)) > 0) continue;
    run_.violate("job case", "{} {}", complaint, short_name(object->ref.id));
  }
}

void Script::require_none(const Objects& objects, std::string_view complaint) {
  for (const Object* object : objects) {
    if (object->count_holders(std::mem_fn(&Presence::is_visible)) == 0) continue;
    run_.violate("job case", "{} {}", complaint, short_name(object->ref.id));
  }
}

}  // namespace plasmid::sim
