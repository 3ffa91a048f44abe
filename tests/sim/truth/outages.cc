#include "sim/truth/outages.h"

#include <algorithm>

namespace plasmid::sim {
namespace {

bool cuts(const Outage& outage, NodeId from, NodeId to) {
  return outage.kind == Outage::Kind::kCut && from != to && outage.from[from] && outage.to[to];
}

bool breaks(const Outage& outage, const Path& path) {
  if (outage.kind == Outage::Kind::kOwnerStopped) return outage.owner == path.owner;
  if (outage.kind == Outage::Kind::kStopped) {
    return outage.node == path.near || outage.node == path.far;
  }
  return cuts(outage, path.near, path.far) || cuts(outage, path.far, path.near);
}

}  // namespace

Outage& Outages::begin(Outage outage) {
  outage.begin = run_.now();
  if (outage.kind == Outage::Kind::kCut && outage.from.size() == run_.scenario.nodes) {
    const auto weight = [](const std::vector<bool>& side) {
      return std::pair(std::count(side.begin(), side.end(), true), side);
    };
    const bool is_with_senders = weight(outage.from) > weight(outage.to);
    outage.from.push_back(!outage.has_detour && is_with_senders);
    outage.to.push_back(!outage.has_detour && !is_with_senders);
  }
  current_.push_back(&all_.emplace_back(std::move(outage)));
  return all_.back();
}

void Outages::end(Outage& outage) {
  outage.end = std::min(outage.end, run_.now());
  note_trouble(run_.now());
  std::erase(current_, &outage);
}

bool Outages::is_cut(NodeId from, NodeId to) const {
  return std::ranges::any_of(current_, [&](const Outage* each) { return cuts(*each, from, to); });
}

bool Outages::is_refused(NodeId from, NodeId to) const {
  return std::ranges::any_of(
      current_, [&](const Outage* each) { return each->refuses && cuts(*each, from, to); });
}

Time Outages::broken_since(const Path& path) const {
  for (const Outage* outage : current_) {
    if (breaks(*outage, path)) return outage->begin;
  }
  return kNever;
}

Time Outages::severed_since(const Path& path) const {
  for (const Outage* outage : current_) {
    if (breaks(*outage, path) && !outage->has_detour) return outage->begin;
  }
  return kNever;
}

Time Outages::last_onset(const Path& path) const {
  Time last;
  for (const Outage& outage : all_) last = breaks(outage, path) ? outage.begin : last;
  return last;
}

Time Outages::last_broken(const Path& path, Time until) const {
  Time last;
  for (const Outage& outage : all_) {
    if (outage.begin > until || !breaks(outage, path)) continue;
    last = std::max(last, std::min(outage.end, until));
  }
  return last;
}

bool Outages::was_widely_cut(NodeId node, Time since) const {
  return std::ranges::any_of(all_, [&](const Outage& outage) {
    if (outage.kind != Outage::Kind::kCut || outage.end < since) return false;
    if (!outage.from[node] && !outage.to[node]) return false;
    const std::vector<bool>& beyond = outage.from[node] ? outage.to : outage.from;
    return 5 * std::count(beyond.begin(), beyond.end() - 1, true) >= run_.scenario.nodes;
  });
}

bool Outages::was_sidestepped(const Path& path, Time since) const {
  return std::ranges::any_of(all_, [&](const Outage& outage) {
    return outage.has_detour && outage.end >= since && breaks(outage, path);
  });
}

Duration Outages::longest_break(const Path& path, Time since, Time until) const {
  const Duration recovery = run_.scenario.timeout / 2;
  Duration longest{};
  Time begin;
  Time end;
  for (const Outage& outage : all_) {
    if (outage.begin >= until || !breaks(outage, path)) continue;
    if (outage.begin > end + recovery) begin = outage.begin;
    end = std::max(end, std::min(outage.end, run_.now()));
    if (end >= since) longest = std::max(longest, end - begin);
  }
  for (const auto& [node, when] : removals_) {
    const bool is_an_end = (node == path.near) != (node == path.far);
    if (is_an_end && when + run_.scenario.timeout >= since) longest = std::max(longest, recovery);
  }
  return longest;
}

bool Outages::may_have_orphaned(const Path& path) const {
  return longest_break(path, Time{}) >= run_.scenario.orphan_time - run_.scenario.timeout;
}

bool Outages::was_hindered(NodeId node, Time since, Time until) const {
  const auto hinders = [&](const Outage& outage) {
    if (outage.is_death || outage.begin > until || outage.end < since) return false;
    return outage.kind == Outage::Kind::kCut ? outage.from[node] || outage.to[node]
                                             : breaks(outage, {node, node});
  };
  return last_backlog_[node] >= since || std::ranges::any_of(all_, hinders);
}

bool Outages::has_lasting_cut() const {
  return std::ranges::any_of(current_, [](const Outage* outage) {
    return outage->kind == Outage::Kind::kCut && !outage->is_death;
  });
}

Time Outages::calm_since() const {
  Time since = last_trouble_;
  for (const Outage* outage : current_)
    since = std::max(since, outage->is_death ? outage->begin : kNever);
  return since;
}

}  // namespace plasmid::sim
