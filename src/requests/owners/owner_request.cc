#include "requests/owners/owner_request.h"

#include <ranges>

#include "ownership/holder/shares.h"
#include "requests/worker.h"

namespace plasmid {
namespace {

// A member that runs but cannot be talked to, and why.
Failure find_misfit(Transfer& transfer) {
  for (const Address& node : transfer.roster().nodes()) {
    const Failure why =
        transfer.detector().blame(ErrorCode::kNodeUnreachable, transfer.peers().id_of(node));
    if (!why.is_silence()) return why;
  }
  return {};
}

}  // namespace

OwnerRequest::OwnerRequest(Worker& worker, wire::Tag tag, const wire::Route& route)
    : Request(worker, tag),
      route_(route),
      owner_node_(transfer_.peers().id_of(route.node)),
      number_(worker.tools().next_owner_request++),
      owner_requests_(worker.tools().owner_requests) {}

// A worker that asks itself cannot time out: it could read the error only after it had resumed. So
// such a request fails only if the owner ends.
void OwnerRequest::start() {
  const bool asks_itself = owner_node_ == kSelf && route_.owner == worker_.id();
  const Time since = asks_itself ? kNever : asked_at_;
  const Failure failure = transfer_.detector().wait(*this, {owner_node_, route_.owner}, since);
  if (failure) return on_party_failed(failure);
  owner_requests_.emplace(number_, this);
  find_or_make(worker_.tools().requests_by_node, owner_node_).push_back(*this);
  ask();
}

void OwnerRequest::forget() {
  if (turn_) turn_->leave();
  owner_requests_.erase(number_);
  ListHook<OwnerRequest>::unlink();
  Detector::Wait::unlink();
}

bool OwnerRequest::has_turn() {
  if (!turn_) {
    turn_ = std::make_unique<QuestionLines::Ticket>(worker_.tools().lines, worker_.id(),
                                                    [this] { ask(); });
  }
  return turn_->has_turn() || turn_->take(route_.owner);
}

void OwnerRequest::finish(const Failure& failure) {
  forget();
  const wire::Outcome outcome{0, failure};
  reply<wire::Done>(std::span(&outcome, 1));
}

void FreeRequest::ask() {
  transfer_.peers().send(owner_node_, wire::Free{{route_.owner}, number_}, objects_);
}

// The owner may not have heard of this node's copies yet, and the caller must not see them again.
void FreeRequest::on_answer(const wire::Freed& /*freed*/) {
  transfer_.drop_freed(route_.owner, objects_);
  finish({});
}

// An owner that has ended took its objects with it, which is all that was asked.
void FreeRequest::on_party_failed(const Failure& failure) {
  if (failure.cause == Cause::kEnded) worker_.tools().owed_frees.add(number_, route_, objects_);
  finish(failure.cause == Cause::kEnded ? Failure{} : failure);
}

std::vector<wire::Whereabouts> without_the_gone(std::span<const wire::Whereabouts> holders,
                                                const membership::View& view) {
  const auto is_gone = [&](const wire::Whereabouts& at) {
    const membership::Member* member = view.find(at.holder);
    return member != nullptr && member->state() == membership::State::kGone;
  };
  std::vector<wire::Whereabouts> left(holders.begin(), holders.end());
  if (std::ranges::none_of(left, is_gone)) return left;
  Set<std::uint16_t> held;
  for (const wire::Whereabouts& at : left) {
    if (!is_gone(at)) held.insert(at.index);
  }
  std::erase_if(left, [&](const auto& at) { return is_gone(at) && held.contains(at.index); });
  return left;
}

void LocateRequest::ask() {
  if (objects_.size() > QuestionLines::kMostInShortLocate && !has_turn()) return;
  transfer_.peers().send(owner_node_, wire::Locate{{route_.owner}, number_}, objects_);
}

void LocateRequest::on_answer(const wire::In<wire::Located>& located) {
  forget();
  wire::append(outbox(), wire::Holders{tag_, located.answered},
               without_the_gone(located.items, transfer_.roster().view()));
  mark_answered();
}

void ReplicateRequest::start() {
  worker_.tools().ticking.push_back(*this);
  OwnerRequest::start();
}

void ReplicateRequest::tick() {
  const Time began = asked_at_ - std::chrono::milliseconds(request_.age_ms);
  if (context_.tick_at(began) + Detector::kVerdictAfter > context_.ticks) return;
  if (const Failure failure = lack_of_members()) on_party_failed(failure);
}

Failure ReplicateRequest::lack_of_members() const {
  const Roster& roster = transfer_.roster();
  if (may_do_with_fewer()) return {};
  if (roster.own_link().has_heard_no_member_for(Detector::kPatience))
    return {ErrorCode::kNodeUnreachable, Cause::kCutOff, context_.settings.self};
  std::size_t left = roster.nodes().size() - (context_.draining ? 1 : 0);
  Failure failure;
  for (const Address& node : roster.nodes().last(roster.closed())) {
    const PeerId member = transfer_.peers().id_of(node);
    if (!transfer_.detector().is_down(member) || roster.membership().says_it_is_slow(node))
      continue;
    --left;
    failure = transfer_.detector().blame(ErrorCode::kNodeUnreachable, member);
  }
  return left < request_.copies ? failure : Failure{};
}

bool ReplicateRequest::may_do_with_fewer() const {
  const Share* share = transfer_.roster().shares().find(route_.owner);
  if (share == nullptr || request_.enough != 1) return false;
  return (share->job.has_default_copies != 0 || wire::has_images(share->id)) &&
         transfer_.roster().has_no_second_member(draining_);
}

void ReplicateRequest::ask() {
  wire::Replicate request{{route_.owner}, number_, request_.copies, request_.age_ms};
  if (may_do_with_fewer()) request.enough = request_.enough;
  transfer_.peers().send(owner_node_, request, objects_);
}

// The last other member may have begun to leave during the put.
void ReplicateRequest::on_answer(const wire::In<wire::Replicated>& replicated) {
  const auto lacks_copies = [](const Failure& why) { return why && !why.is_of_catalog(); };
  const auto refusal = std::ranges::find(replicated.items, Cause::kDraining, &Failure::cause);
  if (refusal != replicated.items.end()) draining_ = refusal->node;
  if (std::ranges::any_of(replicated.items, lacks_copies) && may_do_with_fewer() &&
      !std::exchange(has_asked_again_, true)) {
    return ask();
  }
  answer(replicated.items);
}

void ReplicateRequest::answer(std::span<const Failure> failures) {
  forget();
  Ticking::unlink();
  std::vector<wire::Outcome> outcomes;
  outcomes.reserve(failures.size());
  const Share* share = transfer_.roster().shares().find(route_.owner);
  const bool has_ended = route_.kind == RefKind::kOfJob && (share == nullptr || share->has_ended);
  const bool is_refused = std::ranges::count(failures, Cause::kDraining, &Failure::cause) > 0;
  const Failure lack = is_refused ? lack_of_members() : Failure{};
  const Failure ended{ErrorCode::kJobEnded, Cause::kNone, route_.node};
  for (const Failure& failure : failures | std::views::take(objects_.size())) {
    const ObjectId id{route_.owner, objects_[outcomes.size()]};
    // A put that a draining node has passed on has yet to ask for its copies, as any other does.
    if (!failure)
      sources_.empty() ? void(worker_.open_puts().end(id)) : worker_.open_puts().on_stored(id);
    outcomes.push_back({0, has_ended ? ended : failure});
    if (failure.cause == Cause::kDraining && lack && !has_ended) outcomes.back().failure = lack;
    // A draining node that has not joined knows of no other to pass the put on to.
    if (failure.cause == Cause::kDraining && !transfer_.roster().membership().has_joined())
      outcomes.back().failure.cause = Cause::kNotJoined;
    if (failure.cause != Cause::kTooFewNodes || !wire::has_images(route_.owner) || !share) continue;
    if (const Failure misfit = find_misfit(transfer_)) outcomes.back().failure = misfit;
  }
  reply<wire::Done>(outcomes);
}

void CensusRequest::ask() {
  if (!has_turn()) return;
  transfer_.peers().send(owner_node_, wire::AskCensus{{route_.owner}, number_});
}

void CensusRequest::on_answer(const wire::In<wire::Census>& census) {
  forget();
  wire::append(outbox(), wire::Census{route_, tag_, census.objects, census.bytes}, census.items);
  mark_answered();
}

Request::Pending OwnerRequest::pending() const {
  return {"request", {WaitReason::Kind::kOwner, owner_node_}};
}

}  // namespace plasmid
