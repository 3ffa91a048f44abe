#include "jobs/will.h"

#include <algorithm>

#include "jobs/jobs.h"

namespace plasmid::jobs {
namespace {

constexpr std::size_t kExecutorsAsked = 4;
constexpr std::size_t kExecutorsNeeded = 2;
constexpr std::size_t kBequestPart = 64 * kKiB;
constexpr std::size_t kLargestBequest = wire::kLargestCatalogRequest;

using Bequeathable =
    wire::Kinds<wire::FreeNumbers, wire::AnnounceFrees, wire::RecordEnds, wire::Farewell>;

}  // namespace

bool Will::is_taken() const {
  return takers_ >= kExecutorsNeeded || (takers_ > 0 && awaited_.empty());
}

bool Will::is_executing() const {
  return std::ranges::any_of(duties_, [](const Duty& duty) { return bool(duty.pending); });
}

bool Will::settle(bool is_due) {
  const Context& context = cluster_.context;
  if (!std::exchange(is_closed_, true)) {
    for (const auto& [id, worker] : cluster_.tools.workers) worker->give_up_puts();
  }
  if (jobs_.has_recorded_all() && jobs_.publisher().has_closed_all()) return true;
  if (written_at_ == kNever) {
    if (!is_due && !cluster_.catalog.is_given_up()) return false;
    written_at_ = context.now;
    tag_ = cluster_.next_tag();
    requests_ = last_requests();
    if (requests_.size() <= kLargestBequest) choose_executors();
  }
  if (is_taken() || awaited_.empty() || written_at_ <= context.now - context.length_of(kAskAfter))
    return true;
  // A first try may only have opened the link.
  if (sent_at_ == Time::min() || context.now - sent_at_ >= sent_at_ - written_at_) {
    sent_at_ = context.now;
    for (const PeerId executor : awaited_) send(executor);
  }
  return false;
}

// The frees come first, since a witness's log may have a put that has failed.
Buffer Will::last_requests() {
  Buffer requests;
  jobs_.frees().append_unrecorded(requests);
  jobs_.ledger().append_unrecorded(requests);
  for (const Duty& duty : duties_) {
    if (duty.pending) extend(requests, duty.request);
  }
  if (cluster_.catalog.protocol() < wire::kChecksSince) return requests;
  std::vector<wire::ShareRun> saved = jobs_.witness_log().seal();
  std::ranges::copy(jobs_.publisher().unpublished(), std::back_inserter(saved));
  wire::append(requests,
               wire::Farewell{cluster_.context.settings.incarnation, cluster_.catalog.position()},
               saved);
  return requests;
}

void Will::choose_executors() {
  const std::vector<Address>& members = cluster_.roster.everyone();
  const std::size_t first = cluster_.context.settings.incarnation;
  for (std::size_t i = 0; i < members.size() && awaited_.size() < kExecutorsAsked; ++i) {
    const Address& node = members[(first + i) % members.size()];
    const membership::Member* member = cluster_.roster.view().find(node);
    if (node != cluster_.context.settings.self && member != nullptr &&
        member->state() == membership::State::kUp && !requests_.empty()) {
      awaited_.push_back(cluster_.peers.id_of(node));
    }
  }
}

void Will::send(PeerId executor) {
  if (cluster_.peers.links().protocol_of(executor) < wire::kChecksSince)
    return cluster_.peers.send(executor,
                               wire::NodePing{cluster_.context.now.time_since_epoch().count()});
  for (wire::Bequest head{tag_, 0, requests_.size()}; head.first < head.total;
       head.first += kBequestPart) {
    const Bytes rest = Bytes(requests_).subspan(head.first);
    cluster_.peers.send(executor, head, rest.first(std::min(rest.size(), kBequestPart)));
  }
}

// A node that has written its own will could not hand this one on.
void Will::on_bequest(PeerId from, const wire::In<wire::Bequest>& part) {
  if (written_at_ != kNever || part.total > kLargestBequest) return;
  Buffer& arrived = arriving_[from];
  if (part.first == 0) arrived.clear();
  if (part.first == arrived.size()) extend(arrived, part.items);
  if (!arrived.empty() && arrived.size() < part.total) return;
  const Buffer whole = std::move(arriving_.extract(from).mapped());
  if (whole.size() != part.total) return;
  duties_.remove_if([](const Duty& duty) { return !duty.pending; });
  for (Bytes rest = whole; const auto message = wire::take_message(rest);) {
    Buffer request;
    wire::append(request, *message);
    if (!Bequeathable::include(*message) ||
        std::ranges::count(duties_, request, &Duty::request) > 0)
      continue;
    duties_.push_back(
        {request, cluster_.catalog.ask_encoded(request, catalog::Patience::kForever, {})});
  }
  cluster_.peers.send(from, wire::BequestTaken{part.tag});
}

void Will::on_taken(PeerId from, const wire::BequestTaken& taken) {
  if (taken.tag == tag_) takers_ += std::erase(awaited_, from);
}

}  // namespace plasmid::jobs
