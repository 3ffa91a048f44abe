#include "client/archive/plan.h"

#include <algorithm>
#include <numeric>
#include <queue>

#include "base/layout.h"

namespace plasmid::archive {
namespace {

struct ToPlace {
  std::uint64_t bytes = 0;
  Placing placing;
  bool is_in_shuffle = false;
};

// For each object, the number of a node.
struct Assignment {
  std::vector<std::size_t> nodes;
  std::uint64_t fullest = 0;
};

// Those that `fixed` gives no node go to the emptiest, the largest first.
Assignment assign(std::span<const ToPlace> objects, std::size_t nodes, const auto& fixed) {
  Assignment assignment{std::vector<std::size_t>(objects.size())};
  std::vector<std::uint64_t> loads(nodes);
  std::vector<std::size_t> rest;
  const auto put = [&](std::size_t object, std::size_t node) {
    assignment.nodes[object] = node;
    assignment.fullest = std::max(assignment.fullest, loads[node] += objects[object].bytes);
  };
  for (std::size_t i = 0; i < objects.size(); ++i) {
    const std::optional<std::uint64_t> node = fixed(objects[i]);
    node ? put(i, *node % nodes) : rest.push_back(i);
  }
  std::ranges::stable_sort(rest, std::greater(), [&](std::size_t i) { return objects[i].bytes; });
  using Load = std::pair<std::uint64_t, std::size_t>;
  std::priority_queue<Load, std::vector<Load>, std::greater<>> emptiest;
  for (std::size_t node = 0; node < nodes; ++node) emptiest.emplace(loads[node], node);
  for (const std::size_t object : rest) {
    const std::size_t node = emptiest.top().second;
    emptiest.pop();
    put(object, node);
    emptiest.emplace(loads[node], node);
  }
  return assignment;
}

// A shuffle's objects belong with their readers, if there is room. If even an even spread is tight,
// the homes that the objects had may be better, since those have held them.
Assignment choose(std::span<const ToPlace> objects, std::size_t nodes, std::uint64_t roomy) {
  using Fixed = std::optional<std::uint64_t>;
  Assignment local = assign(objects, nodes, [](const ToPlace& it) {
    return it.is_in_shuffle ? Fixed(it.placing.group) : std::nullopt;
  });
  if (local.fullest <= roomy) return local;
  Assignment even = assign(objects, nodes, [](const ToPlace&) { return Fixed(); });
  if (even.fullest <= roomy) return even;
  Assignment before = assign(objects, nodes, [](const ToPlace& it) {
    return it.placing.home != 0 ? Fixed(it.placing.home) : std::nullopt;
  });
  Assignment& best = before.fullest < even.fullest ? before : even;
  const bool must_spill = best.fullest / 2 > roomy;
  return std::move(must_spill && local.fullest - (local.fullest / 8) <= best.fullest ? local
                                                                                     : best);
}

std::vector<PlannedPack> packs_of(const SavedJob& saved) {
  std::vector<PlannedPack> packs;
  packs.reserve(saved.packs.size());
  for (const SavedPack& pack : saved.packs) packs.push_back({&pack});
  for (std::size_t i = 0; i < saved.shuffles.size(); ++i) {
    std::uint64_t number = 1;
    for (const SavedPack& pack : saved.shuffles[i].packs) {
      packs.push_back({&pack, i, saved.shuffles[i].groups, number});
      number += pack.objects.size();
    }
  }
  return packs;
}

}  // namespace

Plan Plan::of(const SavedJob& saved, std::span<const Address> nodes, std::uint64_t room) {
  Plan plan{packs_of(saved)};
  std::vector<ToPlace> objects;
  std::uint64_t further = 0;  // The nodes place those copies themselves.
  for (PlannedPack& pack : plan.packs) {
    for (std::size_t i = 0; const SavedObject& object : pack.saved->objects) {
      const Placing placing = pack.placing(i++);
      pack.size += object.size;
      if (!object.is_used()) continue;
      objects.push_back(
          {Layout(object.size).footprint(), placing, pack.shuffle != PlannedPack::kOwn});
      const std::uint64_t copies = std::max(saved.copies != 0 ? saved.copies : 2, placing.copies);
      further += objects.back().bytes * (std::min<std::uint64_t>(copies, nodes.size()) - 1);
      pack.largest = std::max(pack.largest, object.size);
    }
    plan.largest = std::max(plan.largest, pack.largest);
  }
  further /= nodes.size();
  const std::uint64_t roomy = room - (room / 8);
  const Assignment chosen = choose(objects, nodes.size(), roomy - std::min(roomy, further));
  plan.fullest = chosen.fullest + further;
  auto next = chosen.nodes.begin();
  for (PlannedPack& pack : plan.packs) {
    for (const SavedObject& object : pack.saved->objects)
      pack.homes.push_back(object.is_used() ? nodes[*next++] : Address());
  }
  return plan;
}

// A refusal takes long, so a node that has refused anything is asked last, and only for less.
std::optional<Address> Overflow::home_for(const Address& planned, std::uint64_t size) {
  for (const std::uint64_t wanted : {UINT64_MAX, size}) {
    if (may_take(planned, wanted)) return planned;
    for (std::size_t tries = 0; tries < nodes_.size(); ++tries) {
      const Address& node = nodes_[next_++ % nodes_.size()];
      if (may_take(node, wanted)) return node;
    }
  }
  return std::nullopt;
}

void Overflow::note_refusal(const Address& node, std::uint64_t size) {
  std::uint64_t& least = least_refused_.try_emplace(node, size).first->second;
  least = std::min(least, size);
}

bool Overflow::may_take(const Address& node, std::uint64_t size) const {
  const auto found = least_refused_.find(node);
  return found == least_refused_.end() || size < found->second;
}

}  // namespace plasmid::archive
