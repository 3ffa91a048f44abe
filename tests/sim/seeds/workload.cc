#include "sim/seeds/workload.h"

#include <algorithm>

#include "base/timeouts.h"

namespace plasmid::sim {
namespace {

using Shape = Scenario::Shape;

constexpr std::uint64_t kAlwaysAffordable = 8 * kKiB;
constexpr std::size_t kMostReadBack = 12;

Objects of_first_owner(Objects objects) {
  const OwnerId owner = objects.front()->ref.id.owner;
  std::erase_if(objects, [&](const Object* object) { return object->ref.id.owner != owner; });
  return objects;
}

}  // namespace

Workload::Workload(World& world, Machines& machines)
    : world_(world),
      dice_(world.run.dice),
      scenario_(world.run.scenario),
      machines_(machines),
      menu_(dice_) {
  const auto add = [this](std::uint64_t weight, std::function<void(Client&)> act) {
    menu_.add(weight, [this, act] { with_client(act); });
  };
  const auto add_reading = [this](std::uint64_t weight, auto act) {
    menu_.add(weight, [this, act] { with_objects(act); });
  };
  // Workers own nothing where living nodes are removed.
  const std::uint64_t if_owned = scenario_.is_of_jobs() ? 0 : 1;
  add_reading(16,
              [this](Client& client, const Objects& all) { client.get(all, !dice_.one_in(4)); });
  add_reading(scenario_.kind == Kind::kScarceHeap ? 0 : 8,
              [this](Client& client, const Objects& all) {
                const NodeId to = any_node();
                on_involved(to);
                client.push(all, to);
                if (dice_.one_in(3)) client.throttle(to);
              });
  add_reading(2, [this](Client& /*client*/, const Objects& all) { read_everywhere(all); });
  add_reading(6, [](Client& client, const Objects& all) {
    client.get_range(*std::ranges::max(all, {}, [](const Object* each) { return each->ref.size; }));
  });
  add_reading(2, [this](Client& client, const Objects& all) { free(client, all); });
  add_reading(1, [](Client& client, const Objects& all) { client.locate(of_first_owner(all)); });
  add(4, [this](Client& client) { save(client, false); });
  add(4, [this](Client& client) { save(client, true); });
  add(4 * if_owned, [this](Client& client) { put_in_a_run(client); });
  add(6, [this](Client& client) { client.release_views(dice_.below(3)); });
  add(1, [this](Client& client) { dice_.one_in(2) ? client.close() : client.die(); });
  add(1, [this](Client& client) { client.drain(dice_.below(kTicksPerTimeout)); });
  add(1, [](Client& client) { client.end_drain(); });
  add(1, [this](Client& client) { broadcast(client); });
  menu_.add(scenario_.shape == Shape::kSwarm ? 6 : 1, [this] { gather_from_many(); });
  if (scenario_.is_of_jobs()) add_calls_on_jobs();
  if (!scenario_.is_thrifty) return;
  add_reading(8, [](Client& client, const Objects& all) { client.stream(all); });
  add(4 * if_owned,
      [this](Client& client) { client.adopt([this](Object& mine) { saved_.push_back(&mine); }); });
  add(4, [this](Client& client) { save(client, false); });
}

void Workload::add_calls_on_jobs() {
  const auto add = [this](std::uint64_t weight, std::function<void(JobCalls&, JobRecord&)> act) {
    menu_.add(weight, [this, act] {
      with_client([&](Client& client) {
        jobs_.empty() ? make_job(client) : act(client.jobs(), *dice_.any_of(jobs_));
      });
    });
  };
  menu_.add(2, [this] { with_client([this](Client& client) { make_job(client); }); });
  menu_.add(6, [this] { with_client([this](Client& client) { save(client, dice_.one_in(2)); }); });
  add(1, [](JobCalls& calls, JobRecord& job) { calls.end(job); });
  add(3, [](JobCalls& calls, JobRecord& job) { calls.list_refs(job); });
  add(1, [](JobCalls& calls, JobRecord& /*job*/) { calls.list(); });
  add_calls_on_keys();
}

void Workload::make_job(Client& client) {
  const std::uint64_t copies = dice_.among({1, 2, 2, 3});
  client.jobs().make(copies, dice_.one_in(2), [this](JobRecord& job) { remember(job); });
}

Client::Saving Workload::any_saving() {
  if (!jobs_.empty() && !dice_.one_in(5)) {
    JobRecord* job = dice_.any_of(jobs_);
    return {.copies = job->copies, .job = job};
  }
  const auto copies = std::min<std::uint64_t>(dice_.among({1, 1, 1, 2, 2, 3}), machines_.size());
  const bool is_detached =
      scenario_.is_of_jobs() || (dice_.one_in(5) && scenario_.has_some_detached());
  return {.copies = copies, .job = is_detached ? &world_.catalog.jobs().front() : nullptr};
}

void Workload::begin() {
  if (scenario_.is_of_jobs()) with_client([this](Client& client) { make_job(client); });
  with_client([this](Client& client) { save(client, false); });
  with_client([this](Client& client) { save(client, true); });
  if (scenario_.shape == Shape::kSwarm) with_client([this](Client& client) { broadcast(client); });
}

// Null if the node is down or paused. Workers come as they are needed.
Client* Workload::client_on(NodeId node) {
  Machine* machine = machines_[node].get();
  if (machine == nullptr) return nullptr;
  std::vector<Client*> usable;
  for (const auto& client : machine->clients()) {
    if (client->is_usable()) usable.push_back(client.get());
  }
  if (!usable.empty() && !dice_.one_in(8)) return dice_.any_of(usable);
  return machine->is_paused() ? nullptr : &machine->add_client();
}

// Some calls are cancelled, or their workers killed, at any point along the way.
void Workload::with_client(const std::function<void(Client&)>& act) {
  Client* client = client_on(any_node());
  if (client == nullptr) return;
  on_involved(client->node());
  act(*client);
  if (!dice_.one_in(10)) return;
  const Duration delay = dice_.spread(std::chrono::microseconds(10), scenario_.timeout);
  world_.run.after(delay, [this, node = client->node(), id = client->id()] {
    Client* same = machines_[node] ? machines_[node]->find_client(id) : nullptr;
    if (same != nullptr && same->is_usable()) dice_.one_in(4) ? same->die() : same->cancel_any();
  });
}

void Workload::with_objects(const std::function<void(Client&, const Objects&)>& act) {
  const Objects objects = any_objects();
  with_client(
      [&](Client& client) { objects.empty() ? save(client, false) : act(client, objects); });
}

std::uint64_t Workload::any_count() {
  return dice_.spread(1, scenario_.shape == Shape::kCrumbs ? 200 : dice_.among({1, 3, 8}));
}

std::uint64_t Workload::any_size() {
  const std::uint64_t largest = scenario_.largest_object;
  const std::uint64_t edge = Layout::kLargestSmallObject + dice_.among({0, 1, 65536});
  const std::uint64_t size =
      dice_.among({dice_.spread(1, largest) - 1, dice_.spread(1, largest), dice_.below(largest),
                   dice_.one_in(3) ? std::min(edge, largest) : dice_.below(largest)});
  return can_afford(size) ? size : size % kAlwaysAffordable;
}

bool Workload::can_afford(std::uint64_t bytes) {
  if (bytes > kAlwaysAffordable && traffic_bytes_ > scenario_.traffic_bytes) return false;
  traffic_bytes_ += bytes;
  return true;
}

// Mostly live ones, and some of them twice.
Objects Workload::any_objects() {
  Objects objects;
  for (std::uint64_t left = saved_.empty() ? 0 : any_count(); left > 0; --left) {
    Object* object = dice_.any_of(saved_);
    if (object->is_free_asked || object->owner.ended != kNever) object = dice_.any_of(saved_);
    if (can_afford(object->ref.size)) objects.push_back(object);
  }
  if (objects.empty()) return objects;
  on_involved(dice_.one_in(2) ? objects.front()->owner.node : node_at(objects.front()->ref.home));
  return objects;
}

void Workload::save(Client& client, bool scatters) {
  std::vector<Client::NewObject> objects(any_count());
  for (auto& object : objects) object = {any_size(), scatters ? any_node() : client.node()};
  on_involved(objects.front().home);
  client.save(objects, any_saving(), [this](Object& object) { saved_.push_back(&object); });
}

// One node after another, so that the holders of small objects pass the later ones on.
void Workload::read_everywhere(Objects objects) {
  std::erase_if(objects, [](const Object* object) { return object->ref.size > kAlwaysAffordable; });
  Duration delay{};
  for (std::uint64_t left = objects.empty() ? 0 : dice_.between(3, 6); left > 0; --left) {
    delay += dice_.spread(scenario_.latency, std::max(scenario_.latency, scenario_.tick()));
    world_.run.after(delay, [this, objects] {
      with_client([&](Client& client) { client.get(objects, false); });
    });
  }
}

// Some are asked for at once.
void Workload::put_in_a_run(Client& client) {
  std::vector<std::uint64_t> sizes(dice_.spread(1, 40));
  for (std::uint64_t& size : sizes) size = any_size() % kAlwaysAffordable;
  client.put_in_a_run(std::move(sizes), [this, home = client.node()](Object& object) {
    saved_.push_back(&object);
    if (!dice_.one_in(4)) return;
    if (Client* reader = client_on(dice_.one_in(2) ? home : any_node())) reader->get({&object});
  });
}

void Workload::broadcast(Client& source) {
  const std::uint64_t size =
      dice_.between(scenario_.largest_object * 7 / 8, scenario_.largest_object);
  if (!can_afford(size * machines_.size() / 2)) return;
  const NodeId home = dice_.one_in(2) ? source.node() : any_node();
  const Duration spread = dice_.spread(std::chrono::microseconds(100), scenario_.storm);
  source.save({{size, home}}, plain_saving(), [this, home, spread](Object& object) {
    saved_.push_back(&object);
    on_involved(home);
    for (NodeId node = 0; node < machines_.size(); ++node) {
      world_.run.after(dice_.up_to(spread), [this, node, &object] {
        if (Client* reader = client_on(node)) reader->get({&object});
        on_involved(node);
      });
    }
  });
}

// Many nodes put at once, and one reads it all.
void Workload::gather_from_many() {
  const auto parts = std::make_shared<Objects>();
  for (NodeId node = 0; node < std::min<std::size_t>(machines_.size(), 300); ++node) {
    Client* client = client_on(any_node());
    if (client == nullptr) continue;
    const std::uint64_t size = any_size();
    client->save({{size, client->node()}}, plain_saving(),
                 [parts](Object& part) { parts->push_back(&part); });
  }
  world_.run.after(std::chrono::milliseconds(1), [this, parts] {
    if (!parts->empty()) with_client([&](Client& client) { client.get(*parts); });
  });
}

void Workload::free(Client& client, Objects objects) {
  client.free(of_first_owner(std::move(objects)));
}

void Workload::locate_replicated() {
  for (std::size_t i = 0; i < std::min(saved_.size(), kMostReadBack); ++i) {
    Object* object = dice_.any_of(saved_);
    if (!object->is_live() || object->copies == 1) continue;
    if (Client* client = client_on(object->owner.node)) client->locate({object});
  }
}

void Workload::read_back() {
  traffic_bytes_ = scenario_.traffic_bytes * 3 / 4;
  for (std::size_t i = 0; i < std::min(saved_.size(), kMostReadBack); ++i) {
    Object* object = dice_.any_of(saved_);
    Client* client = client_on(any_node());
    if (client != nullptr && can_afford(object->ref.size)) client->get({object});
  }
}

void Workload::list_all() {
  Client* client = client_on(any_node());
  if (client == nullptr) return;
  client->jobs().list();
  for (JobRecord& job : world_.catalog.jobs()) {
    if (job.id == kStandingJob || job.made != nullptr) client->jobs().list_refs(job);
    if (!job.keys.empty()) client->keys().list(job, [](Object& /*named*/) {});
  }
}

bool Workload::end_drains() {
  bool any = false;
  for (const auto& machine : machines_) {
    if (!machine || !machine->core().context().draining) continue;
    if (!machine->is_leaving()) machine->add_client().end_drain();
    any = true;
  }
  return any;
}

void Workload::release_views() {
  for (const auto& machine : machines_) {
    if (!machine) continue;
    for (const auto& client : machine->clients()) {
      if (!client->is_paused()) client->release_views(0);
    }
  }
}

Client& Workload::any_new_worker() {
  NodeId node = any_node();
  while (!machines_[node]) node = any_node();
  return machines_[node]->add_client();
}

void Workload::clean_up() {
  for (JobRecord& job : world_.catalog.jobs()) {
    if (job.id != kStandingJob) any_new_worker().jobs().end(job);
  }
  std::map<OwnerId, Objects> by_owner;
  for (Object& object : world_.catalog.objects()) {
    if (object.owner.ended == kNever) by_owner[object.ref.id.owner].push_back(&object);
  }
  for (const auto& [id, objects] : by_owner) {
    if (const JobRecord* job = objects.front()->owner.job) {
      if (job->id == kStandingJob) any_new_worker().free(objects);
      continue;
    }
    Client& owner = *machines_[objects.front()->owner.node]->find_client(id);
    if (!owner.is_usable()) continue;
    if (dice_.one_in(3) || !owner.is_idle() || objects.size() > wire::kMostItems) {
      dice_.one_in(2) ? owner.close() : owner.die();
    } else {
      owner.free(objects);
    }
  }
}

}  // namespace plasmid::sim
