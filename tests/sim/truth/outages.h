// The record of who could not reach whom, and when. The network obeys it; the checks consult it.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "plasmid/ref.h"
#include "sim/engine/run.h"

namespace plasmid::sim {

struct Outage {
  enum class Kind : std::uint8_t {
    kStopped,       // The node is paused or dead, and its machine still answers.
    kOwnerStopped,  // One worker is paused.
    kCut,           // Packets from `from` to `to` are lost.
  };

  Kind kind;
  NodeId node = 0;
  OwnerId owner{};
  std::vector<bool> from{};
  std::vector<bool> to{};
  bool has_detour = false;  // Some node can still talk to both sides of the cut.
  bool refuses = false;     // A cut by a firewall that answers with resets.
  bool is_death = false;    // The node is dead, or this is the silence of its machine.
  Time begin{};
  Time end = kNever;
};

// From a node to another, or on to a worker there.
struct Path {
  NodeId near;
  NodeId far;
  std::optional<OwnerId> owner{};
};

class Outages {
 public:
  explicit Outages(const Run& run)
      : run_(run),
        last_backlog_(run.scenario.nodes + 1),
        short_of_heap_until_(run.scenario.nodes) {}

  // A cut that does not say on which side the catalog is leaves it with most of the nodes.
  Outage& begin(Outage outage);
  void end(Outage& outage);

  bool is_cut(NodeId from, NodeId to) const;
  bool is_refused(NodeId from, NodeId to) const;

  // Since when one outage has broken the path. kNever if it works now.
  Time broken_since(const Path& path) const;
  // The same, counting only outages that no third node can get around.
  Time severed_since(const Path& path) const;

  // When the latest outage that has broken the path began.
  Time last_onset(const Path& path) const;
  // The last moment, up to `until`, at which the path was broken.
  Time last_broken(const Path& path, Time until) const;
  // Whether, after `since`, a cut has kept the node from a fifth of the cluster.
  bool was_widely_cut(NodeId node, Time since) const;
  // Whether, after `since`, a cut that a third node could get around has broken the path.
  bool was_sidestepped(const Path& path, Time since) const;

  // The longest break in the path that reaches past `since`, with breaks that leave no time to
  // recover in between counted as one. Those that began at `until` or later are left out.
  Duration longest_break(const Path& path, Time since, Time until = kNever) const;
  // Whether the path has ever been broken for so long that one end may have given the other up.
  bool may_have_orphaned(const Path& path) const;

  // Whether a pause, a cut or a backlog may have kept news from the node between these times.
  bool was_hindered(NodeId node, Time since, Time until) const;
  bool has_lasting_cut() const;
  // Since when nothing has been amiss, but that some nodes stay dead. kNever if something is.
  Time calm_since() const;

  // Not an outage: a connection of this node is moving, but what it sends has waited for a tick.
  // Or the node has waited that long for a core.
  void note_backlog(NodeId node) {
    last_backlog_[node] = run_.now();
    note_trouble(run_.now());
  }
  Time last_backlog(NodeId node) const { return last_backlog_[node]; }

  // By the node's latest look at its heap.
  void note_heap(NodeId node, bool is_short) {
    Time& until = short_of_heap_until_[node];
    until = is_short ? kNever : std::min(until, run_.now());
  }
  bool was_short_of_heap(NodeId node, Time since) const {
    return short_of_heap_until_[node] >= since;
  }

  // A removal fails what waits for that node, so for a timeout it counts as a long break.
  void note_removal(NodeId node) {
    removals_.emplace_back(node, run_.now());
    note_trouble(run_.now());
  }

  // For a fault that is no outage.
  void note_trouble(Time until) { last_trouble_ = std::max(last_trouble_, until); }
  // The last moment at which anything was amiss anywhere.
  Time last_trouble() const { return current_.empty() ? last_trouble_ : kNever; }

 private:
  const Run& run_;
  std::deque<Outage> all_;  // Oldest first, as are these.
  std::vector<const Outage*> current_;
  std::vector<Time> last_backlog_;
  std::vector<Time> short_of_heap_until_;
  std::vector<std::pair<NodeId, Time>> removals_;
  Time last_trouble_{};
};

}  // namespace plasmid::sim
