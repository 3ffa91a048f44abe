// An experiment on whether a node's work follows what has changed. It counts the processor's own
// instructions, so a new loop over idle things shows without anyone having to mark it.
#include <dlfcn.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "sim/experiments/lab.h"

namespace plasmid::sim {
namespace {

using namespace std::chrono_literals;

constexpr std::int64_t kFew = 200;  // Enough to reach each limit on the work of one round.
constexpr std::int64_t kMany = 1200;
// A tick varies by over 4,000 instructions, which must be less than two for each further thing.
constexpr std::int64_t kManyThings = 3700;
constexpr std::int64_t kMostSteps = 400'000;
constexpr std::uint64_t kSize = 8;

struct Steps {
  // For `addr2line -fiCe simulate`, if the loop is in this program.
  std::string busiest() const {
    const void* address =
        std::ranges::max_element(at, {}, [](const auto& of) { return of.second; })->first;
    Dl_info found{};
    dladdr(address, &found);
    return fmt::format("{:#x} in {}",
                       static_cast<const char*>(address) - static_cast<char*>(found.dli_fbase),
                       found.dli_fname);
  }

  std::int64_t count = 0;
  std::map<const void*, std::int64_t> at;
};

// A call of malloc() or free() is one step: the length of the allocator's own lists is chance.
class AllocatorSteps {
 public:
  bool includes(const void* address) {
    if (is_inside_) return is_inside_ = library_of(address) == library_of(malloc_);
    is_inside_ = address == malloc_ || address == free_;
    return false;
  }

 private:
  const void* library_of(const void* address) {
    const auto [entry, is_new] = libraries_.try_emplace(address);
    if (is_new) dladdr(address, &entry->second);
    return entry->second.dli_fbase;
  }

  const void* const malloc_ = dlsym(RTLD_DEFAULT, "malloc");
  const void* const free_ = dlsym(RTLD_DEFAULT, "free");
  std::map<const void*, Dl_info> libraries_;
  bool is_inside_ = false;
};

// Both run in a child process, which is stepped through `counted`. So they change nothing here.
Steps count_steps(const std::function<void()>& prepare, const std::function<void()>& counted) {
  const pid_t child = fork();
  check(child >= 0, "the system has room for a process");
  if (child == 0) {
    prepare();
    if (ptrace(PTRACE_TRACEME, 0, nullptr, nullptr) != 0) _exit(1);
    std::ignore = raise(SIGSTOP);
    counted();
    _exit(0);
  }
  Steps steps;
  AllocatorSteps allocator;
  for (int status = 0; waitpid(child, &status, 0) == child && WIFSTOPPED(status);) {
    check(steps.count == 0 || WSTOPSIG(status) == SIGTRAP, "the child does not crash");
    siginfo_t stop{};
    ptrace(PTRACE_GETSIGINFO, child, nullptr, &stop);
    if (!allocator.includes(stop.si_addr)) {
      ++steps.at[stop.si_addr];
      ++steps.count;
    }
    steps.count < kMostSteps ? ptrace(PTRACE_SINGLESTEP, child, nullptr, nullptr)
                             : kill(child, SIGKILL);
  }
  check(steps.count > 0, "the child gets as far as to be traced");
  return steps;
}

using Counts = std::map<std::string, Steps>;

// Node 0 gets an object on each peer, and `count` jobs, shares of its own and of another node's,
// workers, owners elsewhere, cached copies, and a tenth as many datasets. It then has nothing to do
// for them.
void fill(Lab& lab, std::int64_t count) {
  Client& near = lab.worker_on(0);
  Client& far = lab.worker_on(1);
  std::vector<Client::NewObject> on_each;
  for (NodeId node = 0; node < lab.nodes(); ++node) on_each.push_back({kSize, node});
  lab.save(near, on_each, 2);
  const auto ignore = [](auto&) {};
  for (std::int64_t i = 0; i < count; ++i) {
    JobRecord& job = near.jobs().make(2, true, ignore);
    lab.await([&] { return near.is_idle(); });
    near.save({{kSize, 0}}, {2, &job}, ignore);
    far.save({{kSize, 0}}, {2, &job}, ignore);
    lab.machines[0]->add_client().save({{kSize, 0}}, ignore);
    lab.get(near, lab.save(lab.machines[1]->add_client(), {{kSize, 0}, {kSize, 1}}));
    if (i % 10 != 0) continue;  // Each must have a size of its own, and they would not fit.
    near.datasets().put(lab.world.datasets.add(kSize, 2));
    lab.await([&] { return lab.world.datasets.unanswered().empty(); });
  }
  lab.wait(3 * lab.run.scenario.timeout);
}

// It plays the node's loop and one more worker. No peer answers.
class Rounds {
 public:
  explicit Rounds(Lab& lab)
      : core_(lab.machines[0]->core()),
        far_(lab.save(lab.worker_on(2), {{kSize, 2}}).at(0)->ref),
        now_(lab.run.now()) {}

  Counts count() {
    const auto warm = [this] { round(1us); };
    const auto begin_get = [this] { say(wire::Get{2}, std::array{far_}); };
    const auto begin_drain = [this] {
      core_.transfer().drain().take_step(wire::Drain::kStart);
      for (int i = 0; i < 100; ++i) round(200us);
      say(wire::Drain{3, wire::Drain::kPoll});
      round(1ms);
    };
    return {
        {"an empty round", count_steps(warm, warm)},
        {"a put and a get", count_steps([this] { put_and_get(1); }, [this] { put_and_get(2); })},
        {"a get from a peer", count_steps(warm, begin_get)},
        {"a tick", count_steps(begin_get, [this] { round(core_.context().length_of(1)); })},
        {"a broken link", count_steps(warm,
                                      [this] {
                                        core_.on_reset(
                                            core_.transfer().peers().id_of(address_of(kMany)),
                                            Cause::kReset);
                                        round(1us);
                                      })},
        {"a drain's poll", count_steps(begin_drain,
                                       [this] {
                                         core_.transfer().handovers().retain_until_saved(
                                             {far_.id.owner, 0});
                                         say(wire::Drain{4, wire::Drain::kPoll});
                                       })},
    };
  }

 private:
  void round(Duration after) {
    core_.set_time(now_ += after);
    core_.flush();
    std::ignore = core_.deadline();
  }

  template <class... Parts>
  void say(const Parts&... parts) {
    Buffer bytes;
    wire::append(bytes, parts...);
    Bytes unread = bytes;
    check(core_.on_worker_message(worker_, wire::take_message(unread).value()), "it is understood");
    round(1us);
  }

  void put_and_get(std::uint64_t number) {
    const std::array<std::byte, kSize> bytes{};
    const Address& self = core_.context().settings.self;
    const Ref ref{{worker_, number}, kSize, checksum_of(bytes), self, self};
    say(wire::Put{.tag = 1, .ref = ref}, bytes);
    say(wire::Get{number}, std::array{ref});
  }

  Core& core_;
  const Ref far_;
  Time now_;
  const OwnerId worker_ = core_.add_worker();
};

Counts steps_beside(const Knobs& knobs, std::int64_t peers, std::int64_t things) {
  Lab lab(knobs, {.nodes = static_cast<NodeId>(peers),
                  .cores = 64,
                  .store_bytes = things > 1 ? 1024 * kMiB : 64 * kMiB,
                  .has_datasets = true});
  fill(lab, things);
  return Rounds(lab).count();
}

bool is_flat(std::string_view things, const Counts& few, const Counts& many, std::int64_t count) {
  bool is_met = true;
  for (const auto& [what, steps] : many) {
    const std::int64_t before = few.at(what).count;
    fmt::print("{}: {} instructions beside {} {}, and {} beside {}\n", what, before, kFew, things,
               steps.count, count);
    if (steps.count < kMostSteps && steps.count - before < 2 * (count - kFew)) continue;
    fmt::print("    the most frequent is at {}\n", steps.busiest());
    is_met = false;
  }
  return is_met;
}

}  // namespace

bool idle_things(const Knobs& knobs) {
  // Each peer is probed in some ticks only, and many of those would pass for a loop.
  constexpr std::int64_t kPeers = 8;
  const bool for_peers =
      is_flat("peers", steps_beside(knobs, kFew, 1), steps_beside(knobs, kMany, 1), kMany);
  const bool for_the_rest = is_flat("of each kind", steps_beside(knobs, kPeers, kFew),
                                    steps_beside(knobs, kPeers, kManyThings), kManyThings);
  return conclude("under two instructions for each, which no loop can do",
                  for_peers && for_the_rest);
}

}  // namespace plasmid::sim
