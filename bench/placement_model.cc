// Races paged large objects against keeping small objects apart, on one node's share of the main
// job. Paging is the real Store. Its rivals are models. See journal/fragmentation.md.
//
//     c++ -O2 -std=c++20 -Isrc -Iinclude bench/placement_model.cc -Lbuild/release \
//         -lplasmid_store -lplasmid_wire -lplasmid_base -lfmt -lxxhash -lsodium
#include <sys/mman.h>

#include <cmath>
#include <cstdio>
#include <deque>
#include <random>

#include "store/compactor.h"

namespace plasmid {
namespace {

constexpr std::uint64_t kStore = 16 * kGiB;
constexpr std::uint64_t kIndex = kStore * 3 / 64;

struct Design {
  virtual ~Design() = default;
  virtual bool has(std::uint64_t number) = 0;
  virtual bool pin(std::uint64_t number, std::uint64_t size) = 0;
  virtual void unpin(std::uint64_t number) = 0;
  std::uint64_t moved = 0;
  std::size_t most_extents = 0;
};

struct Real final : Design {
  explicit Real(bool is_paged) {
    if (is_paged) store.allow_paging({memory, kStore});
  }
  ~Real() override { munmap(memory.data(), memory.size()); }
  bool has(std::uint64_t number) override { return store.find({OwnerId{1}, number}) != nullptr; }
  bool pin(std::uint64_t number, std::uint64_t size) override {
    const Ref ref{.id = {OwnerId{1}, number}, .size = size};
    Pin copy;
    do copy = store.pin_or_add(ref);
    while (!copy && store.has_more_to_evict());
    store.take_evicted();
    if (!copy) return false;
    most_extents = std::max(most_extents, store.pager().table().in_file(copy->own.extent).size());
    copy->mark_visible();
    pins.emplace(number, std::move(copy));
    return true;
  }
  void unpin(std::uint64_t number) override { pins.erase(pins.find(number)); }

  MutableBytes memory{static_cast<std::byte*>(
                          mmap(nullptr, 5 * kStore, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)),
                      5 * kStore};
  Store store{memory.first(kStore)};
  std::multimap<std::uint64_t, Pin> pins;
};

// Small objects fill slabs of one huge page, and a large one takes a run of unpinned slabs: the run
// that is least recently used. A new slab is the least recently used too, or else the lowest.
struct Apart final : Design {
  struct Slab {
    std::vector<std::uint64_t> objects;
    std::uint64_t pins = 0;
    std::uint64_t used_at = 0;
  };

  explicit Apart(bool low) : is_low(low) {}
  bool has(std::uint64_t number) override { return places.contains(number); }
  std::optional<Extent> clear(std::uint64_t count) {
    std::optional<Extent> best;
    for (std::uint64_t i = 0, run = 0, age = 0, least = UINT64_MAX; i < slabs.size(); ++i) {
      run = slabs[i].pins > 0 ? 0 : run + 1;
      age += slabs[i].used_at - (i >= count ? slabs[i - count].used_at : 0);
      if (run < count || age > least) continue;
      least = age;
      best = {i + 1 - count, count};
      if (is_low && count == 1) break;
    }
    for (Slab& slab : best.value_or(Extent{}).of(std::span(slabs))) {
      for (const std::uint64_t number : std::exchange(slab.objects, {})) evict(number);
    }
    filled = kHugePage;
    return best;
  }
  void evict(std::uint64_t number) {
    if (!has(number)) return;
    for (Slab& slab : places[number].of(std::span(slabs))) slab = {};
    places.erase(number);
  }
  bool pin(std::uint64_t number, std::uint64_t size) override {
    if (!has(number)) {
      if (filled + size > kHugePage) {
        const auto run = clear(round_up(size, kHugePage) / kHugePage);
        if (!run) return false;
        open = *run;
        filled = 0;
      }
      filled += round_up(size, kGranule);
      for (Slab& slab : (places[number] = open).of(std::span(slabs)))
        slab.objects.push_back(number);
    }
    ++clock;
    for (Slab& slab : places[number].of(std::span(slabs))) ++slab.pins, slab.used_at = clock;
    return true;
  }
  void unpin(std::uint64_t number) override {
    for (Slab& slab : places[number].of(std::span(slabs))) --slab.pins, slab.used_at = clock;
  }

  bool is_low;
  std::vector<Slab> slabs{kStore / kHugePage};
  Map<std::uint64_t, Extent> places;
  Extent open;
  std::uint64_t filled = kHugePage;
  std::uint64_t clock = 0;
};

// Each task holds its job's index and 1,000 arguments, for a log-normal time with a mean of 64
// tasks. A share of the arguments comes from a common pool, by Zipf's law. The rest are read once.
void race(const char* name, Design&& design, double shared) {
  constexpr std::uint64_t kPool = 1'000'000;
  std::mt19937_64 dice(1);
  std::uniform_real_distribution<double> unit;
  std::lognormal_distribution<double> lasts(std::log(64) - 0.5, 1);
  std::multimap<double, std::vector<std::uint64_t>> running;
  std::uint64_t next = 2 * kPool, fetched = 0, refused = 0, refused_small = 0;
  for (std::uint64_t task = 0; task < 4000; ++task) {
    for (; !running.empty() && running.begin()->first < task; running.erase(running.begin())) {
      for (const std::uint64_t number : running.begin()->second) design.unpin(number);
    }
    auto& held = running.emplace(task + lasts(dice), 0)->second;
    const auto read = [&](std::uint64_t number, std::uint64_t size) {
      const bool is_here = design.has(number);
      if (!design.pin(number, size)) return false;
      fetched += is_here ? 0 : size;
      held.push_back(number);
      return true;
    };
    refused += !read(kPool + (task / 100) + (dice() % 4), kIndex);
    for (int i = 0; i < 1000; ++i) {
      const std::uint64_t number = unit(dice) < shared ? std::pow(kPool, unit(dice)) : next++;
      const double place = static_cast<double>(number * 0x9e3779b97f4a7c15) / 0x1p64;
      refused_small += !read(number, 1000 * std::pow(200, place));
    }
  }
  std::printf(
      "%-12s shared %.1f: tasks without their index %4lu, arguments without room %7lu, "
      "fetched %5.1f GB, most extents %zu\n",
      name, shared, refused, refused_small, fetched / 1e9, design.most_extents);
}

}  // namespace
}  // namespace plasmid

int main() {
  using namespace plasmid;
  for (const double shared : {0.0, 0.1, 0.5}) {
    race("one range", Real(false), shared);
    race("paged", Real(true), shared);
    race("apart, LRU", Apart(false), shared);
    race("apart, low", Apart(true), shared);
  }
}
