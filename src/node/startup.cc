#include "node/startup.h"

#include <fmt/core.h>
#include <sodium/core.h>
#include <sodium/randombytes.h>

#include <boost/algorithm/string.hpp>

#include "node/cluster_files.h"
#include "node/log.h"
#include "node/memory/counted_heap.h"
#include "node/peers/network.h"
#include "node/peers/own_name.h"
#include "node/status/survey.h"
#include "os/accounts.h"
#include "os/address_space.h"
#include "os/dataset_home.h"
#include "os/disk_file.h"
#include "os/immutable.h"
#include "os/process.h"
#include "os/tcp.h"
#include "os/unix_socket.h"
#include "os/wall_clock.h"
#include "secure/gcm.h"
#include "transfer/flow/budget.h"

namespace plasmid {
namespace {

constexpr std::uint64_t kSmallestStore = 4 * kKiB;
constexpr std::uint64_t kProcessBytes = 8 * kMiB;  // Stacks, and the kernel's records.
constexpr std::uint64_t kTakenAtStart = 2 * kMiB;  // Of those, before the node looks at its limit.
constexpr int kHttpBacklog = 128;
constexpr Duration kHttpUnacknowledgedLimit = std::chrono::seconds(10);
constexpr Duration kShortestTimeout = std::chrono::milliseconds(100);
constexpr Duration kLongestTimeout = std::chrono::hours(24);

template <class... Arguments>
tl::unexpected<Error> refuse(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return fail(ErrorCode::kInvalidArgument,
              fmt::format(format, std::forward<Arguments>(arguments)...));
}

Result<> take_clock(const NodeOptions& options, Resources& resources) {
  if (sodium_init() < 0) return fail(ErrorCode::kSystem, "cannot get random numbers");
  resources.settings.incarnation = os::unpredictable<std::uint64_t>();
  resources.settings.timeout = options.timeout;
  resources.settings.wall_offset = Duration(os::wall_clock_ns()) - os::now().time_since_epoch();
  return {};
}

Result<> take_limits(const NodeOptions& options, Resources& resources) {
  Settings& settings = resources.settings;
  settings.inflight_bytes = options.inflight_bytes;
  settings.quota_bytes = options.quota_bytes;
  settings.full_timeout = options.full_timeout;
  settings.orphan_time = options.orphan_time;
  settings.first_grants = 128;  // They fit in the size that docs/memory.md gives for a connection.
  // A no-break space, as from a web page, looks like any other.
  settings.rack =
      wire::rack_named(boost::trim_copy(boost::replace_all_copy(options.rack, "\xc2\xa0", " ")));
  return {};
}

Result<> take_secrets(const NodeOptions& options, Resources& resources) {
  if (!options.secret_file.empty()) {
    return read_secrets(options.secret_file).map([&](auto keys) { resources.keyring = {keys}; });
  }
  if (os::stands_for_many_users(geteuid())) {
    return refuse("this user namespace shows other users as the node's own; give a --secret-file");
  }
  resources.keyring = {{wire::key_from_secret("")}};
  return {};
}

Result<> take_seeds(const NodeOptions& options, Resources& resources) {
  return read_seeds(options).map([&](auto seeds) { resources.seeds = std::move(seeds); });
}

tl::unexpected<Error> cannot_listen(const std::string& where, std::string_view option) {
  if (errno == EADDRINUSE) {
    return refuse(
        "cannot listen on {}: the port is already in use; stop what uses it, or choose "
        "another with {}",
        where, option);
  }
  if (errno == EADDRNOTAVAIL) {
    return refuse("cannot listen on {}: give {} an address of this machine, or 0.0.0.0 for all",
                  where, option);
  }
  return os::last_error("listen on " + where);
}

tl::unexpected<Error> lacks_secret(std::string_view address) {
  return refuse(
      "listening on {} without a secret would open the store to the network; give every "
      "node the same --secret-file (umask 077; head -c 32 /dev/urandom | base64 >secret)",
      address);
}

// `address` is where the node listens, or its name, which may be that of a proxy.
Result<> protect(const NodeOptions& options, const status::Member& address, Resources& resources) {
  const bool is_exposed = !address.address->is_loopback();
  if (is_exposed && options.secret_file.empty()) return lacks_secret(address.name);
  if (options.encrypt.value_or(is_exposed))
    resources.keyring.encrypts = resources.settings.encrypts = true;
  if (secure::Gcm::fastest()) return {};
  return fail(ErrorCode::kSystem,
              "cannot shake hands with other nodes; this machine's openssl.cnf, or the file in "
              "OPENSSL_CONF, must allow AES-256-GCM");
}

Result<> take_name(const NodeOptions& options, const status::Member& listen, Resources& resources) {
  const auto self = options.advertise.empty()
                        ? name_for(listen, resources.seeds)
                        : resolve_own("--advertise", options.advertise, resources.seeds);
  if (!self) return fail(self.error());
  if (self->address->is_wildcard() || self->address->port == 0) {
    return refuse("--advertise {} is not an address that others can connect to", self->name);
  }
  resources.settings.self = *self->address;
  resources.self = *self;
  resources.settings.name = self->name;
  if (self->name.size() > wire::kLongestName ||
      !boost::all(self->name, boost::is_from_range('!', '~')))
    return refuse("{:?} cannot be a node's name; give it an --advertise", self->name.substr(0, 80));
  if (!resources.seeds.empty())
    resources.settings.catalogs = addresses_of(resources.seeds, *self->address);
  if (resources.seeds.size() == 1 && resources.seeds.front().name == self->address->to_string()) {
    return refuse(
        "--join names only this node; give it the address of a `plasmid catalog`, or "
        "leave it out for a cluster of one");
  }
  if (resources.seeds.empty() && only_seems_public(*self)) {  // That may be what is wanted.
    log::warn("name_local",
              "no other machine can reach it; give --listen an address on the network",
              {{"node", self->name}, {"address", self->address->to_string()}});
  }
  if (auto safe = protect(options, *self, resources); !safe) return safe;
  return check_reachable(resources.self, resources.seeds);
}

Result<status::Member> bind_port(const NodeOptions& options, Resources& resources) {
  auto listen = resolve_own("--listen", options.listen, resources.seeds);
  if (!listen) return fail(listen.error());
  if (auto safe = protect(options, *listen, resources); !safe) return fail(safe.error());
  resources.listening = os::bind_tcp(*listen->address, unacknowledged_limit(options.timeout));
  if (!resources.listening) return cannot_listen(options.listen, "--listen");
  listen->address->port = os::bound_port(resources.listening.get());
  return listen;
}

Result<> take_nameless_port(const NodeOptions& options, Resources& resources) {
  return bind_port(options, resources).map([](const status::Member& /*bound*/) {});
}

Result<> take_port(const NodeOptions& options, Resources& resources) {
  const auto listen = bind_port(options, resources);
  if (!listen) return fail(listen.error());
  // Any number can bind a port until one listens, and by then each would have committed a store.
  resources.port_claim = os::claim_name("plasmid-node-" + listen->address->to_string());
  if (!resources.port_claim && errno == EADDRINUSE)
    return cannot_listen(options.listen, "--listen");
  return take_name(options, *listen, resources);
}

Result<> take_http_port(const NodeOptions& options, Resources& resources) {
  if (options.http.empty()) return {};
  const auto http = resolve_own("--http", options.http, resources.seeds);
  if (!http) return fail(http.error());
  resources.http = os::bind_tcp(*http->address, kHttpUnacknowledgedLimit);
  if (!resources.http) return cannot_listen(options.http, "--http");
  resources.http_name = os::local_end(resources.http.get()).to_string();
  return {};
}

Result<> check_socket(const NodeOptions& options, Resources& /*resources*/) {
  return os::SocketFile::check_path(options.socket, options.group);
}

Result<> take_exit_with(const NodeOptions& options, Resources& resources) {
  if (options.exit_with == 0) return {};
  resources.exit_with = os::watch_process(options.exit_with);
  if (resources.exit_with) return {};
  return os::last_error(fmt::format("watch process {} for --exit-with", options.exit_with));
}

Result<> take_spill_file(const NodeOptions& options, Resources& resources) {
  if (options.spill_dir.empty()) return {};
  resources.spill_file = os::open_nameless_file(options.spill_dir);
  if (!resources.spill_file)
    return os::last_error("make a file in --spill-dir " + options.spill_dir);
  const std::uint64_t most_of_free = os::free_space(resources.spill_file.get()) / 10 * 9;
  resources.settings.spill_bytes = options.spill_bytes != 0 ? options.spill_bytes : most_of_free;
  resources.settings.spill_buffer_bytes = SpillBuffers::bytes_for(options.store_bytes);
  return {};
}

// The kernel would not refuse the pages: it would kill something. See docs/memory.md.
Result<> size_heap(const NodeOptions& options, Resources& resources) {
  const std::uint64_t page_tables = options.store_bytes / 256;
  std::uint64_t rest = options.store_bytes + page_tables + options.inflight_bytes + kProcessBytes +
                       (2 * resources.settings.spill_buffer_bytes);
  const std::uint64_t free = os::free_memory().value_or(UINT64_MAX);
  if (resources.spill_file && os::is_in_memory(resources.spill_file.get())) {
    const std::uint64_t spare =
        free - std::min(free, rest + std::max(options.heap_bytes, CountedHeap::kSmallest));
    std::uint64_t& limit = resources.settings.spill_bytes;
    if (options.spill_bytes == 0) limit = std::min(limit, spare / 2);
    rest += std::min(limit, UINT64_MAX / 2);
  }
  const std::uint64_t left = free - std::min(free, rest - kTakenAtStart);
  const std::uint64_t usual = std::max(4 * kGiB, options.store_bytes / 8);
  resources.bytes_beside_heap = rest;
  resources.heap_bytes = options.heap_bytes != 0 ? options.heap_bytes
                                                 : std::clamp(left, CountedHeap::kSmallest, usual);
  if (resources.heap_bytes <= left) return {};
  const std::optional<os::MemoryLimit> group = os::tightest_memory_limit();
  const std::uint64_t all = rest + std::min(resources.heap_bytes, UINT64_MAX - rest);
  const bool is_for_group = group && all - kTakenAtStart > group->free();
  if (!is_for_group && options.heap_bytes == 0) return {};  // The store has a check of its own.
  const std::string place =
      is_for_group ? fmt::format("the memory cgroup {}, which has {} left of its limit of {}",
                                 group->path, format_size(group->free()), format_size(group->limit))
                   : fmt::format("the {} that the machine has available", format_size(free));
  return fail(
      ErrorCode::kSystem,
      fmt::format("a store of {} and {} beside it do not fit in {}; choose a smaller "
                  "--store, --inflight or --heap, or ask for more memory",
                  format_size(options.store_bytes), format_size(all - options.store_bytes), place));
}

Result<> take_store(const NodeOptions& options, Resources& resources) {
  auto store = os::StoreFile::create(options.store_bytes + resources.settings.spill_buffer_bytes,
                                     CountedHeap::kSmallest + options.inflight_bytes);
  if (!store) return fail(store.error());
  resources.store = std::move(*store);
  return {};
}

// Only a warning, since one unit file serves kernels with and without the flag.
Result<> try_immutability(const NodeOptions& options, Resources& resources) {
  if (!options.immutable_datasets) return {};
  const os::Fd trial = os::open_nameless_file("/dev/shm");
  resources.are_datasets_immutable = os::set_immutable(trial.get(), true);
  if (!resources.are_datasets_immutable) {
    log::warn("datasets_mutable",
              "--immutable-datasets has no effect: it needs CAP_LINUX_IMMUTABLE and Linux 6.0");
  }
  return {};
}

// For the reserve, the threads' stacks and the heap, whose gaps take addresses too.
Result<> check_address_space(const NodeOptions& options, Resources& resources) {
  constexpr std::uint64_t kBesideHeap = 16 * kMiB;
  const std::uint64_t needed =
      kBesideHeap + (2 * std::max(options.heap_bytes, CountedHeap::kSmallest));
  const auto left = os::address_space_left();
  if (!left) return {};
  if (*left < needed) {
    return fail(
        ErrorCode::kSystem,
        fmt::format("ulimit -v or -d leaves {} beside the store, and a node needs {}; raise "
                    "it, or choose a smaller --store",
                    format_size(*left), format_size(needed)));
  }
  resources.heap_bytes = std::min(resources.heap_bytes, (*left - kBesideHeap) / 2);
  os::keep_address_space_in_reserve();
  return {};
}

// The loop, its signals and a first worker must get theirs.
Result<> check_descriptors(const NodeOptions& /*options*/, Resources& resources) {
  std::array<os::Fd, 16> needed;
  for (os::Fd& each : needed) each = os::Fd(dup(resources.listening.get()));
  if (needed.back()) return {};
  return fail(ErrorCode::kSystem, std::string(explain(Cause::kNoDescriptors)));
}

using Step = Result<> (*)(const NodeOptions&, Resources&);

Result<Resources> take_steps(const NodeOptions& options, std::initializer_list<Step> steps) {
  os::raise_descriptor_limit();
  Resources resources;
  for (const Step step : steps) {
    if (auto taken = step(options, resources); !taken) return fail(taken.error());
  }
  return resources;
}

}  // namespace

Result<> check_shared_options(const NodeOptions& options) {
  for (const auto& [option, text] : {std::pair{"--listen", options.listen},
                                     {"--http", options.http},
                                     {"--advertise", options.advertise}}) {
    if (const auto parts = os::split_name(text); !parts && !text.empty())
      return refuse("in {}: {}", option, parts.error().message);
  }
  const bool is_everywhere =
      options.listen.starts_with("0.0.0.0:") || options.listen.starts_with("[::]:");
  if (is_everywhere && options.secret_file.empty()) return lacks_secret(options.listen);
  if (options.timeout < kShortestTimeout || options.timeout > kLongestTimeout) {
    return refuse("--timeout must be from 100ms to 24h");
  }
  if (options.encrypt == true && options.secret_file.empty())
    return refuse("--encrypt needs a --secret-file to derive its keys from");
  return {};
}

Result<> check_node_options(const NodeOptions& options) {
  if (auto shared = check_shared_options(options); !shared) return shared;
  if (options.store_bytes < kSmallestStore || options.store_bytes >= Layout::kLargestObject) {
    return refuse("--store must be from {} to below {}", format_size(kSmallestStore),
                  format_size(Layout::kLargestObject));
  }
  if (options.inflight_bytes < Budget::kSmallest) {
    return refuse("--inflight must be at least {}", format_size(Budget::kSmallest));
  }
  if (options.orphan_time < options.timeout) {
    return refuse("--orphan-time must be at least --timeout: silence that brief proves nothing");
  }
  if (options.heap_bytes != 0 && options.heap_bytes < CountedHeap::kSmallest)
    return refuse("--heap must be at least {}", format_size(CountedHeap::kSmallest));
  if (options.spill_dir.empty() && options.spill_bytes != 0)
    return refuse("--spill-limit needs a --spill-dir");
  if (auto fits = os::SocketFile::check_length(options.socket); !fits) return fits;
  return parse_seeds(options).map([](const auto& /*seeds*/) {});
}

// Last, so that until the node can answer, peers are refused rather than kept waiting.
Result<> start_listening(const NodeOptions& options, Resources& resources) {
  if (listen(resources.listening.get(), SOMAXCONN) != 0)
    return cannot_listen(options.listen, "--listen");
  if (resources.http && listen(resources.http.get(), kHttpBacklog) != 0)
    return cannot_listen(options.http, "--http");
  resources.port_claim = {};
  return {};
}

std::uint64_t default_store_bytes() {
  const std::uint64_t half_of_free = os::free_memory().value_or(UINT64_MAX) / 2;
  const std::uint64_t most_of_room = os::StoreFile::room().value_or(UINT64_MAX) / 8 * 7;
  return std::clamp(std::min(half_of_free, most_of_room) / kMiB * kMiB, kMiB, 64 * kGiB);
}

std::uint64_t default_inflight_bytes() {
  return std::clamp(os::free_memory().value_or(UINT64_MAX) / 8 / kMiB * kMiB, kMiB, 64 * kMiB);
}

Result<Resources> acquire_resources(const NodeOptions& options) {
  os::sweep_datasets();  // First, since a killed node's files may take the room that this one
                         // needs.
  return take_steps(options,
                    {take_clock, take_limits, take_secrets, take_seeds, take_port, take_http_port,
                     check_socket, take_exit_with, take_spill_file, check_descriptors, size_heap,
                     take_store, try_immutability, check_address_space, start_listening});
}

Result<Resources> acquire_ports(const NodeOptions& options) {
  return take_steps(options, {take_clock, take_secrets, take_nameless_port, take_http_port,
                              take_exit_with, check_descriptors});
}

}  // namespace plasmid
