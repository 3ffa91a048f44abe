#include "sim/cluster/machine.h"

#include <algorithm>

#include "catalog/enrolment.h"
#include "jobs/jobs.h"
#include "node/status/report.h"
#include "sim/checks/proofs.h"
#include "sim/engine/costs.h"
#include "sim/engine/describe.h"

namespace plasmid::sim {
namespace {

constexpr std::size_t kManyObjects = 2000;

std::uint64_t spill_buffer_bytes(const Scenario& scenario) {
  return scenario.spill_bytes == 0 ? 0 : SpillBuffers::bytes_for(scenario.store_bytes);
}

wire::Rack rack_of(NodeId id, const Scenario& scenario) {
  return wire::rack_named(scenario.racks.empty() ? "" : std::to_string(scenario.racks[id]));
}

// So that a few small objects reach the paths that real ones reach in their thousands.
void shrink_limits(Settings& settings, std::uint64_t variety) {
  settings.drops_in_step = 1 + (variety % 8);
  settings.fewest_turns = 1 + (variety % 3);
  settings.most_single_roll_calls = variety % 11 < 4 ? 0U : 2048U;
  settings.reads_in_slice = variety % 7 < 3 ? 3U : 8192U;
  settings.most_open_reads = variety % 7 < 1 ? 6U : 1U << 18;
  settings.first_grants = variety % 5 == 0 ? 16U : 128U;
  settings.grants_from_all = variety % 5 == 1 ? 64U : 1U << 21;
  settings.swamped_bytes = variety % 3 * 16 * kKiB;
  settings.shared_swarm_bytes = variety % 5 < 3 ? 4 * kKiB : kMiB;
  if (variety % 3 != 1) {
    settings.stripe_sample_bytes = 4 * kKiB << (variety % 6);
    settings.stripe_sample_time = settings.timeout / 8;
  }
  settings.throttle_bytes = Scenario::kThrottleBytes;
}

Settings settings_for(NodeId id, World& world) {
  Run& run = world.run;
  Settings settings{.self = address_of(id),
                    .incarnation = run.dice.below(~std::uint64_t{0}),
                    .inflight_bytes = run.scenario.inflight_bytes,
                    .timeout = run.scenario.timeout,
                    .full_timeout = run.scenario.full_timeout,
                    .orphan_time = run.scenario.orphan_time,
                    .rack = rack_of(id, run.scenario),
                    .catalogs = std::vector{address_of(run.scenario.catalog())},
                    .ended_lives = world.views.proof_of(id),
                    .quota_bytes = run.scenario.quota_bytes,
                    .spill_bytes = run.scenario.spill_bytes,
                    .spill_buffer_bytes = spill_buffer_bytes(run.scenario)};
  if (!run.scenario.is_experiment) shrink_limits(settings, run.scenario.calls);
  if (run.scenario.kind == Kind::kLongCall) settings.drops_in_step *= 1000;
  return settings;
}

std::uint64_t file_size(const Scenario& scenario) {
  return scenario.store_bytes + spill_buffer_bytes(scenario);
}

}  // namespace

Machine::Machine(World& world, NodeId id)
    : Process(world.run, world.cores),
      world_(world),
      id_(id),
      memory_(new_memory(file_size(world.run.scenario))),
      shell_(world, id, memory_, core_, *this),
      drive_(world.run, memory_),
      files_(world, id, memory_),
      heap_(core_, world.outages, id, world.run.scenario.heap_bytes),
      core_(settings_for(id, world), memory_->first(file_size(world.run.scenario)), shell_, *this,
            &drive_, world.run.scenario.heap_bytes > 0 ? &heap_ : nullptr) {
  core_.store().allow_paging({*memory_, first_alias(file_size(run_.scenario))});
  if (run_.scenario.has_datasets()) datasets_.emplace(core_, files_);
  core_.checks().use(hashing_, 1);
  drive_.on_failed_read = [this] {
    world_.datasets.on_failed_read(id_);
    for (Presence* presence : world_.catalog.presences_on(id_)) {
      const Copy* copy = core_.store().find(presence->object.ref.id);
      if (copy != nullptr && copy->storage().is_spilled()) presence->was_damaged = true;
    }
  };
  if (!run_.scenario.is_experiment)
    core_.store().set_auditor(std::bind_front(judge_proof, std::ref(world), id));
  // A node refuses all other nodes until the catalog has admitted it.
  if (!world.views.lives_of(id).empty()) {
    std::vector<bool> self(run_.scenario.nodes + 1), others(run_.scenario.nodes + 1, true);
    self[id] = true;
    others[id] = others[run_.scenario.catalog()] = false;
    unjoined_ = &world.outages.begin({.kind = Outage::Kind::kCut,
                                      .from = self,
                                      .to = others,
                                      .refuses = true,
                                      .is_death = true});
  }
  world.views.on_started(id, core_.membership());
  wake();
}

void Machine::note_joined() {
  if (unjoined_ != nullptr) world_.outages.end(*std::exchange(unjoined_, nullptr));
}

void Machine::remove_member(NodeId node, bool only_displaced) {
  removals_.push_back(core_.catalog().ask(
      wire::RemoveLives{core_.enrolment().version(), address_of(node), 1, only_displaced},
      catalog::Patience::kTimeout, [](const catalog::Reply& /*reply*/) {}));
}

Machine::~Machine() {
  note_joined();
  core_.store().set_auditor({});
  for (const auto& client : clients_) on_owner_ended(*client, true);
  world_.primaries.on_node_died(id_);
  world_.census.on_node_died(id_);
  world_.datasets.on_node_died(id_);
  world_.views.on_died(id_);
  world_.calls.on_step(id_, false);
}

Client& Machine::add_client() {
  const OwnerId id = core_.add_worker();
  return *clients_.emplace_back(std::make_unique<Client>(world_, id, id_, memory_, *this, files_));
}

Client* Machine::find_client(OwnerId id) const {
  const auto found = std::ranges::find(clients_, id, &Client::id);
  return found == clients_.end() ? nullptr : found->get();
}

Time Machine::step() {
  if (!run_.scenario.has_finite_cores()) {
    do_whole_round();
  } else if (!do_part_of_round()) {
    return to_be_continued();
  }
  const Time for_leaving = is_leaving() ? leave() : kNever;
  if (shell_.take_more_to_do()) return run_.now();
  return std::min({for_leaving, core_.deadline(), shell_.deadline(), drive_.deadline(),
                   hashing_.deadline(), files_.deadline()});
}

void Machine::begin_round() {
  core_.set_time(run_.now());
  drive_.dispatch(core_);
  hashing_.dispatch(core_.checks());
  files_.dispatch();
  shell_.begin_round();
}

void Machine::do_whole_round() {
  begin_round();
  const bool peers_first = run_.dice.one_in(2);
  if (peers_first) shell_.read_sockets();
  read_from_workers();
  if (!peers_first) shell_.read_sockets();
  do {
    if (departure_) departure_->flush();
    world_.primaries.set_last_step(id_, departure_ && departure_->is_in_last_step());
    core_.flush();
    if (core_.membership().has_joined()) note_joined();
    shell_.dial_and_write();
  } while (shell_.take_more_to_do());
  check_state();
  send_replies();
}

// As in the real node, the Core is told the time before the reads and after them, and what arrives
// meanwhile waits for the next round.
bool Machine::do_part_of_round() {
  if (phase_ == Phase::kWaiting) {
    begin_round();
    phase_ = Phase::kReading;
  }
  if (phase_ == Phase::kReading) {
    if (!shell_.read_sockets()) return false;
    core_.set_time(run_.now());
    read_from_workers();
    core_.flush();
    check_state();
    send_replies();
    phase_ = Phase::kWriting;
  }
  if (!shell_.dial_and_write()) return false;
  phase_ = Phase::kWaiting;
  return true;
}

void Machine::read_from_workers() {
  for (const auto& client : clients_) read_from(*client);
  std::erase_if(clients_, [](const auto& client) { return client->is_dead(); });
}

// A look costs time for each object. Among thousands, it waits for a sign that any has changed.
bool Machine::is_worth_a_look() {
  const Store& store = core_.store();
  const std::size_t known = world_.catalog.presences_on(id_).size();
  if (known < kManyObjects) return true;
  const std::array<std::uint64_t, 6> signs{known,
                                           store.objects(),
                                           store.primary_bytes(),
                                           store.cache_bytes(),
                                           core_.transfer().counts().received_bytes,
                                           core_.context().draining ? 1U : 0U};
  return std::exchange(last_look_, signs) != signs;
}

void Machine::check_state() {
  if (core_.membership().has_joined()) note_joined();
  world_.views.take(id_);
  if (run_.scenario.is_experiment) return;
  if (is_worth_a_look()) {
    world_.primaries.take(id_, core_.store(), core_.context().draining);
    world_.census.take(id_, core_.store(), core_.transfer().roster().shares());
  }
  if (datasets_ && run_.scenario.spill_bytes > 0) world_.datasets.take_spilled(id_, core_.store());
  // An operator may look at any moment.
  if (++steps_ % 32 == 0) status::take_snapshot(core_);
  world_.calls.on_step(id_, !core_.admission().idle());
  if (core_.transfer().counts().inflight_peak_bytes > run_.scenario.inflight_bytes) {
    run_.violate("4a budget", "n{} admits to a peak over its budget", id_);
  }
  if (core_.spill_file().used() > run_.scenario.spill_bytes) {
    run_.violate("9h spill limit", "n{} has spilled more than its limit", id_);
  }
}

void Machine::read_from(Client& client) {
  const Buffer received = std::exchange(client.to_node, {});
  if (!received.empty()) spend(costs::kReceive + costs::of_messages(received.size()));
  for (Bytes unread = received; const auto message = wire::take_message(unread);) {
    if (run_.prints_trace() && !wire::FromOwnerKinds::include(*message)) {
      run_.note("n{} < {} {}", id_, short_name(client.id()), describe(*message));
    }
    if (!run_.scenario.is_experiment && !is_about_images(*message)) {
      world_.calls.on_request(id_, client.id(), *message);
    }
    if (datasets_) world_.datasets.on_request(id_, client.id(), *message);
    if (message->kind == wire::Close::kKind) on_owner_ended(client, false);
    const std::size_t replied = replies_[client.id()].size();
    if (!core_.on_worker_message(client.id(), *message)) {
      run_.violate("protocol", "n{} refuses {}", id_, describe(*message));
    } else if (const auto drain = message->as<wire::Drain>(); drain && core_.context().draining) {
      on_drain_answer(drain->step, Bytes(replies_[client.id()]).subspan(replied));
    }
  }
  if (!client.is_dead()) return;
  on_owner_ended(client, false);
  core_.remove_worker(client.id());
}

void Machine::on_drain_answer(wire::Drain::Step step, Bytes reply) {
  const Store& store = core_.store();
  world_.primaries.take(id_, store, true);
  if (step == wire::Drain::kStart) return world_.primaries.on_drain_started(id_);
  if (wire::take_message(reply)->as<wire::Undrained>()->objects == 0)
    world_.primaries.judge_drained(id_, store);
}

void Machine::on_owner_ended(Client& client, bool with_this_node) {
  world_.news.on_worker_ended(client.owner(), with_this_node);
  client.owner().ended = std::min(client.owner().ended, run_.now());
  world_.calls.on_worker_ended(client.id());
  world_.datasets.on_worker_ended(client.id());
}

void Machine::send_replies() {
  for (const auto& [worker, bytes] : std::exchange(replies_, {})) {
    Client* client = find_client(worker);
    if (client == nullptr || bytes.empty()) continue;
    run_.hash(checksum_of(bytes));
    spend(costs::kSendLocally + costs::of_messages(bytes.size()));
    for (Bytes unread = bytes; const auto message = wire::take_message(unread);) {
      if (run_.prints_trace() && !wire::ToOwnerKinds::include(*message)) {
        run_.note("n{} > {} {}", id_, short_name(worker), describe(*message));
      }
      world_.calls.on_reply(worker, *message);
      world_.datasets.on_reply(worker, *message);
    }
    extend(client->from_node, bytes);
    client->wake();
  }
}

}  // namespace plasmid::sim
