// Saves the buffers of one put or scatter, at once or in steps.
#include <algorithm>
#include <array>
#include <list>
#include <ranges>

#include "base/bytes.h"
#include "base/layout.h"
#include "client/client_state.h"
#include "client/keys.h"
#include "client/put/home_share.h"
#include "client/put/homes.h"
#include "client/put/new_objects.h"
#include "client/put/object_writer.h"
#include "client/put/scatter_order.h"
#include "client/put/sources.h"

namespace plasmid {
namespace {

constexpr std::size_t kMostInBatch = 4096;
constexpr std::uint64_t kLargestReserve = 256 * kMiB;
// Homes that take turns share this much, which keeps a link busy. It grows from one batch for each:
// a node that many workers stage for at full speed has no time left to send.
constexpr std::uint64_t kMostStagedAhead = 16 * kMiB;
// A scatter whose destination has stalled must leave other scatters most of wire::kMostBacklog.
constexpr std::size_t kMostUnsaved = 64 * kMostInBatch;
// A booked attempt fails only if a node or the worker stalls, a connection breaks or a home
// restarts.
constexpr int kMostAttempts = 16;

// Saves one call's buffers a batch at a time. Buffers for other nodes are staged in this node's
// store and take no more than `reserve_` of it, so a scatter can be larger than the store.
// While others wait, one home may stage only as much as is left, so a stalled one delays no other.
class BatchWriter {
 public:
  BatchWriter(Session& session, Sources sources, std::span<const Address> homes,
              const PutOptions& options)
      : session_(session),
        sources_(sources),
        homes_(homes),
        watch_(session),
        saving_(Saving::of(options)),
        deadline_(options.wait),
        capacity_(session.capacity()),
        reserve_(std::min(capacity_ / 4, kLargestReserve)),
        backlog_(homes),
        results_(homes.size()) {
    if (auto possible = check_options(session_, options); !possible) stopped_ = possible.error();
    send_scatter();
  }

  std::vector<Result<Ref>> run() { return advance(nullptr).value_or(std::vector<Result<Ref>>()); }

  // With `patience`, it gives nothing if a wait outlasts that, and can then be called again.
  std::optional<std::vector<Result<Ref>>> advance(const Wait* patience) {
    patience_ = patience;
    do {
      if (!save_all() || !end_scatter()) return std::nullopt;
    } while (start_again_with_booking());
    unclaimed_.claim(results_);
    return std::move(results_);
  }

 private:
  struct Batch {
    // The writer's state when this batch was made, to rewind to if the batch must be made again.
    std::uint64_t kept_before = 0;
    std::size_t known_failures = 0;
    std::vector<std::size_t> places;  // In the backlog.

    std::vector<std::size_t> indexes;
    std::uint64_t bytes = 0;
    std::unique_ptr<NewObjects> objects;
    bool has_asked = false;
  };

  // False to pause.
  bool save_all() {
    do {
      if (!save_backlog()) return false;
    } while (take_detours());
    return must_start_again_ || make_further_copies();
  }

  bool take_detours() {
    if (stopped_ || replicator_) return false;
    const auto moved = homes_.move_passed_over(results_, sources_, session_.address(), os::now());
    if (!moved.empty()) backlog_ = ScatterOrder(homes_.all(), moved);
    return !moved.empty();
  }

  // False to pause.
  bool save_backlog() {
    while (ahead_ || !backlog_.empty()) {
      if (!prepare_without_blocking()) return false;
      while (!ahead_ && !turn_to_a_ready_home()) settle_any();
      Batch batch = ahead_ ? *std::exchange(ahead_, std::nullopt) : next_batch();
      if (batch.indexes.empty() || save(batch)) continue;
      if (ahead_) put_back(*std::exchange(ahead_, std::nullopt));
      put_back(batch);
    }
    while (!sealed_.empty()) {
      if (must_pause_for(sealed_.front().objects->call())) return false;
      settle(sealed_.begin());
    }
    return true;
  }

  // False to pause.
  bool make_further_copies() {
    if (!replicator_) replicator_.emplace(session_, results_, saving_, deadline_);
    while (Call* oldest = replicator_->ask_for_more()) {
      const std::array calls{oldest, &watch_};
      if (!watch_.is_settled()) {
        if (may_pause() && !Call::wait_or_listen(calls, *patience_, deadline_)) return false;
        oldest->wait_unless(calls, deadline_);
      }
      must_start_again_ =
          attempts_ < kMostAttempts && watch_.is_settled() && watch_.wait(deadline_);
      if (must_start_again_) break;
      if (must_pause_for(*oldest)) return false;
      replicator_->settle_oldest();
      must_start_again_ = attempts_ < kMostAttempts && homes_.note_losses(*replicator_, os::now());
      if (must_start_again_) break;
    }
    return true;
  }

  // Has the node list the objects. With one copy, nothing else would notice that a home has failed
  // since it took its own. False to pause.
  bool end_scatter() {
    if (!must_end_scatter_ || must_start_again_) return true;
    const auto saved =
        std::ranges::find_if(results_, [](const auto& it) { return it.has_value(); });
    if (saved == results_.end()) return true;
    const bool has_one_copy = copies_of((*saved)->id.owner) <= 1;
    if (!has_one_copy && saving_.unlisted_until != watch_.tag()) return true;
    if (!ending_) ending_.emplace(session_).send(wire::EndScatter{0, watch_.tag(), has_one_copy});
    if (must_pause_for(*ending_)) return false;
    const auto lost = ending_->wait_for<wire::Done>(deadline_, std::nullopt);
    for (const auto& [none, failure] : lost.value_or(std::span<const wire::Outcome>())) {
      must_start_again_ = attempts_ < kMostAttempts && !stopped_;
      if (failure.is_silence()) homes_.give_up_on(failure.node, not_sent(failure), true, os::now());
      abandon_those_at(session_, results_, failure);
    }
    ending_.reset();
    return true;
  }

  // The call must not wait for room while it holds any, so it gives all of it back.
  bool start_again_with_booking() {
    if (!std::exchange(must_start_again_, false)) return false;
    replicator_.reset();
    abandon_saved(session_, results_);
    backlog_ = ScatterOrder(homes_.all());
    kept_here_ = 0;
    homes_.begin_again();
    stopped_.reset();
    send_scatter();
    return true;
  }

  // A node has refused objects for want of a booking. Gives the error to report for them.
  Error on_not_booked(const Error& error) {
    if (watch_.is_settled()) {
      const auto refusal = watch_.wait(deadline_);
      return refusal ? error : refusal.error();
    }
    if (attempts_ < kMostAttempts && !stopped_) {
      must_start_again_ = true;
      stopped_ = error;
    }
    return error;
  }

  // Has the node book the call's room. It also watches all destinations from the start, so that
  // several failed ones cost one timeout together, even while the store has no room.
  void send_scatter() {
    using enum wire::Scatter::Booking;
    wire::Scatter scatter{.tag = 0,
                          .booking = attempts_++ == 0 ? kIfLarge : kAlways,
                          .copies = saving_.copies,
                          .connected_at_ns = session_.connected_at_ns(),
                          .began_at_ns = began_at_ns_,
                          .job = saving_.job};
    std::vector<wire::HomeShare> shares;
    backlog_.for_each_run([&](const Address& home, std::span<const std::size_t> indexes) {
      if (!homes_.has_failed(home))
        shares.push_back(
            share_of(session_, home, sources_, indexes, batch_sizes_.largest(), scatter));
    });
    if (stopped_ || shares.empty()) return;
    const bool is_local = shares.size() == 1 && shares[0].home == session_.address();
    const bool is_one_batch = homes_.size() == 1 || (homes_.size() <= kMostInBatch &&
                                                     shares[0].bytes <= batch_sizes_.next());
    // Even a job's single puts take part, so that jobs which fill a store with them are found out.
    const bool is_of_job = saving_.is_in_job() && saving_.job != kStandingJob;
    // An earlier attempt's request would go on refusing batches for want of a booking.
    if (!is_local || !is_one_batch || saving_.copies > 1 || is_of_job || attempts_ > 1)
      watch_.send(scatter, shares);
    must_end_scatter_ = must_end_scatter_ ||
                        (saving_.is_in_job() && homes_.size() > 1 && !(is_local && is_one_batch) &&
                         session_.protocol() >= wire::kChecksSince);
    if (must_end_scatter_ && saving_.unlisted_until == 0) saving_.unlisted_until = watch_.tag();
  }

  // A call that is interrupted, or whose node is silent, goes on to its waits, which fail at once.
  bool may_pause() {
    return patience_ != nullptr && !deadline_.check() && !session_.is_given_up_by(deadline_);
  }

  bool must_pause_for(Call& call) {
    return may_pause() && !Call::wait_or_listen(std::array{&call}, *patience_, deadline_);
  }

  // Does the waiting that the next batch would do before it is written. False to pause.
  bool prepare_without_blocking() {
    while (may_pause()) {
      settle_the_finished();
      if (!ahead_ && turn_to_a_ready_home()) ahead_ = next_batch();
      if (ahead_ && ahead_->indexes.empty()) return true;
      if (ahead_ && (sealed_.empty() || !must_wait(*ahead_))) {
        if (stopped_ || homes_.failures() > ahead_->known_failures) return true;
        ask_for_room(*ahead_);
        return !must_pause_for(ahead_->objects->call());
      }
      std::vector<Call*> calls;
      calls.reserve(sealed_.size());
      for (const Batch& batch : sealed_) calls.push_back(&batch.objects->call());
      if (!Call::wait_or_listen(calls, *patience_, deadline_)) return false;
    }
    return true;
  }

  Batch next_batch() {
    Batch batch{kept_here_, homes_.failures()};
    std::vector<Ref> refs;
    refs.reserve(likely_batch_size_);
    batch.indexes.reserve(likely_batch_size_);
    for (; !backlog_.empty() && refs.size() < kMostInBatch; backlog_.pop_front()) {
      const std::size_t index = backlog_.front();
      const std::uint64_t bytes = sources_.footprint(index);
      if (!refs.empty() && batch.bytes + bytes > batch_sizes_.next()) break;
      if (auto worth_trying = check_hopeless(homes_[index], bytes); !worth_trying) {
        results_[index] = fail(worth_trying.error());
        continue;
      }
      refs.push_back({.size = sources_.size(index), .home = homes_[index]});
      batch.indexes.push_back(index);
      batch.places.push_back(backlog_.place());
      batch.bytes += bytes;
    }
    likely_batch_size_ = refs.size() * 9 / 8;
    // Until the node has sent some, more would only keep it from sending, if many calls began at
    // once.
    if (settled_bytes_ > 0 || backlog_.runs() <= 1) batch_sizes_.grow();
    batch.objects = std::make_unique<NewObjects>(session_, std::move(refs), saving_);
    return batch;
  }

  bool turn_to_a_ready_home() {
    if (backlog_.runs() <= 1) return true;
    const std::uint64_t ahead = std::min(settled_bytes_ / 2, kMostStagedAhead) / backlog_.runs();
    const std::uint64_t left = std::min(reserve_ - std::min(sealed_bytes_, reserve_),
                                        std::max(ahead, BatchSizes::kFirst / 2));
    return backlog_.turn_to([&](const Address& home) { return staged_[home] <= left; });
  }

  void put_back(const Batch& batch) {
    for (const std::size_t place : batch.places | std::views::reverse) backlog_.put_back(place);
    kept_here_ = batch.kept_before;
  }

  // Fails an object at once if an earlier batch has already waited for the same failure.
  Result<> check_hopeless(const Address& home, std::uint64_t bytes) {
    if (stopped_) return fail(*stopped_);
    if (auto known = homes_.objection(home, bytes)) return fail(*std::move(known));
    const std::uint64_t needed = bytes + kept_here_ - std::min(kept_here_, session_.spill_bytes());
    if (needed > capacity_) return fail(never_fits(needed, session_.node(), capacity_));
    if (home == session_.address()) kept_here_ += bytes;
    return {};
  }

  // False if a home was given up on meanwhile: the batch must then be made again without it.
  bool save(Batch& batch) {
    while (!sealed_.empty() && must_wait(batch)) settle_any();
    if (homes_.failures() > batch.known_failures) return false;
    if (auto written = write(batch); !written) {
      stopped_ = written.error();
      for (const std::size_t index : batch.indexes) results_[index] = fail(*stopped_);
      return true;
    }
    settle_the_finished();
    if (homes_.failures() > batch.known_failures) return false;
    batch.objects->seal(unclaimed_);
    sealed_bytes_ += batch.bytes;
    for (const std::size_t index : batch.indexes)
      staged_[homes_[index]] += sources_.footprint(index);
    sealed_objects_ += batch.indexes.size();
    sealed_.push_back(std::move(batch));
    return true;
  }

  bool must_wait(const Batch& next) const {
    return sealed_bytes_ + next.bytes > reserve_ || sealed_objects_ >= kMostUnsaved ||
           sealed_.back().objects->is_held_back();
  }

  Result<> write(Batch& batch) {
    if (stopped_) return fail(*stopped_);
    if (const auto ended = sealed_.empty() ? std::nullopt : deadline_.check()) {
      return fail(gave_up(*ended, session_.node()));
    }
    ask_for_room(batch);
    const auto offsets = batch.objects->wait_for_room(deadline_);
    if (!offsets) return fail(offsets.error());
    if (const Failure& failure = offsets->front().failure) {
      if (failure.cause == Cause::kNotBooked) return fail(on_not_booked(not_sent(failure)));
      homes_.give_up_on(failure.node, not_sent(failure), failure.cause == Cause::kLate, os::now());
      return {};
    }
    look_ahead_of(batch);
    return sources_.write(batch.indexes, *offsets, batch.objects->refs(), writer_);
  }

  void ask_for_room(Batch& batch) {
    if (!std::exchange(batch.has_asked, true)) batch.objects->ask_for_room(0, watch_.tag());
  }

  // Lets the node allocate for the next batch while this one is written. Asking further ahead could
  // deadlock: a later batch might take the memory that an earlier one waits for.
  void look_ahead_of(const Batch& batch) {
    if (backlog_.empty() || !turn_to_a_ready_home()) return;
    Batch& next = ahead_.emplace(next_batch());
    if (!next.indexes.empty() && sealed_bytes_ + batch.bytes + next.bytes <= reserve_) {
      ask_for_room(next);
    }
  }

  // False if there was none.
  bool settle_the_finished() {
    const std::size_t before = sealed_.size();
    for (auto next = sealed_.begin(); next != sealed_.end();) {
      const auto batch = next++;
      if (!batch->objects->would_wait()) settle(batch);
    }
    return sealed_.size() < before;
  }

  // If the wait itself fails, the oldest batch fails at once for the same reason.
  void settle_any() {
    std::vector<NewObjects*> waiting;
    waiting.reserve(sealed_.size());
    for (const Batch& batch : sealed_) waiting.push_back(batch.objects.get());
    NewObjects::wait_for_any(waiting, deadline_);
    if (!settle_the_finished()) settle(sealed_.begin());
  }

  void settle(std::list<Batch>::iterator sealed) {
    Batch& batch = *sealed;
    std::vector<Result<Ref>> saved = batch.objects->wait_until_saved(deadline_);
    for (std::size_t i = 0; i < saved.size(); ++i) {
      const std::size_t index = batch.indexes[i];
      const Address& home = homes_[index];
      if (!saved[i] && saved[i].error().code == ErrorCode::kNodeUnreachable) {
        homes_.give_up_on(home, saved[i].error(), batch.objects->has_passed_over(home), os::now());
      }
      if (!saved[i] && saved[i].error().code == ErrorCode::kStoreFull) {
        if (batch.objects->lacked_booking()) saved[i] = fail(on_not_booked(saved[i].error()));
        homes_.note_full(home,
                         std::min(sources_.footprint(index), batch.objects->too_large_for(home)),
                         saved[i].error());
      }
      results_[index] = std::move(saved[i]);
      staged_[home] -= sources_.footprint(index);
    }
    sealed_bytes_ -= batch.bytes;
    settled_bytes_ += batch.bytes;
    sealed_objects_ -= batch.indexes.size();
    sealed_.erase(sealed);
  }

  Session& session_;
  Sources sources_;
  Homes homes_;
  Call watch_;
  Saving saving_;
  Deadline deadline_;
  const Wait* patience_ = nullptr;
  std::uint64_t capacity_;
  std::uint64_t reserve_;
  ObjectWriter writer_{session_.memory()};
  Unclaimed unclaimed_{session_};  // Outlasts the batches, whose calls must be cancelled first.

  ScatterOrder backlog_;
  std::size_t likely_batch_size_ = 0;
  BatchSizes batch_sizes_{reserve_};
  std::uint64_t kept_here_ = 0;
  std::optional<Batch> ahead_;
  std::list<Batch> sealed_;
  std::uint64_t sealed_bytes_ = 0;
  std::uint64_t settled_bytes_ = 0;
  Map<Address, std::uint64_t> staged_;  // The bytes of `sealed_`, by home.
  std::size_t sealed_objects_ = 0;

  std::optional<Error> stopped_;
  std::vector<Result<Ref>> results_;
  std::optional<Replicator> replicator_;
  const std::int64_t began_at_ns_ = os::wall_clock_ns();
  int attempts_ = 0;
  bool must_start_again_ = false;
  bool must_end_scatter_ = false;
  std::optional<Call> ending_;
};

}  // namespace

std::vector<Result<Ref>> save_without_naming(Session& session, const Sources& sources,
                                             std::span<const Address> homes,
                                             const PutOptions& options) {
  return BatchWriter(session, sources, homes, options).run();
}

struct PendingPut::State {
  State(std::shared_ptr<Session> of, Sources bytes, std::vector<Address> nodes,
        const PutOptions& how)
      : session(std::move(of)),
        sources(bytes),
        homes(std::move(nodes)),
        options{{}, how.copies, how.detached, how.job, how.key, how.keys} {}

  std::shared_ptr<Session> session;
  Sources sources;
  std::vector<Address> homes;
  PutOptions options;
  std::optional<BatchWriter> writer;
};

PendingPut::PendingPut(std::unique_ptr<State> state) : state_(std::move(state)) {}
PendingPut::PendingPut(PendingPut&&) noexcept = default;
PendingPut& PendingPut::operator=(PendingPut&&) noexcept = default;
PendingPut::~PendingPut() = default;

std::optional<std::vector<Result<Ref>>> PendingPut::advance(const Wait& wait) {
  if (!state_) return std::vector<Result<Ref>>();
  State& put = *state_;
  put.options.wait = {.interrupted = wait.interrupted, .before_waiting = wait.before_waiting};
  if (!put.writer) {
    if (const Result<> valid = check_keys(put.options, put.homes.size()); !valid)
      return std::vector(std::exchange(state_, {})->homes.size(), Result<Ref>(fail(valid.error())));
    put.writer.emplace(*put.session, put.sources, put.homes, put.options);
  }
  const Wait patience{.timeout = wait.timeout,
                      .ready = wait.ready,
                      .caller_watches_node = wait.caller_watches_node};
  auto results = put.writer->advance(wait.timeout ? &patience : nullptr);
  if (!results) return results;
  Deadline deadline(put.options.wait);
  attach_keys(put.session, put.options, *results, deadline, &put.sources);
  state_.reset();
  return results;
}

Result<PendingPut> Client::start_scatter(std::span<const Bytes> buffers, std::vector<Address> nodes,
                                         const PutOptions& options) {
  return check_one_node_each(buffers.size(), nodes.size()).map([&] {
    return PendingPut(std::make_unique<PendingPut::State>(
        state_->session(), Sources::each_of(buffers), std::move(nodes), options));
  });
}

PendingPut Client::start_put_joined(std::span<const Bytes> parts, const PutOptions& options) {
  const auto session = state_->session();
  return PendingPut(std::make_unique<PendingPut::State>(session, Sources::joined(parts),
                                                        std::vector{session->address()}, options));
}

}  // namespace plasmid
