#include "client/shuffle/losses.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <charconv>

#include "client/client_state.h"
#include "client/job_listing.h"
#include "client/shuffle/steps.h"

namespace plasmid::shuffles {
namespace {

Result<bool> has_lost_pieces(Client& client, const Ref& manifest, const Set<ObjectId>& lost,
                             Deadline& deadline) {
  if (lost.contains(manifest.id)) return true;
  const Result<View> packs = client.get(manifest, {deadline.left()});
  if (!packs) return is_loss(packs.error()) ? Result<bool>(true) : fail(packs.error());
  return std::ranges::any_of(load_all<Ref>(packs->bytes()),
                             [&](const Ref& pack) { return lost.contains(pack.id); });
}

// The layout's nodes are only advice, but its tag must stay.
Result<> replace_layout(Client& client, Session& session, const Job& child, const Keyed& layout,
                        Deadline& deadline) {
  const Shuffle shuffle{child, 1, 1, members_up(session)};
  const Wait wait = deadline.left();
  return Steps(client, shuffle, wait)
      .put_and_name(std::as_bytes(std::span(shuffle.nodes)), kLayoutKey, layout.tag, layout.ref.id)
      .map([](const Keyed& /*named*/) {});
}

// Gives the producers that have lost pieces. The keys are read after the losses, so whatever has
// been named by then is spared.
Result<std::vector<std::uint32_t>> accept_in(Client& client, Session& session, const Job& child,
                                             Deadline& deadline) {
  std::vector<std::uint32_t> producers;
  Result<JobListing> listing = list_job(session, child.id, deadline);
  if (listing && listing->gap) return fail(listing->error({}));
  if (!listing || listing->lost.empty()) return listing.map([&](const auto&) { return producers; });
  const Result<std::vector<Keyed>> keys = client.keys(child, {}, deadline.left());
  if (!keys) return fail(keys.error());
  Set<ObjectId> lost;
  for (const Ref& ref : listing->lost) lost.insert(ref.id);
  for (const Keyed& each : *keys) {
    if (each.key.starts_with(kManifestPrefix)) {
      const Result<bool> has_lost = has_lost_pieces(client, each.ref, lost, deadline);
      if (!has_lost) return fail(has_lost.error());
      const std::string_view number = std::string_view(each.key).substr(kManifestPrefix.size());
      if (*has_lost) std::from_chars(number.begin(), number.end(), producers.emplace_back());
    } else if (each.key == kLayoutKey && lost.contains(each.ref.id)) {
      if (auto done = replace_layout(client, session, child, each, deadline); !done)
        return fail(done.error());
    } else if (each.key != kIndexKey) {
      lost.erase(each.ref.id);
    }
  }
  if (!producers.empty()) return producers;
  std::erase_if(listing->lost, [&](const Ref& ref) { return !lost.contains(ref.id); });
  return client.free(listing->lost, deadline.left()).map([&] { return producers; });
}

}  // namespace

// A byte of each comes first, so that all silent holders cost one timeout together.
Result<Set<ObjectId>> find_lost(Client& client, std::span<const Ref> packs, std::uint64_t window,
                                Steps& steps) {
  constexpr std::size_t kMostRangesAtOnce = 4096;
  Set<ObjectId> lost;
  std::vector<RefRange> ranges;
  std::uint64_t bytes = 0;
  const auto read = [&]() -> Result<> {
    const std::vector<RefRange> asked = std::exchange(ranges, {});
    bytes = 0;
    for (auto range = asked.begin(); const auto& view : client.get_ranges(asked, {steps.wait()})) {
      if (!view && !is_loss(view.error())) return fail(view.error());
      if (!view) lost.insert(range->ref.id);
      ++range;
    }
    return {};
  };
  for (const bool is_probe : {true, false}) {
    for (const Ref& pack : packs) {
      const std::uint64_t end = is_probe ? 1 : pack.size;
      for (std::uint64_t at = 0; at < end && !lost.contains(pack.id); at += window) {
        const std::uint64_t length = std::min(window, end - at);
        const bool is_full = bytes + length > window || ranges.size() == kMostRangesAtOnce;
        if (const Result<> done = is_full ? read() : Result<>(); !done) return fail(done.error());
        ranges.push_back({pack, {at, length}});
        bytes += length;
      }
    }
    if (const Result<> done = read(); !done) return fail(done.error());
  }
  return lost;
}

Result<> accept_losses(Client& client, const Job& job, const Wait& wait) {
  constexpr std::size_t kMostNamed = 8;
  const auto session = Client::State::session_of(client, wait);
  Client pinned = Client::State::pin(session);
  Deadline deadline(wait);
  const auto family = list_family(*session, job.id, deadline);
  if (!family) return fail(family.error());
  std::vector<std::string> broken;
  for (const wire::JobInfo& each : *family) {
    if (each.id == job.id) continue;
    const Job child{each.id, std::string(each.label_text()), each.copies};
    const auto producers = accept_in(pinned, *session, child, deadline);
    if (!producers && producers.error().code != ErrorCode::kJobEnded)
      return fail(producers.error());
    if (!producers || producers->empty()) continue;
    broken.push_back(fmt::format(
        "shuffle \"{}\" has lost pieces of producer{} {}{}", child.label,
        producers->size() == 1 ? "" : "s",
        fmt::join(std::span(*producers).first(std::min(producers->size(), kMostNamed)), ", "),
        producers->size() > kMostNamed ? ", ..." : ""));
  }
  if (broken.empty()) return {};
  return fail(ErrorCode::kObjectLost,
              fmt::format("{}; run those producers again, or give that shuffle to free_shuffle",
                          fmt::join(broken, "; ")));
}

}  // namespace plasmid::shuffles
