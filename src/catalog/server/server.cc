#include "catalog/server/server.h"

#include <fmt/core.h>

#include <csignal>
#include <future>

#include "catalog/server/callers.h"
#include "catalog/server/etcd_client.h"
#include "catalog/server/monitor.h"
#include "catalog/server/name_probes.h"
#include "catalog/server/storage.h"
#include "node/cluster_files.h"
#include "node/log.h"
#include "os/tcp.h"

namespace plasmid::catalog {
namespace {

Result<> load_into(Machine& machine, const Result<Rows>& rows) {
  if (!rows) return fail(rows.error());
  if (const Result<> loaded = machine.load(*rows); !loaded)
    return fail(loaded.error().code, "cannot use what is stored: " + loaded.error().message);
  machine.set_time(os::now());
  machine.await_witnesses();
  return {};
}

// One thread reads, decides and sends. Another commits, and all that comes meanwhile goes into the
// next commit.
class Server final : private Reloader::Host, private os::Poller::Handler {
 public:
  Server(const NodeOptions& options, Resources& resources, os::Fd hangups, Machine& machine,
         Storage& storage)
      : is_slurm_task_(options.is_slurm_task),
        tick_(tick_length(options.timeout)),
        machine_(machine),
        storage_(storage),
        stops_(poller_, os::watch_stop_signals(), *this),
        exit_with_(poller_, is_slurm_task_ ? os::Fd(STDIN_FILENO) : std::move(resources.exit_with),
                   *this),
        callers_(resources, poller_, machine),
        reloader_(options, {}, poller_, std::move(hangups), *this),
        committer_(poller_),
        name_probes_(resources.keyring, poller_, machine) {
    commits_.rows = storage.rows();
    committer_.start();
    if (!resources.http) return;
    http_.emplace(std::move(resources.http), [this](std::string_view path, const auto& respond) {
      committer_.hand_back([this, path = std::string(path), respond] {
        commits_.has_taken_over = storage_.has_taken_over();
        respond(http_reply(path, machine_, commits_));
      });
    });
  }

  Result<> run() {
    while (!is_stopping_) {
      const Time for_round = std::min(storage_due_at_, round_ ? kNever : machine_.deadline());
      poller_.wait(std::min({for_round, callers_.deadline(), reloader_.deadline()}));
      const Time now = os::now();
      machine_.set_time(now);
      poller_.dispatch();
      callers_.on_time(now);
      reloader_.on_time(now);
      if (!round_) begin_round();
      name_probes_.flush();
      if (now >= storage_due_at_) machine_.is_loaded() ? commit() : try_to_lead();
    }
    return outcome_;
  }

  bool has_blocking_job() { return committer_.is_busy() || reloader_.is_busy(); }

 private:
  void on_ready(bool /*readable*/, bool /*writable*/) override {
    std::ignore = os::take_signal(stops_.get());
    // Slurm warns every process of a job, whose tasks then need the catalog to save their results.
    if (!is_slurm_task_) is_stopping_ = true;
  }
  void on_secrets(std::vector<wire::Key> keys) override {
    name_probes_.set_keys(keys);
    callers_.set_keys(std::move(keys));
  }

  void begin_round() {
    round_ = machine_.take_round();
    const bool must_lead =
        storage_.is_shared() && (!round_->said.empty() || machine_.now() >= storage_due_at_);
    if (!machine_.is_loaded() || (round_->batch.empty() && !must_lead)) return deliver();
    commits_.began = os::now();
    commit();
  }

  void deliver() {
    log_dispute();
    callers_.deliver(std::exchange(round_, std::nullopt)->said);
  }

  template <class Work, class Then>
  void use_storage(Work work, Then then) {
    storage_due_at_ = kNever;
    std::ignore = committer_.submit([this, work, then] {
      committer_.hand_back([this, then, result = work()] {
        if (!result || storage_.is_shared()) storage_due_at_ = os::now() + tick_;
        note_health(result ? nullptr : &result.error());
        commits_.rows = storage_.rows();
        (this->*then)(result);
      });
    });
  }

  void commit() {
    use_storage([this] { return storage_.commit(round_->batch); }, &Server::on_committed);
  }
  void try_to_lead() {
    use_storage([this] { return storage_.load(); }, &Server::on_loaded);
  }

  // The Machine is ahead of the storage, so it says nothing more until that very batch is stored.
  void on_committed(const Result<>& done) {
    if (!done && done.error().code != ErrorCode::kCancelled) return;
    const Duration took = os::now() - std::exchange(commits_.began, kNever);
    if (!done) {
      log::warn("deposed", done.error().message);
      round_.reset();
      return machine_.unload();
    }
    if (!round_->batch.empty()) {
      ++commits_.done;
      commits_.time += took;
    }
    deliver();
  }

  void on_loaded(const Result<Rows>& rows) {
    const ErrorCode code = rows ? ErrorCode{} : rows.error().code;
    machine_.set_leader(storage_.leaders_addresses());
    if (code == ErrorCode::kCancelled || code == ErrorCode::kNodeUnreachable) return;
    outcome_ = while_showing_life([&] { return load_into(machine_, rows); });
    if (!outcome_) is_stopping_ = true;
    if (outcome_) log::info("leading", "this catalog now answers the nodes");
  }

  // Millions of keys take longer to load than a standby waits. The next commit meets any failure.
  Result<> while_showing_life(const std::function<Result<>()>& work) {
    std::promise<void> done;
    std::ignore = committer_.submit([this, ended = done.get_future().share()] {
      while (ended.wait_for(tick_) == std::future_status::timeout)
        std::ignore = storage_.commit({});
    });
    Result<> outcome = work();
    done.set_value();
    return outcome;
  }

  void note_health(const Error* error) {
    const bool has_failed = error != nullptr && error->code != ErrorCode::kCancelled;
    if (has_failed) ++commits_.failed;
    if (std::exchange(commits_.is_failing, has_failed) == has_failed) return;
    if (!has_failed) return log::info("storage_back", "the storage works again");
    log::warn("storage_failed", "the catalog answers nothing until its storage works",
              {{"error", error->message}});
  }

  void log_dispute() {
    const std::optional<Address> disputer = machine_.disputer();
    if (std::exchange(is_disputed_, disputer.has_value()) || !disputer) return;
    log::warn(
        "catalog_old",
        machine_.history().is_outdated
            ? "more was confirmed than is stored, so this copy will never serve again"
        : disputer->port == 0
            ? "the rows lack what this catalog has confirmed; nobody is served from them"
            : "a node has followed another copy of this catalog; nobody is served while it runs",
        {{"node", disputer->port == 0 ? "" : disputer->to_string()}});
  }

  const bool is_slurm_task_;
  const Duration tick_;
  Machine& machine_;
  Storage& storage_;
  os::Poller poller_;
  os::PolledFd stops_;
  os::PolledFd exit_with_;
  Callers callers_;
  Reloader reloader_;
  std::optional<Machine::Round> round_;  // It is being committed.
  Time storage_due_at_ = machine_.is_loaded() ? kNever : Time();
  Result<> outcome_;
  Commits commits_;
  bool is_disputed_ = false;
  bool is_stopping_ = false;
  JobThread committer_;
  NameProbes name_probes_;
  std::optional<status::HttpServer> http_;
};

Result<std::unique_ptr<Storage>> open_storage(const ServerOptions& options) {
  if (!options.dir.empty()) return open_directory(options.dir, !options.skips_syncs);
  auto client = EtcdClient::make(options.etcd);
  if (!client) return fail(client.error());
  return open_etcd(options.etcd, std::move(*client));
}

// For a standby to pass on to nodes that know no other catalog.
std::vector<Address> ways_to(const Address& listening) {
  constexpr std::size_t kMost = 4;
  std::vector<Address> ways;
  for (const os::LocalAddress& local : os::local_addresses()) {
    if (local.is_outward && local.has_carrier && (local.host.is_ipv4() || !listening.is_ipv4()))
      ways.push_back({local.host.ip, listening.port});
  }
  if (!listening.is_wildcard()) return {listening};
  ways.resize(std::min(ways.size(), kMost));
  return ways;
}

Result<int> serve(const ServerOptions& options) {
  os::Fd hangups = os::watch_hangups();
  auto storage = open_storage(options);
  if (!storage) return fail(storage.error());
  Result<Resources> resources = acquire_ports(options.shared);
  if (!resources) return fail(resources.error());
  const Settings& settings = resources->settings;
  Machine machine({settings.timeout, options.retire_after, settings.incarnation,
                   settings.wall_offset, !options.has_timeout},
                  os::now());
  if (!(*storage)->is_shared()) {
    if (auto loaded = load_into(machine, (*storage)->load()); !loaded) return fail(loaded.error());
  }
  if (auto begun = start_listening(options.shared, *resources); !begun) return fail(begun.error());
  const Address listening = os::local_end(resources->listening.get());
  const std::string name = listening.to_string();
  (*storage)->set_own_addresses(ways_to(listening));
  Server server(options.shared, *resources, std::move(hangups), machine, **storage);
  log::info("ready", "the catalog is ready",
            {{"catalog", name},
             {"http", resources->http_name},
             {"encrypt", resources->keyring.encrypts ? "yes" : "no"},
             {"version", PLASMID_VERSION}});
  log::flush();
  os::notify_supervisor("READY=1");
  if (const Result<> outcome = server.run(); !outcome) return fail(outcome.error());
  log::info("stopped", "the catalog has stopped");
  // A disk may hang, and nothing that is being written has been confirmed.
  if (!log::flush() || server.has_blocking_job()) std::_Exit(0);
  return 0;
}

// With both a directory and etcd, the cluster moves from the one to the other.
Result<> initialize(const ServerOptions& options) {
  if (sodium_init() < 0) return fail(ErrorCode::kSystem, "cannot get random numbers");
  Batch first = Machine::first_batch(os::unpredictable<std::uint64_t>());
  if (options.etcd.urls.empty()) return make_directory(options.dir, first, !options.skips_syncs);
  auto client = EtcdClient::make(options.etcd);
  if (!client) return fail(client.error());
  if (options.dir.empty()) return make_in_etcd(options.etcd, std::move(*client), first);
  const auto directory = open_directory(options.dir, true);
  if (!directory) return fail(directory.error());
  const Result<Rows> rows = (*directory)->load();
  if (!rows) return fail(rows.error());
  first.rows = {rows->begin(), rows->end()};
  return make_in_etcd(options.etcd, std::move(*client), first).and_then([&] {
    return retire_directory(options.dir);
  });
}

}  // namespace

Result<> check_options(const ServerOptions& options) {
  const auto refuse = [](const char* why) { return fail(ErrorCode::kInvalidArgument, why); };
  const bool has_etcd = !options.etcd.urls.empty();
  if (options.dir.empty() && !has_etcd) return refuse("--dir or --etcd is required");
  if (auto sound = check_urls(options.etcd); !sound) return sound;
  if (auto sound = check_shared_options(options.shared); !sound || options.initializes)
    return sound;
  if (!options.dir.empty() && has_etcd) return refuse("give --dir or --etcd, and not both");
  if (options.shared.listen.empty()) return refuse("--listen is required, unless with --init");
  return {};
}

Result<int> run_server(ServerOptions options) {
  options.etcd.timeout = options.shared.timeout;
  std::signal(SIGXFSZ, SIG_IGN);  // The write then fails, as on a full disk.
  if (options.initializes) return initialize(options).map([] { return 0; });
  Result<int> served;
  try {
    served = serve(options);
  } catch (const std::system_error& error) {
    served = fail(ErrorCode::kSystem, "cannot start a thread: " + error.code().message());
  }
  log::flush();
  return served;
}

}  // namespace plasmid::catalog
