#include "jobs/mend_call.h"

#include <algorithm>

#include "jobs/jobs.h"

namespace plasmid::jobs {
namespace {

constexpr std::size_t kSpareTakers = 3;
constexpr int kMostMendRetries = 3;
constexpr std::size_t kMostMendRefusals = 64;

}  // namespace

bool MendCall::is_valid(Worker& worker, const wire::In<wire::Mend>& mend) {
  return mend.items.size() <= wire::kMostItems &&
         std::ranges::all_of(mend.items, [&](const wire::Mending& item) {
           const Pin* viewed = worker.views().find(item.offset);
           return viewed != nullptr && item.ref.is_of_job() && (*viewed)->is_whole() &&
                  (*viewed)->matches(item.ref);
         });
}

MendCall::MendCall(Worker& worker, wire::Tag tag, const wire::In<wire::Mend>& mend)
    : Request(worker, tag), cluster_(worker.tools().jobs->cluster()), job_(mend.job) {
  for (const wire::Mending& mending : mend.items) {
    items_.push_back({mending.ref, *worker.views().find(mending.offset)});
    choose_takers(items_.back(), mending.twin);
  }
}

MendCall::~MendCall() {
  if (!order_) return;
  order_->on_done = [] {};
  transfer_.pushes().cancel(*order_);
  transfer_.pushes().abandon(*order_);
}

// A twin's holders have just shown that they answer, and have just been given its room back. The
// object's own need no room, if they still have it.
void MendCall::choose_takers(Item& item, const Ref& twin) {
  const std::size_t copies = std::max<std::size_t>(copies_of(twin.id.owner), 1);
  const Ring& ring = cluster_.roster.ring();
  item.takers = ring.line(twin.home, item.ref.id.number, copies + Ring::kPartners);
  const auto second = std::ranges::find_if(
      item.takers, [&](const Address& taker) { return twin.is_second(taker); });
  if (second != item.takers.end()) std::rotate(item.takers.begin(), second, second + 1);
  const wire::RosterEntry* home = ring.find(twin.home);
  if (twin.id != item.ref.id || (home != nullptr && home->health == wire::Health::kUp) ||
      twin.home == context_.settings.self)
    item.takers.insert(item.takers.begin(), twin.home);
  item.takers.resize(std::min(item.takers.size(), copies + kSpareTakers));
  item.copies = item.lacking = std::min(copies, item.takers.size());
  if (twin.id != item.ref.id) {
    item.spare = twin.has_second() ? 0 : item.lacking - 1;
    return;
  }
  // No put has shown that fewer will do.
  const wire::JobInfo* job = worker_.tools().jobs->ledger().living(job_);
  const bool is_alone =
      job != nullptr && job->has_default_copies != 0 && ring.members().size() <= 1;
  if (item.lacking < (is_alone ? 1 : copies))
    item.outcome = {ErrorCode::kNodeUnreachable, Cause::kTooFewNodes, context_.settings.self};
}

std::vector<wire::Rack> MendCall::racks_of(std::span<const Address> nodes) const {
  std::vector<wire::Rack> racks;
  for (const Address& holder : nodes) {
    const wire::RosterEntry* member = cluster_.roster.ring().find(holder);
    if (member != nullptr && std::ranges::count(racks, member->rack) == 0)
      racks.push_back(member->rack);
  }
  return racks;
}

bool MendCall::answers(const Address& partner) const {
  return partner == context_.settings.self ||
         (partners_.contains(partner) &&
          !transfer_.lateness().is_silent(cluster_.peers.id_of(partner)));
}

// The steward may be dead, so this call counts the racks itself.
void MendCall::seek_further_rack(Item& item) const {
  const Ring& ring = cluster_.roster.ring();
  const std::vector<wire::Rack> used = racks_of(item.holders);
  item.further.reset();
  if (item.lacking > 0 || context_.settings.rack == wire::Rack{} ||
      used.size() >= std::min(item.copies, ring.open_racks()) ||
      item.refusers.size() >= kMostMendRefusals) {
    return;
  }
  ring.walk(item.holders.empty() ? context_.settings.self : item.holders.front(),
            item.ref.id.number, [&](Ring::Place place) {
              const wire::RosterEntry& member = ring.members()[place];
              if (member.health == wire::Health::kUp && member.is_unheard == 0 &&
                  std::ranges::count(used, member.rack) == 0 &&
                  std::ranges::count(item.refusers, member.address) == 0 &&
                  (item.failures == 0 || answers(member.address))) {
                item.further = member.address;
              }
              return item.further.has_value();
            });
}

// The description lets each holder learn that the object has been freed meanwhile, even if the
// catalog has forgotten its whole share by then.
void MendCall::start() {
  Jobs& jobs = *worker_.tools().jobs;
  for (Item& item : items_) {
    const wire::JobInfo* living = jobs.ledger().living(job_);
    if (living == nullptr) return reject({ErrorCode::kJobEnded, "the job has ended"});
    wire::JobInfo job = *living;
    job.has_named_copies = copies_of(item.ref.id.owner) != job.copies ? 1 : 0;
    jobs.describe(wire::route_of(item.ref), job, cluster_.catalog.position());
    jobs.frees().to_check().add(item.ref.id.owner);
  }
  if (const Ring& ring = cluster_.roster.ring(); ring.open_racks() > 1) {
    for (const Ring::Place place : ring.partners_of(context_.settings.self)) {
      const Address& partner = ring.members()[place].address;
      partners_.try_emplace(partner, transfer_.lateness(), cluster_.peers.id_of(partner));
    }
  }
  flush();
}

// A reader's fetch of the object is left to end first, one way or the other.
bool MendCall::has_copy_here(Item& item) {
  const Address& self = context_.settings.self;
  if (cluster_.shares.is_freed(item.ref.id)) {
    item.outcome = {ErrorCode::kObjectFreed, Cause::kNone, self};
  } else if (const Copy* here = store_.find(item.ref.id); here != nullptr && here->is_visible() &&
                                                          here->is_unreadable() &&
                                                          !here->is_in_memory()) {
    item.copy = store_.fetch_anew_into(item.source, store_.pin(here->id));
    transfer_.leases().publish(item.copy, item.ref.owner_node, self);
    cluster_.shares.note_change(item.ref.id);
  } else if (here != nullptr) {
    item.copy = here->is_visible() ? store_.pin(here->id) : Pin();
    if (!item.copy && context_.now >= waits_until_)
      item.outcome = {ErrorCode::kNodeUnreachable, Cause::kNoCopy, self};
  } else if (store_.make_entries(1, HeapBudget::Use::kSaving)) {
    cluster_.shares.learn(item.ref);
    item.copy = store_.adopt(item.ref, item.source);
    item.copy->mark_live_at(context_.now);
    transfer_.leases().publish(item.copy, item.ref.owner_node, self);
  } else {
    item.outcome = {ErrorCode::kStoreFull, Cause::kNoRoom, self};
  }
  return item.copy && !item.outcome;
}

void MendCall::place() {
  if (waits_until_ == kNever) waits_until_ = context_.now + (2 * context_.settings.timeout);
  // A further rack is not worth a wait for room, so it has an order of its own.
  const bool lacks_any = std::ranges::any_of(
      items_, [](const Item& item) { return !item.is_over() && item.lacking > 0; });
  std::vector<PushOrder::Item> pushes;
  for (std::size_t index = 0; index < items_.size(); ++index) {
    Item& item = items_[index];
    if (item.is_over() || (lacks_any && item.lacking == 0) || !has_copy_here(item)) continue;
    Ref from_here = item.ref;
    from_here.home = context_.settings.self;
    from_here.second = {};
    for (const Address& taker :
         lacks_any ? std::span(item.takers).first(item.lacking) : std::span(&*item.further, 1)) {
      pushes.push_back({from_here, cluster_.peers.id_of(taker)});
      ordered_.push_back(index);
      cluster_.shares.describe_to(pushes.back().to, item.ref.id.owner);
    }
  }
  if (pushes.empty()) return;
  waits_until_ = kNever;
  unlink();
  const auto on_done = [this] { worker_.tools().deferred.push_back(*this); };
  order_ = std::make_shared<PushOrder>(
      PushOrder{std::move(pushes), on_done,
                lacks_any ? wire::Keep::kReplica : wire::Keep::kIfItFits, context_.now});
  transfer_.pushes().start(order_);
}

// A copy that turns out to be damaged is dropped, and the next try replaces it.
void MendCall::on_placed(Item& item, const Address& taker, const Failure& failure) {
  const bool is_of_source =
      failure.code == ErrorCode::kObjectLost || failure.code == ErrorCode::kObjectCorrupt;
  if (item.is_over() || (is_of_source && ++item.retries <= kMostMendRetries)) return;
  (failure ? item.refusers : item.holders).push_back(taker);
  if (failure && failure.code != ErrorCode::kStoreFull) ++item.failures;
  if (item.lacking == 0) return seek_further_rack(item);
  std::erase(item.takers, taker);
  if (failure && item.takers.size() >= item.lacking && failure.code != ErrorCode::kObjectFreed)
    return;
  if (!failure || (item.spare > 0 && failure.code != ErrorCode::kObjectFreed)) {
    item.spare -= failure ? 1 : 0;
    --item.lacking;
    seek_further_rack(item);
  } else {
    item.outcome = failure;
  }
}

// One that has found an object lost says so to the next reader, until it hears of a copy.
bool MendCall::must_wait_for_stewards() {
  if (waits_until_ == kNever) waits_until_ = context_.now + context_.length_of(kGiveUpAfter);
  return context_.now < waits_until_ &&
         std::ranges::any_of(
             items_,
             [&](const Item& item) {
               return !item.outcome && worker_.tools().jobs->has_unreported(item.ref.id.owner);
             });
}

void MendCall::flush() {
  if (const std::shared_ptr<PushOrder> done = std::exchange(order_, {})) {
    for (std::size_t i = 0; i < ordered_.size(); ++i) {
      const PushOrder::Item& push = done->items[i];
      on_placed(items_[ordered_[i]], cluster_.peers.address(push.to), push.failure);
    }
    ordered_.clear();
  }
  if (!std::ranges::all_of(items_, &Item::is_over)) place();
  if (order_) return;
  if (!std::ranges::all_of(items_, &Item::is_over) || must_wait_for_stewards())
    return enlist(worker_.tools().throttles, static_cast<Deferred&>(*this));
  unlink();
  std::vector<wire::Outcome> outcomes;
  outcomes.reserve(items_.size());
  for (const Item& item : items_) outcomes.push_back({0, item.outcome});
  reply<wire::Done>(outcomes);
}

Request::Pending MendCall::pending() const {
  return {"put",
          {WaitReason::Kind::kDestination, order_ ? order_->items.back().to : kSelf},
          items_.size()};
}

}  // namespace plasmid::jobs
