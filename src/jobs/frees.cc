#include "jobs/frees.h"

#include <algorithm>
#include <bit>

namespace plasmid::jobs {

Frees::Frees(Cluster& cluster, OnNews on_news)
    : cluster_(cluster),
      on_news_(std::move(on_news)),
      to_check_(cluster, false, [this](auto& item, bool proved) { on_item(item, proved, false); }),
      to_follow_(cluster, true, [this](auto& item, bool proved) { on_item(item, proved, false); }) {
  cluster.catalog.follow(*this);
}

Frees::Runs Frees::add(Share& share, std::span<const NumberSet::Run> runs) {
  Runs added;
  if (share.has_ended) return added;
  for (const NumberSet::Run& run : runs) {
    std::ranges::copy(share.freed.add(run), std::back_inserter(added));
  }
  drop_copies(share, added);
  return added;
}

// A run may stand for far more numbers than there are copies here.
void Frees::drop_copies(const Share& share, const Runs& runs) {
  std::vector<std::uint64_t> numbers;
  for (const auto& [first, end, bits] : runs) {
    for (std::uint64_t word = first; word < end; ++word) {
      if (numbers.size() > wire::kMostItems) return sweep(share.id);
      for (std::uint64_t left = bits; left != 0; left &= left - 1) {
        numbers.push_back((word * NumberSet::kWordBits) + std::countr_zero(left));
      }
    }
  }
  cluster_.tools.transfer.drop_freed(share.id, numbers);
}

void Frees::sweep_some() {
  const std::size_t step = cluster_.context.settings.drops_in_step;
  for (std::size_t seen = 0; seen < step && !sweeps_.empty();) {
    const auto [id, from] = *sweeps_.begin();
    sweeps_.erase(id);
    const Share* share = cluster_.shares.find(id);
    if (share == nullptr) continue;
    std::vector<std::uint64_t> freed;
    const auto next = cluster_.store.for_some_copies_of(id, from, step, [&](const Copy& copy) {
      ++seen;
      if (share->is_freed(copy.id.number)) freed.push_back(copy.id.number);
    });
    std::ranges::sort(freed);  // Oldest first, which keeps the holes few.
    cluster_.tools.transfer.drop_freed(id, freed);
    if (next) sweeps_.emplace(id, *next);
  }
}

// A catalog that was restored from a backup does not know the later shares, so its not knowing one
// drops nothing unless it has the share's latest opening.
void Frees::on_item(const wire::ShareRun& item, bool is_proved, bool is_notice) {
  Share* share = cluster_.shares.find(item.share);
  if (share == nullptr || share->has_ended) return;
  const bool is_of_all = item.is_gone() || item.run.end - item.run.first == kAll.end;
  if (is_notice && is_of_all && share->is_described() &&
      !cluster_.catalog.has_followed(share->opened_at)) {
    return to_check_.add(share->id);
  }
  if (item.run.is_valid()) {
    const Runs added = add(*share, std::span(&item.run, 1));
    if (!added.empty()) on_news_(*share, added, is_notice);
  } else if (item.is_gone() && is_proved) {
    on_news_(*share, {}, is_notice);
  } else if (item.is_gone() && share->opened_at != wire::CatalogPosition{}) {
    to_check_.add(share->id);
  } else if (item.is_gone() && !share->is_described()) {
    cluster_.shares.mark_unknown(*share);
  }
}

void Frees::on_catalog_notice(const wire::Message& notice) {
  wire::Kinds<wire::FreedNumbers, wire::AnnouncedFrees>::dispatch(notice, [this](const auto& news) {
    for (const wire::ShareRun& item : news.items) on_item(item, true, true);
  });
}

void Frees::check_now_and_then(Share& share) {
  const Context& context = cluster_.context;
  if (share.has_ended || share.checked_at > context.now - (context.settings.timeout / 2)) return;
  share.checked_at = context.now;
  to_check_.add(share.id);
}

void Frees::follow(const Share& share) {
  followed_.insert(share.id);
  if (unfollowed_.erase(share.id) == 0 || !share.has_frees) to_follow_.add(share.id);
}

void Frees::unfollow(const Share& share) {
  followed_.erase(share.id);
  to_follow_.remove(share.id);
  if (!share.has_ended) unfollowed_.insert(share.id);
}

// A repeat of an old Unfollow would come after the new questions.
void Frees::on_catalog_connected() {
  unfollowing_ = {};
  for (const auto* ids : {&followed_, &unfollowed_}) {
    for (const OwnerId id : *ids) {
      if (Share* share = cluster_.shares.find(id)) share->has_frees = false;
    }
  }
  for (const OwnerId id : followed_) to_follow_.add(id);
}

bool Frees::has_unrecorded() const {
  return to_record_.is_open() || to_record_.has_work() || to_announce_.is_open() ||
         to_announce_.has_work() || to_release_.is_open() || to_release_.has_work();
}

void Frees::flush() {
  if (must_unfollow()) {
    std::vector<OwnerId> ids;
    while (!unfollowed_.empty() && ids.size() < wire::kMostItems) {
      ids.push_back(unfollowed_.extract(unfollowed_.begin()).value());
      if (Share* share = cluster_.shares.find(ids.back())) share->has_frees = false;
    }
    unfollowing_ =
        cluster_.catalog.ask(wire::Unfollow{}, ids, catalog::Patience::kForever, [](auto&) {});
  }
  to_record_.flush();
  to_announce_.flush();
  to_release_.flush();
  to_check_.flush();
  to_follow_.flush();
}

bool Frees::is_flushed() const {
  return !must_unfollow() && !to_record_.has_work() && !to_announce_.has_work() &&
         !to_release_.has_work() && !to_check_.has_work() && !to_follow_.has_work();
}

}  // namespace plasmid::jobs
