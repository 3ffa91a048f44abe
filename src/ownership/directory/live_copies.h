// Questions about one object's copies, which leave out those on nodes that are taken for dead.
#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <functional>

#include "ownership/directory/holders.h"

namespace plasmid {

class LiveCopies {
 public:
  LiveCopies(const Holders& holders, const Record& record) : holders_(holders), record_(record) {}

  // Of the suitable locations, the one with the most certain Role. Null if there is none.
  template <class Suitable>
  const Location* best(Suitable suitable) const {
    const Location* best = nullptr;
    for (const Location& location : record_.locations) {
      if (holders_.is_down(location.holder()) || !std::invoke(suitable, location)) continue;
      if (best == nullptr || location.role() < best->role()) best = &location;
    }
    return best;
  }

  // There are too many primaries, or too few and something to make another from.
  bool need_work() const {
    if (record_.is_forwarded) return false;
    const bool saved = record_.is_saved();
    if (saved ? could_spread() : source_beyond_cut() != nullptr) return true;
    return best([&](const Location& at) {
             return saved ? at.may_be_surplus() : at.role() != Role::kAbsent;
           }) != nullptr;
  }

  // A copy that the owner cannot reach, and from which another node could make the missing ones.
  const Location* source_beyond_cut() const {
    if (record_.copies == 1 || record_.is_being_put || !holders_.any_down()) return nullptr;
    const Location* found = std::ranges::find_if(record_.locations, [this](const Location& at) {
      return at.has_copy() && !at.is_unreadable() && holders_.is_beyond_cut(at.holder());
    });
    return found == record_.locations.end() ? nullptr : found;
  }

  // The primaries are in fewer racks than they could be, or some rack is not yet known.
  bool could_spread() const {
    const std::size_t most = std::min<std::size_t>(record_.copies, holders_.racks_to_spread_over());
    if (most < 2) return false;
    boost::container::small_vector<wire::Rack, 4> used;
    for (const Location& at : record_.locations) {
      if (at.role() != Role::kKept) continue;
      const std::optional<wire::Rack> rack = holders_.rack(at.holder());
      if (rack && std::ranges::count(used, *rack) == 0) used.push_back(*rack);
    }
    return used.size() < most;
  }

  bool have_primary() const {
    return best([](const Location& at) { return at.is_known_primary() && !at.is_unreadable(); }) !=
           nullptr;
  }

  bool are_only_cache() const {
    const auto is_cached = [](const Location& at) { return at.role() == Role::kCached; };
    return !have_primary() && best(is_cached) != nullptr;
  }

  bool use_rack(wire::Rack rack) const {
    return std::ranges::any_of(record_.locations, [&](const Location& at) {
      return at.role() == Role::kKept && holders_.rack(at.holder()) == rack;
    });
  }

  // Whether another node in the rack of `holder` has a primary.
  bool use_rack_of(HolderIndex holder) const {
    const std::optional<wire::Rack> rack = holders_.rack(holder);
    return rack && std::ranges::any_of(record_.locations, [&](const Location& other) {
             return other.role() == Role::kKept && other.holder() != holder &&
                    holders_.rack(other.holder()) == rack;
           });
  }

  // A primary that shares its rack with another may give way, unless it is the home.
  bool is_crowded(const Location& location) const {
    return holders_.have_racks() && location.role() == Role::kKept && !location.is_home() &&
           use_rack_of(location.holder());
  }

  // Whether a primary at `location` would let a crowded one give way.
  bool would_spread(const Location& location) const {
    const auto crowded = [this](const Location& other) { return is_crowded(other); };
    return holders_.rack(location.holder()) && !use_rack_of(location.holder()) &&
           std::ranges::any_of(record_.locations, crowded);
  }

 private:
  const Holders& holders_;
  const Record& record_;
};

}  // namespace plasmid
