// The part of Jobs that begins shares, as their founder or their heir.
#include "catalog/enrolment.h"
#include "core/core.h"
#include "jobs/jobs.h"
#include "wire/dataset_names.h"

namespace plasmid::jobs {

std::optional<ObjectId> Jobs::reserve(const wire::JobInfo& job, std::uint8_t copies,
                                      std::uint64_t count, Publisher::Waiter& waiter) {
  const std::optional<OwnerId> share = publisher_.open(job, copies, waiter);
  if (!share) return std::nullopt;
  Directory& directory = directory_of(*share);
  if (job.id != wire::kDatasetJob || !directory.has_reserved(wire::kLastImageNumber - count))
    return ObjectId{*share, directory.reserve(count)};
  publisher_.replace(*share);
  std::ignore = publisher_.open(job, copies, waiter);
  return std::nullopt;
}

// The number shows the catalog that a share was this cluster's, once it has forgotten the share.
OwnerId Jobs::take_share_id(JobId job, std::uint8_t copies) {
  const std::uint64_t of_images = wire::number_of(OwnerId{wire::kImageShareBit});
  return wire::share_of(ledger_.take_number() + (job == wire::kDatasetJob ? of_images : 0), copies);
}

// Nobody hears of the share before the catalog has it, since an unknown share is one that is over.
void Jobs::found(OwnerId id, const wire::JobInfo& job) {
  const wire::Route route{id, cluster_.context.settings.self};
  describe(route, job, cluster_.catalog.position());
  Share& share = cluster_.shares.learn(route);
  if (!share.has_ended) appoint(share, true);
}

void Jobs::on_gone(OwnerId id) {
  Share* share = cluster_.shares.find(id);
  if (share != nullptr && !share->has_ended) end(*share, UINT64_MAX);
}

Steward* Jobs::find_steward(OwnerId share) {
  const auto found = stewards_.find(share);
  return found == stewards_.end() ? nullptr : found->second.get();
}

void Jobs::on_inherit(std::span<const wire::UnkeptShare> shares) {
  for (const auto& [route, objects] : shares) {
    Steward* steward = steward_for(cluster_.shares.learn(route));
    if (steward != nullptr) steward->recount();
    if (steward != nullptr ? steward->is_partial() : turns_.is_waiting(route.owner))
      cluster_.uncounted.set_objects(route.owner, objects);
  }
}

Roll* Jobs::wake_roll(OwnerId share) {
  Steward* steward = find_steward(share);
  return steward != nullptr ? &steward->roll() : nullptr;
}

std::uint16_t Jobs::protocol_of(const Address& member) const {
  return core_.enrolment().protocol_of(member);
}

}  // namespace plasmid::jobs
