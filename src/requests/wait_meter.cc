#include "requests/wait_meter.h"

#include "requests/request.h"

namespace plasmid {

void WaitMeters::end_round() {
  constexpr int kLooksInRound = 2;
  for (int looks = 0; looks < kLooksInRound && !seen.empty(); ++looks) {
    unseen.push_back(take_front(seen));
  }
  for (WaitMeter& meter : unseen) meter.look();
  seen.splice(seen.end(), unseen);
}

std::unique_ptr<WaitMeter> WaitMeter::start(WaitMeters& all, const Request& request,
                                            const wire::Message& message) {
  wire::Route share{};
  JobId job{};
  const wire::Cases cases{
      [&](const wire::In<wire::Allocate>& allocate) { job = allocate.job; },
      [&](const wire::In<wire::Replicate>& replicate) { share = replicate.route; },
      [&](const wire::In<wire::GetRange>& get) { share = wire::route_of(get.ref); },
      [&](const wire::In<wire::ClaimRanges>& claim) {
        if (!claim.items.empty()) share = wire::route_of(claim.items.front().ref);
      },
      [&](const auto& of_refs) {
        if (!of_refs.items.empty()) share = wire::route_of(of_refs.items.front());
      },
  };
  wire::Kinds<wire::Get, wire::GetRange, wire::ClaimRanges, wire::Stream, wire::Push,
              wire::Allocate, wire::Seal, wire::Replicate>::dispatch(message, cases);
  if (job == JobId{} && share.kind != RefKind::kOfJob) return nullptr;
  auto meter = std::make_unique<WaitMeter>(all, request);
  meter->share_ = share.owner;
  meter->job_ = job;
  meter->awaits_copies_ = message.kind == wire::Replicate::kKind;
  all.unseen.push_back(*meter);
  return meter;
}

void WaitMeter::look() {
  charge();
  reason_ = awaits_copies_ ? WaitReason::Kind::kDestination : request_.pending().reason.kind;
}

void WaitMeter::charge() {
  const Duration waited = all_.context.now - std::exchange(since_, all_.context.now);
  if (reason_ == WaitReason::Kind::kNone) return;
  uncharged_.waited_ns.at(static_cast<std::size_t>(reason_) - 1) += waited.count();
  if (const Share* share = job_ == JobId{} ? all_.shares.find(share_) : nullptr) {
    job_ = share->job.id;
  }
  if (job_ != JobId{}) all_.shares.usages().of(job_) += std::exchange(uncharged_, {});
}

}  // namespace plasmid
