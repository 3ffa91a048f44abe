#include "jobs/calls.h"

#include <algorithm>
#include <ranges>

#include "jobs/jobs.h"
#include "requests/owners/owner_request.h"
#include "requests/store_full.h"

namespace plasmid::jobs {

Call::Call(Worker& worker, wire::Tag tag)
    : Request(worker, tag),
      jobs_(*worker.tools().jobs),
      cluster_(jobs_.cluster()),
      number_(cluster_.next_tag()),
      turn_(worker.tools().lines, worker.id(), [this] { on_turn(); }),
      catalogs_turn_(worker.tools().lines, worker.id(), [this] { put_question(); }) {
  jobs_.calls().emplace(number_, this);
}

Call::~Call() { jobs_.calls().erase(number_); }

void Call::on_answered() {
  jobs_.calls().erase(number_);
  stop_asking_catalog();
  turn_.leave();
}

void Call::stop_asking_catalog() {
  asked_ = {};
  question_ = {};
  questioned_at_ = kNever;
  catalogs_turn_.leave();
}

void Call::put_question() {
  if (!catalogs_turn_.take(QuestionLines::kCatalog)) return;
  if (questioned_at_ == context_.now) questioned_at_ = kNever;  // The Uplink times it.
  const auto on_reply = [this](const catalog::Reply& reply) {
    if (!reply.failure.is_of_catalog()) catalogs_turn_.on_answered();
    stop_asking_catalog();
    std::exchange(on_long_reply_, {})(reply);
  };
  asked_ = cluster_.catalog.ask_encoded(std::exchange(question_, {}), catalog::Patience::kTimeout,
                                        on_reply);
}

Request::Pending Call::pending() const {
  return {"request",
          {WaitReason::Kind::kOwner, awaited_.empty() ? kSelf : awaited_.rbegin()->first}};
}

void Call::canvass(std::span<const PeerId> nodes) {
  for (const PeerId node : nodes) {
    if (awaited_.emplace(node, context_.now).second) ask(node);
  }
}

void Call::on_answer(PeerId from, const wire::Recorded& /*recorded*/) { excuse(from); }

void Call::excuse(PeerId node) {
  if (awaited_.erase(node) > 0) review();
}

void Call::tick() {
  ++age_;
  if (questioned_at_ != kNever && cluster_.catalog.gives_up_at(questioned_at_) <= context_.now)
    return fail(not_sent(cluster_.catalog.failure()));
  std::erase_if(awaited_, [this](const auto& entry) { return cluster_.is_absent(entry.first); });
  // The other end may have given up on its answer in a cut, and only a new message shows that.
  const Time overdue = context_.now - context_.length_of(kConnectWithin);
  for (auto& [node, asked_at] : awaited_) {
    if (asked_at > overdue && !cluster_.must_repeat(node, asked_at)) continue;
    asked_at = context_.now;
    ask(node);
  }
  review();
  if (jobs_.calls().contains(number_)) on_tick();
}

void Call::finish(const Failure& failure) {
  reply<wire::Done>(std::array{wire::Outcome{0, failure}});
}

void Call::finish() { reply<wire::Done>({}); }

void Call::fail(const Error& error) { reject(error); }

void Call::fail_as_ended() {
  fail({ErrorCode::kJobEnded, "the job has ended, or is another cluster's"});
}

std::optional<Error> MakeCall::objection() const {
  const bool is_own = job_.creator == OwnerId{} ||
                      (job_.creator == worker_.id() && job_.creator_node == context_.settings.self);
  if (is_own && !jobs_.ledger().has_ended(job_.id) && jobs_.ledger().living(job_.id) == nullptr)
    return std::nullopt;
  return Error{ErrorCode::kInvalidArgument, "a job needs a new id, and no other creator"};
}

void MakeCall::start() {
  asked_ = jobs_.ledger().make(job_, [this](const catalog::Reply& answer) {
    const auto made = answer.as<wire::JobStates>();
    if (!made || made->items.empty()) return fail(answer.error);
    reply<wire::Done>(std::array{wire::Outcome{static_cast<std::uint64_t>(made->items[0].job.id)}});
  });
}

std::optional<Error> EndCall::objection() const {
  if (wire::is_made_by_worker(job_)) return std::nullopt;
  return Error{ErrorCode::kInvalidArgument,
               "the job of detached objects never ends; free its refs instead"};
}

EndCall::~EndCall() {
  if (is_unrecorded_) jobs_.ledger().end_later(job_);
}

void EndCall::start() {
  is_unrecorded_ = true;
  asked_ = cluster_.catalog.ask(wire::RecordEnds{}, std::span(&job_, 1),
                                catalog::Patience::kTimeout, [this](const catalog::Reply& reply) {
                                  is_unrecorded_ = reply.failure.is_of_catalog();
                                  if (reply.failure) return fail(reply.error);
                                  jobs_.on_job_ended(job_);
                                  canvass(jobs_.ledger().watchers_in(reply));
                                  review();
                                });
}

void EndCall::ask(PeerId node) { cluster_.peers.send(node, wire::Ended{number_, job_}); }

void EndCall::review() {
  if (!is_unrecorded_ && is_over()) finish();
}

void NumbersCall::start() {
  if (jobs_.ledger().living(ask_.job) != nullptr || jobs_.ledger().has_ended(ask_.job))
    return review();
  asked_ = jobs_.ledger().look_up(ask_.job, [this](const catalog::Reply& reply) {
    reply.failure ? fail(reply.error) : review();
  });
}

// The records stay on this node even if the objects are scattered to others.
void NumbersCall::review() {
  waiter_.unlink();
  const wire::JobInfo* job = jobs_.ledger().living(ask_.job);
  if (asked_) return;
  if (job == nullptr) return fail_as_ended();
  if (jobs_.will().is_closed()) return fail(worker_.refusal_at_stop());
  if (!cluster_.tools.heap.take(ask_.count * sizeof(Record), HeapBudget::Use::kSaving)) {
    ++context_.errors.refusals_for_room;
    return fail(no_heap(cluster_.tools));
  }
  static constexpr wire::JobInfo kDefaultDatasets{
      .id = wire::kDatasetJob, .copies = 2, .has_default_copies = 1};
  if (job->id == wire::kDatasetJob && ask_.copies == 0) job = &kDefaultDatasets;
  const auto copies = static_cast<std::uint8_t>(ask_.copies == 0 ? job->copies : ask_.copies);
  wire::JobInfo of_share = *job;
  of_share.has_named_copies = ask_.copies == 0 ? 0 : 1;
  const std::optional<ObjectId> first = jobs_.reserve(of_share, copies, ask_.count, waiter_);
  if (!first && cluster_.catalog.gives_up_at(asked_at_) > context_.now) return;
  waiter_.unlink();
  if (!first) return fail(not_sent(cluster_.catalog.failure()));
  worker_.open_puts().reserve(tag_, *first, ask_.count);
  worker_.open_puts().unlisted().forget_the_freed([this](const ObjectId& id) {
    return cluster_.shares.find(id.owner) == nullptr || cluster_.shares.is_freed(id);
  });
  worker_.open_puts().unlisted().add(ask_.unlisted_until, *first, ask_.count);
  wire::append(outbox(), wire::ShareNumbers{tag_, first->owner, first->number, copies});
  mark_answered();
}

void FreeCall::start() {
  if (cluster_.shares.learn(share_).has_ended || numbers_.empty()) return finish({});
  jobs_.frees().to_record().add(share_.owner, runs());
  jobs_.frees().to_record().await(*this);
}

void FreeCall::on_answered() {
  Call::on_answered();
  Waiter::unlink();
}

void FreeCall::on_batch_done(const Failure& refusal) {
  if (stage_ == Stage::kAnnouncing) return finish({});
  if (refusal) return finish(refusal);
  // With a fixed roster, no catalog has admitted the members.
  if (jobs_.frees().to_record().was_foreign(share_.owner) && !context_.settings.has_fixed_roster)
    return finish({ErrorCode::kInvalidArgument, Cause::kForeignObject, context_.settings.self});
  stage_ = Stage::kTelling;
  Share& share = cluster_.shares.learn(share_);
  if (jobs_.ledger().has_ended(share.job.id)) return finish({});
  const PeerId steward = cluster_.shares.steward_of(share.id);
  jobs_.on_freed(share, runs());
  canvass(std::array{steward});
  cluster_.is_suspect(steward) ? announce() : review();
}

void FreeCall::ask(PeerId steward) {
  cluster_.peers.send(steward, wire::Free{cluster_.shares.learn(share_).route(), number_},
                      numbers_);
}

void FreeCall::announce() {
  if (std::exchange(stage_, Stage::kAnnouncing) == Stage::kAnnouncing) return;
  jobs_.frees().to_announce().add(share_.owner, runs());
  jobs_.frees().to_announce().await(*this);
}

// This node may reach a holder that neither the steward nor the catalog does. One that is absent
// asks when it is back. By the time that an answer is late, the steward may have acted on the
// catalog's notice, and then names no holder.
void FreeCall::on_answer(PeerId /*from*/, const wire::In<wire::Freed>& freed) {
  if (stage_ == Stage::kRecording) return;
  bool are_all_told = freed.route.owner == share_.owner && !is_late();
  for (const Address& silent : freed.items) {
    if (cluster_.roster.is_absent(silent)) continue;
    are_all_told = false;
    cluster_.peers.send(cluster_.peers.id_of(silent), wire::TellFrees{share_}, runs());
  }
  are_all_told ? finish({}) : announce();
}

void FreeCall::on_refused(PeerId peer) {
  if (awaited_.contains(peer)) announce();
}

// Once it is recorded, the free has succeeded, whoever else is silent.
void FreeCall::review() {
  if (stage_ == Stage::kRecording) {
    const bool is_away = cluster_.catalog.gives_up_at(asked_at_) <= context_.now;
    if (is_away || age_ >= Detector::kVerdictAfter) finish(cluster_.catalog.failure());
    return;
  }
  if (is_late() || awaited_.empty()) announce();
  if (age_ >= kGiveUpAfter) finish({});
}

void LocateCall::ask(PeerId node) {
  cluster_.peers.send(node, wire::Locate{share_, number_}, numbers_);
}

void LocateCall::on_tick() {
  const Share& share = cluster_.shares.learn(share_);
  if (!has_heard_steward_ && turn_.has_excuse_since(context_.now - context_.length_of(1))) age_ = 0;
  const auto is_freed = [&](std::uint64_t number) { return share.is_freed(number); };
  if (std::ranges::all_of(numbers_, is_freed) || age_ >= kGiveUpAfter)
    return answer(numbers_.size(), {}, false);
  ask_steward();
  if (age_ >= kAskAfter && age_ % kBriefly == 0) ask_members();
}

void LocateCall::ask_steward() {
  if (numbers_.size() > QuestionLines::kMostInShortLocate && !turn_.take(share_.owner)) return;
  ask(cluster_.shares.steward_of(cluster_.shares.learn(share_).id));
}

// All the calls that wait for a silent steward come to this together, and the members' answers are
// long too. So they wait until it is more than a pause.
void LocateCall::ask_members() {
  if (turn_.is_waiting() && !has_heard_steward_ && age_ < kGiveUpAfter - kAskAfter) return;
  const std::uint64_t bytes =
      cluster_.roster.everyone().size() * numbers_.size() * sizeof(ObjectId);
  if (turn_.is_waiting() && !cluster_.tools.heap.take(bytes, HeapBudget::Use::kOptional)) return;
  has_asked_members_ = true;
  std::vector<ObjectId> objects;
  objects.reserve(numbers_.size());
  for (const std::uint64_t number : numbers_) objects.push_back({share_.owner, number});
  for (const PeerId node : cluster_.present()) {
    const bool is_heard = claims_.contains(cluster_.peers.address(node));
    cluster_.peers.send(node, wire::Seek{number_, is_heard ? 0 : number_}, objects);
  }
}

void LocateCall::on_answer(PeerId from, const wire::In<wire::Located>& located) {
  if (located.route.owner != OwnerId{}) {
    has_heard_steward_ = true;
    if (numbers_.size() > QuestionLines::kMostInShortLocate) turn_.on_answered();
    return answer(located.answered, located.items, true);
  }
  std::vector<std::uint16_t>& indexes = claims_[cluster_.peers.address(from)];
  indexes.resize(located.items.size());
  std::ranges::transform(located.items, indexes.begin(), &wire::Whereabouts::index);
}

// The steward has the last word, since a copy may have moved while the members were asked.
void LocateCall::on_answer(PeerId from, const wire::Recorded& /*recorded*/) {
  claims_.try_emplace(cluster_.peers.address(from));
  const bool may_be_all = age_ < kAskAfter && claims_.size() >= cluster_.roster.everyone().size();
  if (may_be_all) ask_steward();
}

std::vector<wire::Whereabouts> LocateCall::with_claims(std::span<const wire::Whereabouts> found,
                                                       std::size_t answered) const {
  std::vector<wire::Whereabouts> items = without_the_gone(found, cluster_.roster.view());
  std::vector<bool> is_left_out(answered, true);
  for (const wire::Whereabouts& item : found) {
    if (item.index < answered) is_left_out[item.index] = false;
  }
  for (std::size_t index = 0; index < answered; ++index) {
    if (is_left_out[index] && cluster_.shares.is_freed({share_.owner, numbers_[index]}))
      items.push_back({static_cast<std::uint16_t>(index)});
  }
  for (const auto& [holder, indexes] : claims_) {
    for (const std::uint16_t index : indexes) {
      if (index < answered && is_left_out[index]) items.push_back({index, holder});
    }
  }
  return items;
}

std::optional<Address> LocateCall::find_unheard() const {
  for (const auto& [address, member] : cluster_.roster.view().members()) {
    if (!member.is_absent() && !claims_.contains(address)) return address;
  }
  return std::nullopt;
}

// A member without which an object that seems to lack copies may have them after all. One that is
// not down yet comes first.
std::optional<Address> LocateCall::find_missing(bool has_any, bool has_steward_spoken) const {
  std::vector<std::pair<bool, Address>> silent;
  for (const auto& [address, member] : cluster_.roster.view().members()) {
    if (member.is_absent() ? member.state() == membership::State::kDown : member.is_suspect())
      silent.emplace_back(member.is_absent(), address);
  }
  const bool is_trusted = has_steward_spoken && cluster_.is_caught_up();
  if (is_trusted && has_any) return std::nullopt;
  if (is_trusted && silent.empty()) return find_unheard();
  const PeerId steward = cluster_.shares.steward_of(share_.owner);
  if (silent.empty() || (!is_trusted && steward != kSelf)) return cluster_.peers.address(steward);
  return std::ranges::min(silent).second;
}

void LocateCall::answer(std::uint64_t answered, std::span<const wire::Whereabouts> found,
                        bool is_from_steward) {
  std::vector<int> lacking(std::min<std::size_t>(answered, numbers_.size()),
                           copies_of(share_.owner));
  std::vector<wire::Whereabouts> items = with_claims(found, lacking.size());
  for (const wire::Whereabouts& item : items) {
    if (item.index < lacking.size()) lacking[item.index] -= item.is_freed() ? UINT8_MAX : 1;
  }
  wire::Holders holders{tag_, answered};
  // A sound heir is not to blame if it has had no time to answer since the writer fell silent.
  const auto to_blame = [&](const Address& node) {
    const Detector& detector = cluster_.tools.transfer.detector();
    const bool is_sound = detector.overdue(cluster_.peers.id_of(node)) <= kBriefly;
    const membership::Member* writer = cluster_.roster.view().find(share_.node);
    const bool is_writer_down =
        writer != nullptr &&
        (writer->is_absent() ? writer->state() == membership::State::kDown : writer->is_suspect());
    return is_sound && is_writer_down && !cluster_.roster.is_absent(node) ? share_.node : node;
  };
  const auto give_up_on = [&](const Address& node) {
    holders.for_the_rest = {ErrorCode::kNodeUnreachable, Cause::kUnlisted, to_blame(node)};
  };
  std::map<bool, std::optional<Address>> missing_by_any;
  for (std::size_t index = 0; index < lacking.size(); ++index) {
    if (lacking[index] <= 0) continue;
    const bool has_any = lacking[index] < copies_of(share_.owner);
    if (!missing_by_any.contains(has_any))
      missing_by_any[has_any] = find_missing(has_any, is_from_steward);
    const std::optional<Address>& missing = missing_by_any[has_any];
    if (!missing) continue;
    // A member that is down gets only the time to show that a cut has just healed.
    const bool is_down = cluster_.roster.is_absent(*missing);
    if (is_down && age_ < kAskAfter && !had_gap_) return;
    if (!is_down && age_ + 1 < kGiveUpAfter) return has_asked_members_ ? void() : ask_members();
    if (!is_down) give_up_on(*missing);
    items.push_back(
        {static_cast<std::uint16_t>(index | wire::Whereabouts::kMissing), to_blame(*missing)});
  }
  if (age_ >= kGiveUpAfter)
    give_up_on(cluster_.peers.address(cluster_.shares.steward_of(share_.owner)));
  wire::append(outbox(), holders, items);
  mark_answered();
}

}  // namespace plasmid::jobs
