#include "node/node.h"

#include <fmt/core.h>

#include <csignal>
#include <cstdlib>
#include <map>
#include <system_error>

#include "catalog/enrolment.h"
#include "core/core.h"
#include "datasets/core/datasets.h"
#include "datasets/node/dataset_files.h"
#include "node/catalog_log.h"
#include "node/cluster_files.h"
#include "node/copies_log.h"
#include "node/departure_log.h"
#include "node/log.h"
#include "node/memory/counted_heap.h"
#include "node/memory/oom_guard.h"
#include "node/peers/admittance.h"
#include "node/peers/lives_file.h"
#include "node/peers/member_list.h"
#include "node/peers/network.h"
#include "node/peers/removals.h"
#include "node/startup.h"
#include "node/status/service.h"
#include "node/threads/hash_threads.h"
#include "node/threads/io_threads.h"
#include "node/threads/job_thread.h"
#include "node/worker_server.h"
#include "os/address_space.h"
#include "os/process.h"
#include "replication/departure.h"

namespace plasmid {
namespace {

// With nothing to do for this long, a node gives back the private memory that its last job left.
constexpr Duration kTrimAfter = std::chrono::seconds(1);

struct Signals {
  os::Fd hangups;
  os::Fd stops;
};

class StoreMapper final : public AliasMapper {
 public:
  explicit StoreMapper(const os::StoreFile& store) : store_(store) {}

  Pager::Space space() { return {store_.bytes(), store_.first_alias(), os::page_size(), this}; }
  bool map(Extent alias, std::span<const Extent> extents) override {
    return store_.map_alias(alias, extents);
  }
  void unmap(Extent alias) override { store_.unmap_alias(alias); }

 private:
  const os::StoreFile& store_;
};

// Each thread goes round: wait, hand the events to the Core, let it decide, send what it queued.
class Node final : private IoThreads::Host,
                   private Reloader::Host,
                   private WorkerServer::Host,
                   private os::Poller::Handler {
 public:
  Node(const NodeOptions& options, Resources& resources, Signals signals, os::Fd for_workers)
      : self_(resources.self),
        is_slurm_task_(options.is_slurm_task),
        drain_time_(options.drain_time),
        oom_guard_(!options.keep_oom_scores),
        threads_(*this, poller_, options.threads),
        signals_(poller_, std::move(signals.stops), *this),
        exit_with_(poller_, is_slurm_task_ ? os::Fd(STDIN_FILENO) : std::move(resources.exit_with),
                   *this),
        members_(self_, core_),
        admittance_(core_, resources.seeds.size(), os::now(), options.timeout),
        status_(self_, options.rack, resources.keyring, std::move(resources.http), poller_, core_),
        removals_(core_, status_),
        network_(resources.settings, resources.keyring, poller_, std::move(resources.listening),
                 resources.store, threads_, core_,
                 std::bind_front(&status::Service::on_visitor, &status_)),
        workers_({os::find_group(options.group), oom_guard_, resources.are_datasets_immutable},
                 poller_, threads_.core_lock(), std::move(for_workers), resources.store, core_,
                 status_, *this),
        disk_(resources.spill_file
                  ? std::make_unique<DiskThread>(poller_, std::move(resources.spill_file),
                                                 resources.store.bytes(), core_)
                  : nullptr),
        reloader_(options, resources.seeds, poller_, std::move(signals.hangups), *this),
        dataset_files_(poller_, resources.store, os::find_group(options.group),
                       resources.are_datasets_immutable),
        mapper_(resources.store),
        heap_(resources.heap_bytes, resources.bytes_beside_heap, options.heap_bytes != 0),
        core_(resources.settings, resources.store.bytes().first(resources.store.size), network_,
              workers_, disk_.get(), &heap_),
        datasets_(core_, dataset_files_) {
    core_.store().allow_paging(mapper_.space());
  }

  void run(std::function<void()> on_ready) {
    announce_ = std::move(on_ready);
    has_more_to_do_ = true;
    threads_.run();
  }
  const Admittance& admittance() const { return admittance_; }
  bool has_cluster_ended() const { return core_.catalog().last_refusal() == Cause::kCatalogEnded; }
  bool may_lose_objects() const {
    return !has_cluster_ended() && departure_ && departure_->may_lose_objects();
  }
  bool has_blocking_job() { return (disk_ && disk_->is_busy()) || reloader_.is_busy(); }
  void stop() {
    const std::lock_guard lock(threads_.core_lock());
    tell_outcome();
    workers_.flush(os::now());
    dataset_files_.close();
    workers_.stop();
    core_.enrolment().leave(departure_ && departure_->outcome() == Departure::Outcome::kDrained);
    network_.flush(os::now());
  }

 private:
  void on_ready(bool /*readable*/, bool /*writable*/) override {
    const os::Signal signal = os::take_signal(signals_.get());
    if (is_slurm_task_ && signal.is_from_parent) return;
    if (signal.number != SIGTERM) return threads_.stop();
    begin_departure(Departure::Reason::kSignal);
  }

  // A reason that allows more takes over from an earlier one.
  void begin_departure(Departure::Reason reason) {
    if (departure_ && (departure_->reason() <= reason || departure_->outcome())) return;
    if (!departure_) log::info("draining", "the node saves its objects on others, and then stops");
    os::notify_supervisor("STOPPING=1");
    departure_.emplace(core_, drain_time_.value_or(Departure::kUsualTime), drain_time_.has_value(),
                       reason);
    for (const auto& [worker, reply] : awaiting_end_) departure_->excuse(worker);
  }

  void tell_outcome() {
    if (awaiting_end_.empty()) return;
    const Result<> outcome =
        has_cluster_ended() ? Result<>() : outcome_of(*departure_, core_.transfer());
    for (const auto& [worker, reply] : std::exchange(awaiting_end_, {})) reply(outcome);
  }

  void depart(Departure& departure) {
    if (departure.outcome()) return;
    departure.flush();
    departure_log_.note(departure, core_);
    if (departure.outcome()) threads_.stop();
  }

  void on_secrets(std::vector<wire::Key> keys) override {
    status_.set_keys(keys);
    network_.set_keys(std::move(keys));
  }

  void on_seeds(std::span<const status::Member> seeds) override {
    core_.catalog().set_addresses(addresses_of(seeds, *self_.address));
  }

  // What a displaced
  // node's workers have made cannot be handed on, and nobody has asked it to stop.
  void follow_catalog(Time now) {
    catalog_log_.note(core_.catalog());
    reloader_.set_catalog_away(core_.catalog().away_since() != kNever);
    admittance_.flush(now, network_.was_dialed());
    if (has_cluster_ended() && on_ended_) std::exchange(on_ended_, {})({});
    if (admittance_.refusal() || has_cluster_ended()) return threads_.stop();
    if (admittance_.has_lost_name() && !core_.is_in_use())
      begin_departure(Departure::Reason::kDisplaced);
    if (!is_identified_ && core_.membership().has_joined()) {
      is_identified_ = true;
      status_.set_cluster(core_.catalog().cluster());
    }
    if (!admittance_.is_ready()) return;
    if (announce_) std::exchange(announce_, {})();
    if (!admittance_.take_join()) return;
    // Not before, or a rolling restart would go on to the next node while the catalog is away.
    status_.set_ready();
    os::notify_supervisor("READY=1");
  }

  void make_room() override { network_.find_descriptor(); }

  bool prepare_for_worker() override {
    publish_members();
    return !announce_;
  }

  void publish_members() {
    auto members = members_.take_if_changed();
    if (!members) return;
    workers_.set_names(members_.for_workers(*members));
    status_.set_members(std::move(*members));
  }

  void remove(const Address& node, bool is_forced, WorkerServer::Reply reply) override {
    removals_.begin(node, is_forced, [this, reply = std::move(reply)](const Result<>& result) {
      members_.invalidate();
      publish_members();
      reply(result);
    });
  }

  void stop(OwnerId worker, const wire::Stop& stop, WorkerServer::Reply reply) override {
    if (stop.is_for_all == 0) {
      begin_departure(Departure::Reason::kRequest);
      if (stop.awaits_end == 0) return reply({});
      departure_->excuse(worker);
      awaiting_end_[worker] = std::move(reply);
      return;
    }
    if (ending_) return reply(fail(ErrorCode::kTimeout, "another `plasmid stop --all` is waiting"));
    on_ended_ = std::move(reply);
    ask_to_end_cluster(/*is_trial=*/true);
  }

  // Without the trial, a paused catalog would end the cluster long after the command had failed.
  void ask_to_end_cluster(bool is_trial) {
    const auto on_reply = [this, is_trial](const catalog::Reply& reply) {
      if (!reply.failure && is_trial) return ask_to_end_cluster(false);
      Error error = reply.error;
      error.message += is_trial ? ". Nothing was stopped" : ". The cluster may yet be stopped";
      std::exchange(on_ended_, {})(reply.failure ? fail(error) : Result<>());
    };
    ending_ =
        core_.catalog().ask(wire::EndCluster{is_trial}, catalog::Patience::kTimeout, on_reply);
  }

  bool linger() override { return workers_.linger(); }

  Time deadline() override {
    if (has_more_to_do_) return {};
    return std::min({core_.deadline(), network_.deadline(), workers_.deadline(),
                     reloader_.deadline(), admittance_.deadline(), trim_at_, removals_.deadline(),
                     core_.store().pager().has_work() ? page_at_ : kNever,
                     departure_ ? departure_->deadline() : kNever, copies_log_.deadline()});
  }

  void serve(os::Poller& poller) override {
    const Time now = os::now();
    core_.set_time(now);
    core_.set_busy_time(threads_.core_lock().held());
    poller.dispatch();
    workers_.read_hatches();
    network_.begin_round(now);
    reloader_.on_time(now);
    if (Pager& pager = core_.store().pager(); pager.has_work() && now >= page_at_) {
      pager.step();
      page_at_ = os::now() + Compactor::kPause;
    }
    flush();
    trim_heap_if_idle(now);
  }

  void trim_heap_if_idle(Time now) {
    const std::uint64_t work = core_.work_done() + status_.work_done();
    if (std::exchange(work_done_, work) != work) {
      std::ignore = heap_.used();  // It trims a busy heap if it must.
      trim_at_ = now + kTrimAfter;
    } else if (now >= trim_at_) {
      heap_.trim();
      trim_at_ = kNever;
    }
  }

  // What a broken connection leaves to do waits for the next round. On a node that is short of
  // processor time, every pass here could bring a tick, whose pings find another that is broken.
  void flush() {
    const Time now = os::now();
    core_.set_time(now);
    removals_.flush(now);
    if (departure_) depart(*departure_);
    core_.flush();
    copies_log_.note(core_);
    follow_catalog(now);
    // It takes a pass over the members, which a node with nobody to tell is spared.
    if (workers_.has_workers() || status_.serves_http()) publish_members();
    const bool has_lost_a_worker = workers_.flush(now);
    has_more_to_do_ = network_.flush(now) || has_lost_a_worker || network_.has_more_to_dial();
  }

  const status::Member self_;
  const bool is_slurm_task_;
  const std::optional<Duration> drain_time_;
  const OomGuard oom_guard_;
  bool has_more_to_do_ = false;
  bool is_identified_ = false;
  std::function<void()> announce_;  // Empty once it is ready.
  Time trim_at_ = kNever;
  Time page_at_;
  std::uint64_t work_done_ = 0;
  os::Poller poller_;
  IoThreads threads_;
  os::PolledFd signals_;
  os::PolledFd exit_with_;
  MemberList members_;
  Admittance admittance_;
  status::Service status_;
  Removals removals_;
  Network network_;
  WorkerServer workers_;
  std::unique_ptr<DiskThread> disk_;
  Reloader reloader_;
  DatasetFiles dataset_files_;
  StoreMapper mapper_;
  CountedHeap heap_;
  Core core_;  // After the links, since its requests may still say something as they are destroyed.
  datasets::Datasets datasets_;
  catalog::Pending ending_;  // For `plasmid stop --all`.
  WorkerServer::Reply on_ended_;
  std::map<OwnerId, WorkerServer::Reply> awaiting_end_;
  std::optional<Departure> departure_;
  DepartureLog departure_log_;
  CopiesLog copies_log_;
  CatalogLog catalog_log_;
  HashThreads hash_threads_{poller_, core_.checks()};
};

void announce(const NodeOptions& options, const Resources& resources) {
  log::info("ready", "the node is ready",
            {{"node", resources.self.name},
             {"store", format_size(options.store_bytes)},
             {"heap", format_size(resources.heap_bytes)},
             {"memory", format_size(resources.heap_bytes + resources.bytes_beside_heap)},
             {"socket", options.socket},
             {"http", resources.http_name},
             {"encrypt", resources.keyring.encrypts ? "yes" : "no"},
             {"aes", std::string(secure::Gcm::name(*secure::Gcm::fastest()))},
             {"version", PLASMID_VERSION}});
  log::flush();
}

Result<int> serve(const NodeOptions& options) {
  Signals signals{os::watch_hangups()};  // One that comes during the start is kept for later.
  Result<Resources> resources = acquire_resources(options);
  if (!resources) return fail(resources.error());

  // Until here a signal may simply kill the process: there was no file to leave behind.
  signals.stops = os::watch_stop_signals();
  os::SocketFile socket_file(options.socket);
  Result<os::Fd> for_workers =
      socket_file.listen(options.group, ticks_length(options.timeout, kGiveUpAfter));
  if (!for_workers) return fail(for_workers.error());
  Settings& settings = resources->settings;
  LivesFile lives(options.socket, settings.self, settings.incarnation);
  settings.ended_lives = lives.ended();

  Node node(options, *resources, std::move(signals), std::move(*for_workers));
  node.run([&] { announce(options, *resources); });
  os::notify_supervisor("STOPPING=1");
  node.stop();
  // The catalog may not have heard that it has left, and its next life must then prove that.
  const bool may_be_awaited = settings.catalogs && !node.has_cluster_ended();
  if (options.is_last_life || !may_be_awaited) lives.remove();
  socket_file.remove();  // While it still listens, so that no successor has taken the path.
  if (const auto& refusal = node.admittance().refusal()) return fail(*refusal);
  log::info("stopped", node.has_cluster_ended() ? "`plasmid stop --all` has ended the cluster"
                                                : "the node has stopped");
  const int status = node.may_lose_objects()             ? kLeftLastCopies
                     : node.admittance().has_lost_name() ? 1
                                                         : 0;
  // The disk or the log may hang, and nothing in the spill file outlives the node anyway.
  if (!log::flush() || node.has_blocking_job()) std::_Exit(status);
  return status;
}

}  // namespace

Result<int> run_node(const NodeOptions& options) {
  os::use_one_heap();
  os::use_small_stacks();
  Result<int> served;
  try {
    served = serve(options);
  } catch (const std::system_error& error) {  // From a thread that --http or --spill-dir needs.
    served = fail(ErrorCode::kSystem, "cannot start a thread: " + error.code().message());
  }
  log::flush();
  return served;
}

}  // namespace plasmid
