#include "client/put/new_objects.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/layout.h"
#include "client/client_state.h"
#include "client/session.h"

namespace plasmid {
namespace {

// Enough batches to keep the links busy. More would only make the owner track a task for each of
// millions of objects.
constexpr std::size_t kMostBatchesAsked = 4;

wire::Route route_to(const Session& session, OwnerId owner) {
  const bool is_share = owner != session.owner();
  return {owner, session.address(), is_share ? RefKind::kOfJob : RefKind::kOfWorker};
}

// The ids are fetched before the seal, so that a caller who gives up on the seal knows which
// objects to free.
void ask_for_numbers(Call& call, std::size_t count, const Saving& saving) {
  call.mark_local();
  // A Job from a cluster of one node says one copy, whatever the job itself has.
  const bool is_up_to_job = saving.asked_for < saving.copies ||
                            (wire::is_made_by_worker(saving.job) && saving.copies == 1);
  call.send(wire::AskShare{0, saving.job, is_up_to_job ? 0 : saving.copies, count,
                           saving.unlisted_until});
}

Result<> take_numbers(Call& call, std::span<Ref> refs, const Address& node, Deadline& deadline) {
  return call.wait_for<wire::ShareNumbers>(deadline).map([&](auto numbers) {
    for (std::uint64_t number = numbers.first; Ref & ref : refs) {
      ref.id = {numbers.share, number++};
      ref.owner_node = node;
      ref.kind = RefKind::kOfJob;
    }
  });
}

}  // namespace

void Session::add_unclaimed(const void* put, std::span<const Ref> refs) {
  if (is_inherited()) return;
  const std::lock_guard lock(mutex_);
  for (const Ref& ref : refs) unclaimed_[put].push_back(ref.id);
}

Result<> Session::take_unclaimed(const void* put) {
  if (is_inherited()) return check_usable();
  const std::lock_guard lock(mutex_);
  unclaimed_.erase(put);
  if (is_closing_) return fail(closed_error());
  return {};
}

std::vector<ObjectId> Session::unclaimed_of(const void* put) const {
  if (is_inherited()) return {};
  const std::lock_guard lock(mutex_);
  const auto found = unclaimed_.find(put);
  return found != unclaimed_.end() ? found->second : std::vector<ObjectId>();
}

std::vector<Frees::Batch> Session::batches_of(std::span<const ObjectId> objects) const {
  std::vector<Frees::Batch> batches;
  for (const ObjectId& id : objects) {
    if (batches.empty() || batches.back().owner.owner != id.owner ||
        batches.back().numbers.size() == wire::kMostItems) {
      batches.push_back({route_to(*this, id.owner), {}, id.owner != owner()});
    }
    batches.back().numbers.push_back(id.number);
  }
  return batches;
}

// The free comes first, so that a close() in between knows of the objects one way or the other.
Unclaimed::~Unclaimed() {
  if (!has_any_) return;
  abandon(session_, session_.unclaimed_of(this));
  std::ignore = session_.take_unclaimed(this);
}

void Unclaimed::add(std::span<const Ref> refs) {
  has_any_ = true;
  session_.add_unclaimed(this, refs);
}

void Unclaimed::claim(std::span<Result<Ref>> results) {
  if (!std::exchange(has_any_, false)) return;
  const auto taken = session_.take_unclaimed(this);
  if (taken) return;
  for (Result<Ref>& result : results) {
    if (result) result = fail(taken.error());
  }
}

NewObjects::~NewObjects() {
  if (step_ == Step::kNew || step_ == Step::kSettled || session_.is_inherited()) return;
  // Cancel first, so that no offer of an object can follow the owner's order to drop it.
  call_.cancel();
  // Numbers that stay unused would keep their share open.
  if (numbering_) numbering_->cancel();
  if (step_ != Step::kSealed && (refs_.empty() || !refs_.front().is_of_job())) return;
  std::vector<ObjectId> ids(refs_.size());
  std::ranges::transform(refs_, ids.begin(), &Ref::id);
  abandon(session_, ids);
}

Saving Saving::of(const PutOptions& options) {
  if (const auto& job = options.job) {
    const bool has_keys = options.key || !options.keys.empty();
    return {job->id, std::max(options.copies, job->copies), job->label, options.copies,
            has_keys ? wire::AskShare::kUntilNamed : 0};
  }
  return {options.detached ? kStandingJob : JobId{}, options.copies, {}, options.copies};
}

Error Saving::describe(const Failure& failure, const ObjectId& object) const {
  if (failure.cause != Cause::kOverQuota || !is_in_job() || job == kStandingJob) {
    return plasmid::describe(failure, object);
  }
  if (job == wire::kDatasetJob) {
    return {failure.code, fmt::format("object {} does not fit on {}: datasets have used up its "
                                      "--quota; free some of them",
                                      object.to_string(), failure.node.to_string())};
  }
  return {failure.code,
          fmt::format("object {} does not fit on {}: job \"{}\" has used up its own quota there, "
                      "or that node's --quota; free some of the job's objects",
                      object.to_string(), failure.node.to_string(), label)};
}

Result<> name_in_job(Session& session, std::span<Ref> refs, const Saving& saving,
                     Deadline& deadline) {
  Call call(session);
  ask_for_numbers(call, refs.size(), saving);
  return take_numbers(call, refs, session.address(), deadline);
}

std::uint64_t NewObjects::count_staged() const {
  return std::ranges::count_if(refs_,
                               [&](const Ref& ref) { return ref.home != session_.address(); });
}

void NewObjects::ask_for_room(std::uint64_t page_size, wire::Tag scatter) {
  std::vector<std::uint64_t> sizes;
  sizes.reserve(refs_.size());
  std::uint64_t staged_bytes = 0;
  for (const Ref& ref : refs_) {
    sizes.push_back(ref.size);
    if (ref.home != session_.address()) staged_bytes += Layout(ref.size).footprint();
  }
  if (saving_.is_in_job()) ask_for_numbers(numbering_.emplace(session_), refs_.size(), saving_);
  call_.send(wire::Allocate{0, page_size, count_staged(), scatter, staged_bytes, saving_.job},
             sizes);
  step_ = Step::kDrafted;
}

Result<std::span<const wire::Outcome>> NewObjects::wait_for_room(Deadline& deadline) {
  if (numbering_) {
    const Result<> named = take_numbers(*numbering_, refs_, session_.address(), deadline);
    if (!named) return fail(named.error());
    numbering_.reset();
  }
  return call_.wait_for<wire::Done>(deadline, refs_.size());
}

void NewObjects::seal(Unclaimed& unclaimed) {
  saving_.is_in_job() ? unclaimed.add(refs_) : session_.issue(refs_);
  // The node answers any other seal at once.
  if (count_staged() > 0 || (saving_.is_in_job() && saving_.copies > 1)) call_.throttle();
  call_.send(wire::Seal{}, refs_);
  step_ = Step::kSealed;
}

void NewObjects::wait_for_any(std::span<NewObjects* const> sealed, Deadline& deadline) {
  std::vector<const Call*> others;
  for (const NewObjects* other : sealed.subspan(1)) others.push_back(&other->call_);
  sealed.front()->call_.wait_unless(others, deadline);
}

std::vector<Result<Ref>> NewObjects::wait_until_saved(Deadline& deadline) {
  const auto outcomes = call_.wait_for<wire::Done>(deadline, refs_.size());
  if (!outcomes) return {refs_.size(), Result<Ref>(fail(outcomes.error()))};
  std::vector<Result<Ref>> results(refs_.begin(), refs_.end());
  std::vector<ObjectId> failed;
  for (std::size_t i = 0; i < refs_.size(); ++i) {
    const Failure& failure = (*outcomes)[i].failure;
    if (!failure) continue;
    results[i] = fail(saving_.describe(failure, refs_[i].id));
    failed.push_back(refs_[i].id);
    lacked_booking_ = lacked_booking_ || failure.cause == Cause::kNotBooked;
    if (failure.cause == Cause::kLate) passed_over_.insert(refs_[i].home);
    if (failure.too_large != 0) too_large_[refs_[i].home] = failure.too_large * kGranule;
  }
  abandon(session_, failed);
  step_ = Step::kSettled;
  return results;
}

Result<> check_copies(const Session& session, std::uint32_t copies) {
  if (copies == 1) return {};
  const std::shared_ptr<const PeerList> members = session.peers();
  const std::vector<std::string>& peers = members->names;
  const std::size_t others = peers.size() - std::ranges::count(peers, session.node());
  const std::size_t most = members->has_joined
                               ? std::min<std::size_t>(others + 1, wire::kMostCopies)
                               : wire::kMostCopies;
  if (copies >= 1 && copies <= most) return {};
  if (copies > 1 && others == 0) {
    return fail(
        ErrorCode::kInvalidArgument,
        fmt::format(
            "{} copies need other nodes, and {} knows none; start more, all with the same --join",
            copies, session.node()));
  }
  return fail(ErrorCode::kInvalidArgument,
              fmt::format("copies must be from 1 to {}, since {} knows {} other nodes", most,
                          session.node(), others));
}

Result<> check_options(const Session& session, const PutOptions& options) {
  if (options.job && options.detached) {
    return fail(ErrorCode::kInvalidArgument,
                "an object is either a job's or detached; make the job detached instead");
  }
  if (options.job && options.job->id == JobId{}) {
    return fail(ErrorCode::kInvalidArgument, "that Job is empty; Client::job makes one");
  }
  return check_copies(session, options.copies);
}

Replicator::~Replicator() {
  if (!session_.is_inherited()) abandon(session_, failed_);
}

Call* Replicator::ask_for_more() {
  while ((saving_.copies > 1 || saving_.is_in_job()) && !unasked_.empty() &&
         asked_.size() < kMostBatchesAsked)
    ask_for_batch();
  if (!asked_.empty()) return &asked_.front().call;
  if (!session_.is_inherited()) abandon(session_, std::exchange(failed_, {}));
  return nullptr;
}

void Replicator::ask_for_batch() {
  std::vector<Result<Ref>*> objects;
  std::vector<std::uint64_t> numbers;
  OwnerId owner{};
  for (; !unasked_.empty() && objects.size() < wire::kMostItems; unasked_ = unasked_.subspan(1)) {
    Result<Ref>& object = unasked_.front();
    if (object && stopped_) undo(object, *stopped_);
    if (!object) continue;
    if (!objects.empty() && object->id.owner != owner) break;
    owner = object->id.owner;
    objects.push_back(&object);
    numbers.push_back(object->id.number);
  }
  const std::uint32_t copies = saving_.is_in_job() ? copies_of(owner) : saving_.copies;
  if (objects.empty() || copies <= 1) return;
  Batch& batch = asked_.emplace_back(session_);
  batch.objects = std::move(objects);
  batch.copies = copies;
  const Duration age = std::min<Duration>(os::now() - deadline_.began(), std::chrono::days(1));
  const auto age_ms = static_cast<std::uint32_t>(age / std::chrono::milliseconds(1));
  batch.call.send(wire::Replicate{route_to(session_, owner), 0, copies, age_ms, saving_.asked_for},
                  numbers);
}

// After a failure that later batches would only wait for again, no more are asked for.
void Replicator::settle_oldest() {
  Batch& batch = asked_.front();
  const auto outcomes = batch.call.wait_for<wire::Done>(deadline_, batch.objects.size());
  if (!outcomes) stopped_ = outcomes.error();
  for (std::size_t i = 0; i < batch.objects.size(); ++i) {
    Result<Ref>& object = *batch.objects[i];
    if (!outcomes) {
      undo(object, fail_for(*object, outcomes.error()).value());
    } else if (const Failure& failure = (*outcomes)[i].failure) {
      Error error = saving_.describe(failure, object->id);
      error.message = fmt::format("cannot make {} copies: {}", batch.copies, error.message);
      if (failure.cause == Cause::kTooFewNodes || failure.cause == Cause::kNoRoom) {
        stopped_ = error;
      }
      const bool is_of_home = failure.node == object->home && failure.node != session_.address();
      if (object->is_of_job() && failure.code == ErrorCode::kNodeUnreachable &&
          (failure.cause == Cause::kNoCopy || (is_of_home && failure.is_silence())) &&
          (lost_homes_.empty() || lost_homes_.back().failure.node != failure.node)) {
        lost_homes_.push_back({failure, error});
      }
      undo(object, error);
    } else if (object->is_of_job() && failure.node != Address{}) {
      object->set_second(failure.node);
    }
  }
  asked_.pop_front();
}

void Replicator::undo(Result<Ref>& object, const Error& error) {
  failed_.push_back(object->id);
  object = fail(error);
}

void make_copies(Session& session, std::span<Result<Ref>> made, const Saving& saving,
                 Deadline& deadline) {
  Replicator replicator(session, made, saving, deadline);
  while (replicator.ask_for_more() != nullptr) replicator.settle_oldest();
}

void abandon_saved(Session& session, std::span<const Result<Ref>> results) {
  std::vector<ObjectId> saved;
  for (const Result<Ref>& result : results) {
    if (result) saved.push_back(result->id);
  }
  abandon(session, saved);
}

void abandon_those_at(Session& session, std::span<Result<Ref>> results, const Failure& failure) {
  std::vector<ObjectId> lost;
  for (Result<Ref>& result : results) {
    if (result && result->home == failure.node)
      result = fail(describe(failure, lost.emplace_back(result->id)));
  }
  abandon(session, lost);
}

void abandon(Session& session, std::span<const ObjectId> objects) {
  if (objects.empty()) return;
  std::vector<Frees::Batch> batches = session.batches_of(objects);
  if (objects.front().owner == session.owner()) {
    // A Free would go to the node and back, and the caller's next put could overtake it.
    for (const Frees::Batch& batch : batches) session.abandon(batch.numbers);
    return;
  }
  Call call(session);
  call.detach();
  call.start_free(std::move(batches));
}

}  // namespace plasmid
