#include "client/job_listing.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "wire/dataset_names.h"
#include "wire/save_messages.h"
#include "wire/share_messages.h"

namespace plasmid {

Result<JobListing> list_job(Session& session, JobId job, Deadline& deadline, bool is_hasty) {
  JobListing listing;
  ObjectId from;
  do {
    Call call(session);
    call.send(wire::ListRefs{0, job, from, is_hasty || listing.gap ? 1U : 0U});
    const auto part = call.wait_for_whole<wire::RefList>(deadline);
    if (!part) return fail(part.error());
    const auto lost = part->items.end() - std::min<std::uint64_t>(part->lost, part->items.size());
    listing.refs.insert(listing.refs.end(), part->items.begin(), lost);
    listing.lost.insert(listing.lost.end(), lost, part->items.end());
    from = part->next;
    if (!listing.gap) listing.gap = part->gap;
  } while (from != ObjectId{});
  return listing;
}

Result<std::vector<wire::JobInfo>> list_family(Session& session, JobId job, Deadline& deadline) {
  Call call(session);
  call.send(wire::ListFamily{0, job});
  return call.wait_for<wire::JobList>(deadline, std::nullopt).map([](auto totals) {
    std::vector<wire::JobInfo> family;
    for (const wire::JobTotal& total : totals) family.push_back(total.job);
    return family;
  });
}

// Losses are not offered with a gap, since to accept them would not make the list whole.
Error JobListing::error(PartialList found) const {
  constexpr std::size_t kMostNamed = 4;
  if (gap) {
    return {ErrorCode::kNodeUnreachable, std::string(gap.text()),
            std::make_shared<PartialList>(std::move(found))};
  }
  const bool has_images = wire::has_images(lost.front().id.owner);
  std::vector<std::string> objects;
  std::set<std::string> writers;
  std::size_t count = 0;
  for (const Ref& ref : lost) {
    if (ref.id.number >= wire::kFirstDoubt) {
      if (writers.size() < kMostNamed) writers.insert(ref.owner_node.to_string());
    } else if (++count <= kMostNamed) {
      objects.push_back(has_images ? wire::name_of(ref.id, ref.owner_node).to_string()
                                   : ref.id.to_string() + " from " + ref.owner_node.to_string());
    }
  }
  std::string why;
  if (count > 0) {
    why = fmt::format("no copy is in reach of {} saved {}{} ({}{}); ", count,
                      has_images ? "dataset" : "object", count == 1 ? "" : "s",
                      fmt::join(objects, ", "), count > kMostNamed ? ", ..." : "");
  }
  if (!writers.empty())
    why += fmt::format("the last puts of {} may be lost; ", fmt::join(writers, ", "));
  why += fmt::format("unless their nodes return, free the error's `lost`, or run `plasmid {}`",
                     has_images ? "ls --accept-loss" : "jobs --accept-loss JOB");
  found.lost = lost;
  return {ErrorCode::kObjectLost, why, std::make_shared<PartialList>(std::move(found))};
}

}  // namespace plasmid
