#include "requests/store_full.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <map>

#include "core/core.h"
#include "jobs/jobs.h"
#include "ownership/holder/shares.h"

namespace plasmid {
namespace {

constexpr std::size_t kNamed = 8;

using Amounts = std::vector<std::pair<std::uint64_t, OwnerId>>;

std::string name_of(const WorkerTools& tools, OwnerId owner) {
  if (const Share* share = tools.transfer.roster().shares().find(owner))
    return tools.jobs->ledger().name_of(share->job);
  if (const Worker* worker = find_stable(tools.workers, owner)) {
    if (worker->process() < 0) return "workers in other containers";
    return worker->process() == 0 ? "datasets" : fmt::format("process {}", worker->process());
  }
  const Address& node =
      tools.transfer.peers().address(tools.transfer.leases().node_of(owner).value_or(kSelf));
  if (!tools.transfer.roster().is_absent(node)) return "owners on " + node.to_string();
  return fmt::format(
      "owners on {0} (which is down, so only its return or `plasmid remove {0}` lets them be "
      "freed)",
      node.to_string());
}

// Names the few that have the most.
std::string list(const WorkerTools& tools, std::string_view lead, const Amounts& amounts) {
  std::map<std::string, std::uint64_t>
      totals;  // A job has an owner for each node that put into it.
  for (const auto& [bytes, owner] : amounts) {
    if (bytes > 0) totals[name_of(tools, owner)] += bytes;
  }
  std::vector<std::pair<std::uint64_t, std::string_view>> shares;
  shares.reserve(totals.size());
  for (const auto& [name, bytes] : totals) shares.emplace_back(bytes, name);
  std::ranges::sort(shares, std::greater());
  std::vector<std::string> parts;
  for (const auto& [bytes, name] : shares) {
    if (parts.size() == kNamed) break;
    parts.push_back(fmt::format("{} of {}", format_size(bytes), name));
  }
  return parts.empty() ? "" : fmt::format(" {}: {}.", lead, fmt::join(parts, ", "));
}

std::string holders(const WorkerTools& tools) {
  Amounts primaries;
  Amounts doubted;
  for (const Store::Share& share : tools.store.shares()) {
    primaries.emplace_back(share.primary_bytes, share.owner);
    if (tools.store.shelters_any_of(share.owner))
      doubted.emplace_back(share.bytes - share.primary_bytes, share.owner);
  }
  Amounts views;
  Amounts datasets;
  for (const auto& [id, worker] : tools.workers) {
    views.emplace_back(worker->views().bytes(), id);
    if (tools.layer != nullptr) datasets.emplace_back(tools.layer->open_bytes(id), id);
  }
  return list(tools, "Most primary copies", primaries) +
         list(tools, "Most cache in doubt", doubted) + list(tools, "Most views", views) +
         list(tools, "Most open datasets", datasets);
}

std::string state_of_disk(const WorkerTools& tools) {
  const SpillFile& file = tools.spill_file;
  if (file.limit() == 0) return "With no --spill-dir, nothing spills";
  if (file.is_stuck()) return "The disk of --spill-dir hangs";
  if (tools.spiller.is_failing()) return "Writing to --spill-dir fails, as the node's log says";
  return fmt::format("{} is spilled, of a --spill-limit of {}", format_size(file.used()),
                     format_size(file.limit()));
}

}  // namespace

Error no_room(const WorkerTools& tools, std::uint64_t needed) {
  const Store& store = tools.store;
  const std::string node = tools.context.settings.self.to_string();
  if (needed > store.capacity()) return never_fits(needed, node, store.capacity());
  const bool has_room = tools.admission.with_headroom(needed) <= store.obtainable();
  if (has_room && tools.heap.has_refused_since(tools.context.now)) return no_heap(tools);
  const std::string staged = store.staged_bytes() == 0
                                 ? ""
                                 : fmt::format(" Those include {} that scatters have yet to send.",
                                               format_size(store.staged_bytes()));
  const std::string sheltered =
      store.sheltered_bytes() == 0
          ? ""
          : fmt::format(
                " Cache of {} counts as primary: a loss may have left no other copy, and "
                "its owners have not answered for it.",
                format_size(store.sheltered_bytes()));
  const std::uint64_t promised = tools.transfer.bookings().booked_memory();
  const std::string booked =
      promised == 0
          ? ""
          : fmt::format(" Unfinished puts and open drafts, on any node, have booked {} more.",
                        format_size(promised));
  return {ErrorCode::kStoreFull,
          fmt::format(
              "no room for {} on {} within --full-timeout; free objects or release views. "
              "Of its {}, idle primary copies hold {}, and views, drafts, datasets and transfers "
              "hold {}.{}{} {}",
              format_size(needed), node, format_size(store.capacity()),
              format_size(store.idle_bytes()), format_size(store.pinned_bytes()),
              staged + sheltered + booked, holders(tools), state_of_disk(tools))};
}

Error not_booked(const WorkerTools& tools, const Bookings::Refusal& refusal) {
  const std::string node = tools.context.settings.self.to_string();
  // A call that waits at another node books nothing here.
  const std::string share = refusal.bytes == 0 ? "this call" : format_size(refusal.bytes);
  const std::string store = format_size(tools.store.capacity());
  std::string why;
  if (refusal.answer.answer == wire::Booked::Answer::kNeverFits) {
    why = fmt::format(
        "this call's {} for {} can never fit in its store of {}; spread the objects "
        "over more nodes, or give it a larger --store.",
        share, node, store);
  } else if (refusal.answer.answer == wire::Booked::Answer::kDeadlocked) {
    why = fmt::format(
        "no room for {} on {}: the jobs that fill its {} are all waiting for more, and "
        "this is the youngest. End it or free its objects, so that the others can "
        "finish, and then run it again.",
        share, node, store);
  } else {
    why = fmt::format(
        "no room for {} on {} within --full-timeout; free objects or end jobs. Of "
        "its {}, primary copies hold {}, and {} is kept for other jobs' readers.",
        share, node, store, format_size(refusal.held), format_size(refusal.for_readers));
  }
  return {ErrorCode::kStoreFull, fmt::format("{}{} {}", why, holders(tools), state_of_disk(tools))};
}

Error no_heap(const WorkerTools& tools) {
  return {
      ErrorCode::kStoreFull,
      fmt::format(
          "{} has no memory left beside its store. Its records of {} objects and of unfinished "
          "calls take {}; free objects, ask for fewer at once, or give the node a larger --heap.{}",
          tools.context.settings.self.to_string(), tools.store.objects(),
          format_size(tools.heap.used()), holders(tools))};
}

Error too_much_pending(const WorkerTools& tools, std::uint64_t backlog) {
  return {ErrorCode::kStoreFull,
          fmt::format("this connection's unfinished calls of that kind hold {} on {} already; wait "
                      "for some of them, or cancel them",
                      format_size(backlog), tools.context.settings.self.to_string())};
}

Error too_many_abandoned(const WorkerTools& tools, PeerId to) {
  return {ErrorCode::kStoreFull,
          fmt::format("{} holds too many pushes of connections that have ended, and its queue for "
                      "{} is long; see whether that node is full or stopped",
                      tools.context.settings.self.to_string(),
                      tools.transfer.peers().address(to).to_string())};
}

Error over_quota(const WorkerTools& tools, OwnerId owner, std::uint64_t needed) {
  const Settings& settings = tools.context.settings;
  return {ErrorCode::kStoreFull,
          fmt::format("no room for {} on {}: this owner keeps {} there, of a --quota of {}; free "
                      "some of its objects",
                      format_size(needed), settings.self.to_string(),
                      format_size(tools.store.primary_bytes_of(owner)),
                      format_size(settings.quota_bytes))};
}

}  // namespace plasmid
