// Client::datasets. The members describe their copies, and the catalog says which puts there are.
#include <algorithm>
#include <map>
#include <ranges>

#include "client/client_state.h"
#include "client/job_listing.h"
#include "wire/dataset_messages.h"
#include "wire/dataset_names.h"

namespace plasmid {
namespace {

using Homes = std::map<wire::DatasetKey, Address>;
using InfoByKey = std::map<wire::DatasetKey, DatasetInfo>;

void add_copy(DatasetInfo& info, const wire::In<wire::DatasetCopy>& copy) {
  if (!copy.key.is_path()) info.name = copy.key.to_string();
  info.label.assign(copy.items.begin(), copy.items.end());
  info.bytes = copy.file_bytes;
  info.user = copy.user;
  info.wanted_copies = copy.key.copies;
  info.idle = std::min(info.idle, Duration(copy.idle_ns));
  (copy.is_primary != 0 ? info.primaries : info.cached).push_back(copy.node);
}

// REQUIRES: the call has asked for the first part.
Result<> take_copies(Call& call, InfoByKey& by_key, Deadline& deadline) {
  for (;; call.send(wire::ListDatasets{})) {
    const auto part = call.wait_for_whole<wire::DatasetList>(deadline);
    if (!part) {
      call.cancel();  // A part may have come since, and the node would wait to be asked for more.
      return fail(part.error());
    }
    for (Bytes rest = part->items; const auto message = wire::take_message(rest);) {
      if (const auto copy = message->as<wire::DatasetCopy>()) add_copy(by_key[copy->key], *copy);
    }
    if (part->has_more == 0) return {};
  }
}

Homes homes_by_key(std::span<const Ref> refs) {
  Homes homes;
  for (const Ref& ref : refs) homes.emplace(wire::name_of(ref.id, ref.owner_node), ref.home);
  return homes;
}

// A put that no member has described may have been freed, or be new, or have moved meanwhile.
Result<> seek(Session& session, Homes& unseen, InfoByKey& by_key, Deadline& deadline, Time began) {
  constexpr int kMostTries = 2;
  bool has_asked = false;
  for (int tries = 0; !unseen.empty();) {
    // A silent member may have taken most of the call's one timeout.
    const Time late_at = began + ticks_length(session.timeout(), kGiveUpAfter);
    const Duration left =
        std::max(late_at - os::now(), Duration::zero()) + ticks_length(session.timeout(), kBriefly);
    Wait wait = deadline.left();
    wait.timeout = std::min(wait.timeout.value_or(left), left);
    Deadline step(wait);
    const Result<JobListing> saved = list_job(session, wire::kDatasetJob, step, true);
    if (!saved && saved.error().code == ErrorCode::kTimeout && !deadline.check()) {
      const auto homes = std::views::values(unseen);
      return fail(ErrorCode::kNodeUnreachable,
                  "the catalog or a steward did not answer in time, and " +
                      std::string(wire::Gap::without({homes.begin(), homes.end()}).text()));
    }
    if (!saved) return fail(saved.error());
    const Homes unfreed = homes_by_key(saved->refs);
    if (saved->is_whole())
      std::erase_if(unseen, [&](const auto& entry) { return !unfreed.contains(entry.first); });
    // A broken connection can leave a gap in a hasty list, so only the time limits those tries.
    // The first is made in any case, since it may be the catalog that has taken the time.
    const bool is_late = std::exchange(has_asked, true) && os::now() > late_at;
    if (unseen.empty() || is_late || (!saved->gap && tries++ == kMostTries)) break;
    InfoByKey again;
    Call call(session);
    call.send(wire::ListDatasets{.is_hasty = 1});
    if (Result<> taken = take_copies(call, again, deadline); !taken) return taken;
    std::erase_if(unseen,
                  [&](const auto& of) { return by_key.insert(again.extract(of.first)).inserted; });
  }
  return {};
}

std::vector<DatasetInfo> values_of(InfoByKey& by_key) {
  std::vector<DatasetInfo> all;
  all.reserve(by_key.size());
  for (auto& [key, info] : by_key) all.push_back(std::move(info));
  return all;
}

}  // namespace

Result<std::vector<DatasetInfo>> Client::datasets(const Wait& wait) {
  const auto session = state_->session(wait);
  const Time began = os::now();
  Deadline deadline(wait);
  Call call(*session);
  call.send(wire::ListDatasets{});
  Result<JobListing> saved = list_job(*session, wire::kDatasetJob, deadline);
  InfoByKey by_key;
  if (const auto taken = take_copies(call, by_key, deadline); !taken) return fail(taken.error());
  const auto fail_with_results = [&](Error error) {
    error.results = std::make_shared<PartialList>(PartialList{.datasets = values_of(by_key)});
    return fail(std::move(error));
  };
  if (!saved) return fail_with_results(saved.error());
  auto unseen = homes_by_key(saved->refs);
  if (!saved->gap) {
    std::erase_if(
        by_key, [&](const auto& of) { return !of.first.is_path() && !unseen.contains(of.first); });
  }
  std::erase_if(unseen, [&](const auto& entry) { return by_key.contains(entry.first); });
  if (!saved->gap) {
    const Result<> sought = seek(*session, unseen, by_key, deadline, began);
    if (!sought) return fail_with_results(sought.error());
    const auto homes = std::views::values(unseen);
    saved->gap = wire::Gap::without({homes.begin(), homes.end()});
  }
  if (saved->is_whole()) return values_of(by_key);
  return fail(saved->error({.datasets = values_of(by_key)}));
}

}  // namespace plasmid
