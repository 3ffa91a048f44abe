#include "catalog/server/server.h"

#include <fmt/core.h>

#include <csignal>

#include "catalog/server/callers.h"
#include "catalog/server/monitor.h"
#include "catalog/server/name_probes.h"
#include "catalog/server/storage.h"
#include "node/cluster_files.h"
#include "node/log.h"

namespace plasmid::catalog {
namespace {

// One thread reads, decides and sends. Another commits, and all that comes meanwhile goes into the
// next commit.
class Server final : private Reloader::Host, private os::Poller::Handler {
 public:
  Server(const NodeOptions& options, Resources& resources, os::Fd hangups, Machine& machine,
         Storage& storage)
      : is_slurm_task_(options.is_slurm_task),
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
        respond(http_reply(path, machine_, commits_));
      });
    });
  }

  void run() {
    while (!is_stopping_) {
      const Time for_round = round_ ? retry_at_ : machine_.deadline();
      poller_.wait(std::min({for_round, callers_.deadline(), reloader_.deadline()}));
      const Time now = os::now();
      machine_.set_time(now);
      poller_.dispatch();
      callers_.on_time(now);
      reloader_.on_time(now);
      if (!round_) begin_round();
      name_probes_.flush();
      if (now >= retry_at_) commit();
    }
  }

  bool has_blocking_job() { return committer_.is_busy() || reloader_.is_busy(); }

 private:
  void on_ready(bool /*readable*/, bool /*writable*/) override {
    const os::Signal signal = os::take_signal(stops_.get());
    if (!is_slurm_task_ || !signal.is_from_parent) is_stopping_ = true;
  }
  void on_secrets(std::vector<wire::Key> keys) override {
    name_probes_.set_keys(keys);
    callers_.set_keys(std::move(keys));
  }

  void begin_round() {
    log_dispute();
    round_ = machine_.take_round();
    if (round_->batch.empty()) return deliver();
    commits_.began = os::now();
    commit();
  }

  void deliver() { callers_.deliver(std::exchange(round_, std::nullopt)->said); }

  void commit() {
    retry_at_ = kNever;
    std::ignore = committer_.submit([this] {
      committer_.hand_back([this, done = storage_.commit(round_->batch)] { on_committed(done); });
    });
  }

  // The Machine is ahead of the storage, so it says nothing more until that very batch is stored.
  void on_committed(const Result<>& done) {
    if (!done) {
      ++commits_.failed;
      if (!std::exchange(commits_.is_failing, true)) {
        log::warn("storage_failed", "the catalog answers nothing until it can write",
                  {{"error", done.error().message}});
      }
      retry_at_ = os::now() + tick_length(machine_.options().timeout);
      return;
    }
    if (std::exchange(commits_.is_failing, false))
      log::info("storage_back", "the catalog writes again");
    ++commits_.done;
    commits_.time += os::now() - std::exchange(commits_.began, kNever);
    commits_.rows = storage_.rows();
    deliver();
  }

  void log_dispute() {
    const std::optional<Address> disputer = machine_.disputer();
    if (std::exchange(is_disputed_, disputer.has_value()) || !disputer) return;
    log::warn("catalog_old",
              machine_.history().is_outdated
                  ? "a node has seen more than --dir has, so this copy will never serve again"
                  : "a node has followed another copy of --dir; nobody is served while it runs",
              {{"node", disputer->port == 0 ? "" : disputer->to_string()}});
  }

  const bool is_slurm_task_;
  Machine& machine_;
  Storage& storage_;
  os::Poller poller_;
  os::PolledFd stops_;
  os::PolledFd exit_with_;
  Callers callers_;
  Reloader reloader_;
  std::optional<Machine::Round> round_;  // It is being committed.
  Time retry_at_ = kNever;
  Commits commits_;
  bool is_disputed_ = false;
  bool is_stopping_ = false;
  JobThread committer_;
  NameProbes name_probes_;
  std::optional<status::HttpServer> http_;
};

Result<int> serve(const ServerOptions& options) {
  os::Fd hangups = os::watch_hangups();
  auto storage = open_directory(options.dir, !options.skips_syncs);
  if (!storage) return fail(storage.error());
  Result<Resources> resources = acquire_ports(options.shared);
  if (!resources) return fail(resources.error());
  const Settings& settings = resources->settings;
  Machine machine({settings.timeout, options.retire_after, settings.incarnation,
                   settings.wall_offset, !options.has_timeout},
                  os::now());
  {
    const Result<Rows> rows = (*storage)->load();
    if (!rows) return fail(rows.error());
    if (const Result<> loaded = machine.load(*rows); !loaded) {
      return fail(ErrorCode::kSystem,
                  fmt::format("cannot use --dir {}: {}", options.dir, loaded.error().message));
    }
  }
  machine.set_time(os::now());
  machine.await_witnesses();
  if (auto begun = start_listening(options.shared, *resources); !begun) return fail(begun.error());
  const std::string name = os::local_end(resources->listening.get()).to_string();
  Server server(options.shared, *resources, std::move(hangups), machine, **storage);
  log::info("ready", "the catalog is ready",
            {{"catalog", name},
             {"cluster", fmt::format("{:016x}", machine.history().cluster)},
             {"revision", std::to_string(machine.history().revision)},
             {"http", resources->http_name},
             {"encrypt", resources->keyring.encrypts ? "yes" : "no"},
             {"version", PLASMID_VERSION}});
  log::flush();
  os::notify_supervisor("READY=1");
  server.run();
  log::info("stopped", "the catalog has stopped");
  // A disk may hang, and nothing that is being written has been confirmed.
  if (!log::flush() || server.has_blocking_job()) std::_Exit(0);
  return 0;
}

}  // namespace

Result<int> run_server(const ServerOptions& options) {
  const auto refuse = [](const char* why) { return fail(ErrorCode::kInvalidArgument, why); };
  if (options.dir.empty()) return refuse("--dir is required");
  std::signal(SIGXFSZ, SIG_IGN);  // The write then fails, as on a full disk.
  if (options.initializes) {
    if (sodium_init() < 0) return fail(ErrorCode::kSystem, "cannot get random numbers");
    const Batch first = Machine::first_batch(os::unpredictable<std::uint64_t>());
    return make_directory(options.dir, first, !options.skips_syncs).map([] { return 0; });
  }
  if (options.shared.listen.empty()) return refuse("--listen is required, unless with --init");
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
