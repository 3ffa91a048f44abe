#include "transfer/tenants.h"

#include <algorithm>

#include "ownership/holder/shares.h"
#include "store/admission.h"

namespace plasmid {
namespace {

// A task's first reads, such as of an index, say little of the gather that follows them.
constexpr std::uint64_t kReadsAsProof = 4;
constexpr std::uint64_t kStoreOverLargeShare = 16;
constexpr Duration kLongestPresumption = std::chrono::seconds(5);

}  // namespace

void ReadersRoom::add(wire::Tenant tenant, std::uint64_t bytes) {
  Need& rival = largest_[largest_[0].tenant == tenant ? 0 : 1];
  if (bytes > rival.bytes) rival = {tenant, bytes};
  if (largest_[1].bytes > largest_[0].bytes) std::swap(largest_[0], largest_[1]);
}

wire::Tenant Tenants::tenant_of(OwnerId owner) const {
  const Share* share = shares_.find(owner);
  return wire::tenant_of(share != nullptr ? share->job.id : JobId{}, owner);
}

Tenants::Record& Tenants::record_of(wire::Tenant tenant) {
  if (records_.size() > 2 * surveyed_records_ + 1024) survey();  // It forgets those that have left.
  return records_[tenant];
}

void Tenants::note_save(wire::Tenant tenant, std::uint64_t share) {
  Record& record = record_of(tenant);
  record.last_share = share;
  record.saved_at = context_.now;
}

void Tenants::note_pass(wire::Tenant tenant, std::uint64_t bytes) {
  Pass& pass = passes_[tenant];
  pass = {pass.bytes + bytes, context_.now};
}

void Tenants::note_read(OwnerId owner, std::uint64_t bytes) {
  Record& record = record_of(tenant_of(owner));
  if (record.read_at < idle_before()) record.reads = record.largest_read = 0;
  ++record.reads;
  record.largest_read = std::max(record.largest_read, bytes);
  record.read_at = context_.now;
}

// A task may gather as much as its job keeps on a node. But a tenant whose need is known can finish
// in that much room, and its end then makes room for the others. A small share is more likely one
// producer's part of a job, which may fill a node that has no readers at all.
std::uint64_t Tenants::presumed_need(std::uint64_t share) const {
  if (share < store_.capacity() / kStoreOverLargeShare) return 0;
  return std::clamp(is_any_proven_ ? 0 : share, least_need(), store_.capacity() / 4);
}

void Tenants::survey() {
  if (context_.now <= next_survey_) return;
  for (auto& [tenant, record] : records_) record.held = 0;
  const std::vector<Store::Share> owners = store_.shares();
  Set<wire::Tenant> jobs;
  for (const Store::Share& of_owner : owners) {
    if (of_owner.primary_bytes == 0) continue;
    const Share* share = shares_.find(of_owner.owner);
    Record& record = records_[tenant_of(of_owner.owner)];
    if (share != nullptr && share->job.id != kStandingJob) jobs.insert(tenant_of(of_owner.owner));
    record.held += of_owner.primary_bytes;
    record.is_lasting = share != nullptr && share->job.creator == OwnerId{};
  }
  boost::unordered::erase_if(records_, [](const auto& entry) { return entry.second.held == 0; });
  boost::unordered::erase_if(passes_, [this](const auto& entry) {
    return entry.second.at < idle_before() && !records_.contains(entry.first);
  });
  surveyed_records_ = records_.size();
  next_survey_ = std::max(context_.now, Backoff::end_after(owners.size(), context_.now));

  is_any_proven_ = std::ranges::any_of(records_, [this](const auto& entry) {
    return entry.second.reads >= kReadsAsProof && entry.second.read_at >= idle_before();
  });
  const Time presumed_since =
      context_.now - std::min(context_.settings.full_timeout / 8, kLongestPresumption);
  readers_room_ = {};
  for (const auto& [tenant, record] : records_) {
    if (record.read_at >= idle_before()) {
      readers_room_.add(tenant, std::min(record.largest_read, most_need()));
    }
    if (record.saved_at >= presumed_since)
      readers_room_.add(tenant, presumed_need(record.last_share));
    if (jobs.contains(tenant) && std::max(record.saved_at, record.read_at) >= idle_before()) {
      readers_room_.add(tenant, least_need());
    }
  }
}

// A tenant without a record has neither saved nor read here, and so needs no room.
std::uint64_t Tenants::room_for_others_than(wire::Tenant tenant) {
  if (records_.size() == records_.count(tenant)) return 0;
  survey();
  return readers_room_.for_others_than(tenant);
}

std::uint64_t Tenants::passed_bytes() const {
  std::uint64_t bytes = 0;
  for (const auto& [tenant, pass] : passes_) bytes += std::min(pass.bytes, held_by(tenant));
  return bytes;
}

}  // namespace plasmid
