// Connecting, and the calls in which no object's bytes pass through the worker: free, push, drain,
// scopes and queries.
#include "plasmid/client.h"

#include <fmt/core.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cstring>
#include <deque>
#include <limits>
#include <tuple>
#include <utility>

#include "base/containers.h"
#include "client/client_state.h"
#include "client/session.h"
#include "plasmid/scope.h"
#include "wire/backlog.h"

namespace plasmid {
namespace {

Result<wire::Presence> presence_of(Session& session, const Ref& ref, const Wait& wait) {
  Deadline deadline(wait);
  Call call(session);
  call.send(wire::AskPresence{0, ref.id});
  return call.wait_for<wire::Presence>(deadline);
}

// Returns once the push is sure to outlast this process.
Result<> hand_over(Client::State& client, Session& session, Call& push, std::span<const Ref> refs,
                   const Address& to, Deadline& deadline) {
  for (bool must_wait = client.unthrottled >= wire::kMostBacklog / 16;; must_wait = true) {
    if (must_wait) {
      Call throttle(session);
      throttle.send(wire::Throttle{0, to});
      if (auto done = throttle.wait_for<wire::Done>(deadline, 0); !done) return fail(done.error());
      client.unthrottled = 0;
    }
    client.unthrottled += wire::backlog_of(refs.size_bytes());
    push.send(wire::Push{0, to}, refs);
    if (!session.has_unsent() && !session.must_confirm_pushes()) return {};
    // The node answers in order, so the reply to a Sync shows that it has read the push, and
    // follows any rejection of the push.
    Call later(session);
    later.send(wire::Sync{});
    if (auto heard = later.wait(deadline); !heard) return fail(heard.error());
    if (!push.is_settled() || push.wait(deadline)) return {};
  }
}

Result<wire::Undrained> send_drain(Session& session, wire::Drain::Step step, Deadline& deadline) {
  Call call(session);
  call.send(wire::Drain{0, step});
  return call.wait_for<wire::Undrained>(deadline);
}

// An owner that has ended meanwhile owns nothing.
Result<Owned> take_census(Call& call, OwnerId owner, Deadline& deadline) {
  const Result<wire::Message> reply = call.wait(deadline);
  if (!reply) return fail(reply.error());
  Owned owned{.owner = owner};
  if (const auto census = reply->as<wire::Census>()) {
    owned.objects = census->objects;
    owned.bytes = census->bytes;
    owned.refs.assign(census->items.begin(), census->items.end());
    std::ranges::sort(owned.refs);
    return owned;
  }
  return call.wait_for<wire::Done>(deadline, 1).map([&](auto done) {
    owned.silent = done[0].failure.cause != Cause::kEnded;
    return owned;
  });
}

Result<std::vector<Owned>> survey(Session& session, Deadline& deadline) {
  Call call(session);
  call.send(wire::AskOwners{});
  const auto owners = call.wait_for<wire::Owners>(deadline, std::nullopt);
  if (!owners) return fail(owners.error());
  std::deque<Call> censuses;  // All at once, so that silent owners share one timeout.
  for (const OwnerId owner : *owners)
    censuses.emplace_back(session).send(wire::AskCensus{{owner, session.address()}});
  std::vector<Owned> all;
  for (auto census = censuses.begin(); const OwnerId owner : *owners) {
    Result<Owned> owned = take_census(*census++, owner, deadline);
    if (!owned) return fail(owned.error());
    if (owned->objects > 0 || owned->silent) all.push_back(std::move(*owned));
  }
  return all;
}

Result<> check_nothing_would_die(Session& session, Deadline& deadline) {
  const Result<std::vector<Owned>> owners = survey(session, deadline);
  if (!owners) return fail(owners.error());
  if (owners->empty()) return {};
  return fail(
      ErrorCode::kInvalidArgument,
      fmt::format("objects would die with their owners on {}; free them, or force the drain",
                  session.node()));
}

// Checks twice, because a worker may put an object between the first check and the start of the
// drain.
Result<wire::Undrained> start_unless_objects_would_die(Session& session, Deadline& deadline) {
  if (auto safe = check_nothing_would_die(session, deadline); !safe) return fail(safe.error());
  Result<wire::Undrained> started = send_drain(session, wire::Drain::kStart, deadline);
  if (!started) return started;
  const Result<> safe = check_nothing_would_die(session, deadline);
  if (safe) return started;
  std::ignore = send_drain(session, wire::Drain::kStop, deadline);
  return fail(safe.error());
}

Result<> pause(const Session& session, Deadline& deadline) {
  const Time until = os::now() + wire::Drain::kBetweenPolls;
  while (os::now() < until) {
    os::sleep_until(std::min(until, deadline.wake_at()));
    if (const auto ended = deadline.check()) return fail(gave_up(*ended, session.node()));
  }
  return {};
}

}  // namespace

Client::Client(std::unique_ptr<State> state) : state_(std::move(state)) {}
Client::Client(Client&&) noexcept = default;

Client& Client::operator=(Client&& other) noexcept {
  std::swap(state_, other.state_);
  other.close();
  return *this;
}

Client::~Client() { close(); }

Result<Client> Client::connect(const std::string& socket_path, const Wait& wait, bool reconnects) {
  Deadline deadline(wait);
  auto session = Session::open(socket_path, deadline);
  if (!session) return fail(session.error());
  return Client(std::make_unique<State>(std::move(*session), socket_path, reconnects));
}

bool Client::has_ended() const { return state_->latest()->has_ended(); }

void Client::close() {
  if (state_) state_->close();
}

void Client::release() && {
  if (const std::unique_ptr<State> state = std::move(state_)) state->latest()->outlive_handles();
}

const std::string& Client::node() const { return state_->node(); }

// The node sends each change by itself, so any answer shows that the list is the latest.
Result<std::vector<std::string>> Client::members(bool all, const Wait& wait) const {
  const auto session = state_->session(wait);
  if (!session->is_inherited() && !session->awaits_successor()) {
    Result<> is_current = session->check_usable();
    if (is_current && wait.timeout != Duration()) {
      Deadline deadline(wait);
      Call call(*session);
      call.send(wire::AskStats{});
      is_current = call.wait_for<wire::Stats>(deadline, std::nullopt).map([](auto /*counts*/) {});
    }
    if (!is_current) return fail(is_current.error());
  }
  const std::shared_ptr<const PeerList> list = session->peers();
  return all ? list->present : list->up;
}

std::vector<std::string> Client::nodes(bool all, const Wait& wait) const {
  return members(all, wait).value_or(std::vector<std::string>());
}

Result<> Client::remove_node(std::string_view node, bool force, const Wait& wait) {
  const auto session = state_->session(wait);
  const Result<Address> address = address_of(node, wait);
  if (!address) return fail(address.error());
  Deadline deadline(wait);
  Call call(*session);
  call.send(wire::Remove{.node = *address, .is_forced = force});
  return call.wait_for<wire::Done>(deadline, 0).map([](auto /*none*/) {});
}

Result<> Client::stop_node(bool all, const Wait& wait) {
  const auto session = state_->session(wait);
  Deadline deadline(wait);
  Call call(*session);
  call.send(wire::Stop{.is_for_all = all});
  return call.wait_for<wire::Done>(deadline, 0).map([](auto /*none*/) {});
}

Result<> Client::stop_node_and_wait(const Wait& wait) {
  const auto session = state_->session(wait);
  Deadline deadline(wait);
  Call call(*session);
  call.send(wire::Stop{.is_for_all = 0, .awaits_end = 1});
  return call.wait_for<wire::Done>(deadline, 0).map([](auto /*none*/) {});
}

Result<Address> Client::address_of(std::string_view name, const Wait& wait) const {
  const Time began = os::now();
  const auto session = state_->session(wait);
  // A caller with many names must not wait for a silent successor of its node once for each.
  const bool has_waited = os::now() - began > std::chrono::milliseconds(100);
  if (const Result<> usable = session->check_usable();
      !usable && (has_waited || session->is_inherited()))
    return fail(usable.error());
  if (name == session->node()) return session->address();
  Deadline deadline(wait);
  return state_->names.address_of(name, *session->peers(), deadline);
}

std::string Client::name_of(const Address& address, const Wait& /*wait*/) const {
  const auto session = state_->latest();
  if (session->is_inherited()) return address.to_string();
  if (address == session->address()) return session->node();
  const std::shared_ptr<const PeerList> peers = session->peers();
  const auto member = peers->first_names.find(address);
  return member != peers->first_names.end() ? member->second : address.to_string();
}

Result<bool> Client::contains(const Ref& ref, const Wait& wait) {
  return presence_of(*state_->session(wait), ref, wait).map([](auto here) {
    return here.is_visible != 0;
  });
}

Result<std::uint64_t> Client::arrived_bytes(const Ref& ref, const Wait& wait) {
  return presence_of(*state_->session(wait), ref, wait).map([](auto here) {
    return here.arrived_bytes;
  });
}

struct PendingFree::State {
  explicit State(std::shared_ptr<Session> of) : session(std::move(of)), call(*session) {}

  std::shared_ptr<Session> session;
  Call call;
  std::vector<Ref> firsts;  // Of each batch, for errors to name. Empty if there is nothing to free.
};

PendingFree::PendingFree(std::unique_ptr<State> state) : state_(std::move(state)) {}
PendingFree::PendingFree(PendingFree&&) noexcept = default;
PendingFree& PendingFree::operator=(PendingFree&&) noexcept = default;
PendingFree::~PendingFree() = default;

Result<> PendingFree::wait(const Wait& wait) {
  auto& [session, call, firsts] = *state_;
  if (firsts.empty()) return {};
  Deadline deadline(wait);
  const auto done = call.wait_for<wire::Done>(deadline, 1);
  if (!done) return fail_for(firsts[call.first_unfinished_batch()], done.error());
  const auto& [batch, failure] = done->front();
  return failure ? fail(describe(failure, firsts[batch].id)) : Result<>();
}

PendingFree Client::start_free(std::span<const Ref> refs, const Wait& wait) {
  const auto session = state_->session(wait);
  auto pending = std::make_unique<PendingFree::State>(session);
  std::vector<std::pair<const Ref*, Frees::Batch>> batches;
  Map<OwnerId, std::size_t> open_batch;
  for (const Ref& ref : refs) {
    const auto [batch, is_new] = open_batch.try_emplace(ref.id.owner);
    if (is_new || batches[batch->second].second.numbers.size() == wire::kMostItems) {
      batch->second = batches.size();
      batches.emplace_back(&ref, Frees::Batch{wire::route_of(ref), {}, ref.is_of_job()});
    }
    batches[batch->second].second.numbers.push_back(ref.id.number);
  }
  std::vector<Frees::Batch> to_ask;
  for (auto& [first, batch] : batches) {
    if (session->free_if_only_here(batch.owner.owner, batch.numbers)) continue;
    pending->firsts.push_back(*first);
    to_ask.push_back(std::move(batch));
  }
  // Any reply shows that the node has dropped what this worker has just freed by itself.
  if (!to_ask.empty()) {
    pending->call.start_free(std::move(to_ask));
  } else if (!refs.empty()) {
    pending->firsts.push_back(refs.front());
    pending->call.mark_local();
    pending->call.send(wire::Sync{});
  }
  return PendingFree(std::move(pending));
}

Result<> Client::free(std::span<const Ref> refs, const Wait& wait) {
  return start_free(refs, wait).wait(wait);
}

Result<std::string> Client::overview(std::string_view node, const Wait& wait) {
  const auto session = state_->session(wait);
  Deadline deadline(wait);
  Call call(*session);
  call.send(wire::AskOverview{}, node);
  return call.wait_for<wire::Overview>(deadline, std::nullopt).map([](auto text) {
    return std::string(text.begin(), text.end());
  });
}

Result<std::map<std::string, std::uint64_t>> Client::stats(const Wait& wait) {
  const auto session = state_->session(wait);
  Deadline deadline(wait);
  Call call(*session);
  call.send(wire::AskStats{});
  return call.wait_for<wire::Stats>(deadline, std::nullopt).map([](auto items) {
    std::map<std::string, std::uint64_t> named;
    for (const auto& [name, value] : items) {
      named.emplace(std::string(name.data(), strnlen(name.data(), name.size())), value);
    }
    return named;
  });
}

struct Push::State {
  explicit State(std::shared_ptr<Session> of) : session(std::move(of)), call(*session) {}

  std::shared_ptr<Session> session;
  Call call;
  Address to;
  std::vector<ObjectId> objects;
  std::atomic<std::uint64_t> handles = 0;
};

Push::Push(std::shared_ptr<State> state)
    : state_(std::move(state)), copy_(state_ ? state_->handles++ : 0) {}

Result<> Push::wait(const Wait& wait) const {
  if (state_->objects.empty()) return {};
  Deadline deadline(wait, {copy_, static_cast<pid_t>(syscall(SYS_gettid))});
  const auto outcomes = state_->call.wait_for<wire::Done>(deadline, state_->objects.size());
  if (!outcomes) {
    return fail(outcomes.error().code, "the push of object " + state_->objects.front().to_string() +
                                           " to " + state_->to.to_string() + ": " +
                                           outcomes.error().message);
  }
  for (std::size_t i = 0; i < outcomes->size(); ++i) {
    if (const Failure& failure = (*outcomes)[i].failure) {
      return fail(describe(failure, state_->objects[i]));
    }
  }
  return {};
}

void Push::cancel() const { state_->call.cancel(); }

Result<Push> Client::push(std::span<const Ref> refs, const Address& node, const Wait& wait) {
  const auto session = state_->session(wait);
  if (auto allowed = check_readable(refs); !allowed) return fail(allowed.error());
  if (auto usable = session->check_usable(); !usable) return fail(usable.error());
  auto push = std::make_shared<Push::State>(session);
  push->to = node;
  push->objects.reserve(refs.size());
  for (const Ref& ref : refs) push->objects.push_back(ref.id);
  if (refs.empty()) return Push(std::move(push));
  Deadline deadline(wait);
  if (auto taken = hand_over(*state_, *session, push->call, refs, node, deadline); !taken)
    return fail(taken.error());
  push->call.detach();
  return Push(std::move(push));
}

Result<std::vector<Owned>> Client::owned_here(const Wait& wait) {
  Deadline deadline(wait);
  return survey(*state_->session(wait), deadline);
}

Result<> Client::drain(const DrainOptions& options) {
  const auto session = state_->session(options.wait);
  Deadline deadline(options.wait);
  const Result<wire::Undrained> started = options.force
                                              ? send_drain(*session, wire::Drain::kStart, deadline)
                                              : start_unless_objects_would_die(*session, deadline);
  if (!started) return fail(started.error());
  std::uint64_t gains = started->gains;
  for (Time last_gain = os::now();;) {
    const Result<wire::Undrained> remaining = send_drain(*session, wire::Drain::kPoll, deadline);
    if (!remaining) return fail(remaining.error());
    if (remaining->stops != started->stops) {
      return fail(ErrorCode::kCancelled,
                  fmt::format("the drain of {} was cancelled", session->node()));
    }
    if (remaining->objects == 0) {
      const Result<wire::Undrained> end = send_drain(*session, wire::Drain::kFinish, deadline);
      if (!end) return fail(end.error());
      if (end->objects == 0 && end->stops == started->stops) return {};
    }
    if (std::exchange(gains, remaining->gains) != remaining->gains) last_gain = os::now();
    if (os::now() - last_gain > options.patience) {
      return fail(ErrorCode::kTimeout,
                  fmt::format("{} objects or datasets have not left {}: their owner is silent, or "
                              "too few other members are up and have room",
                              remaining->objects, session->node()));
    }
    if (auto paused = pause(*session, deadline); !paused) return paused;
  }
}

Result<> Client::resume(const Wait& wait) {
  const auto session = state_->session(wait);
  Deadline deadline(wait);
  const Result<wire::Undrained> left = send_drain(*session, wire::Drain::kStop, deadline);
  if (!left) return fail(left.error());
  if (left->objects == 0) return {};
  return fail(ErrorCode::kNodeUnreachable,
              fmt::format("{} is stopping after SIGTERM; start it again", session->node()));
}

Scope::~Scope() { std::ignore = close(); }

Result<Ref> Scope::add(Result<Ref> made) {
  if (made) refs_.push_back(*made);
  return made;
}

std::vector<Result<Ref>> Scope::add(std::vector<Result<Ref>> made) {
  for (const Result<Ref>& ref : made) {
    if (ref) refs_.push_back(*ref);
  }
  return made;
}

Result<> Scope::close(const Wait& wait) {
  const std::vector<Ref> ending = release().ending;
  return ending.empty() ? Result<>() : client_->free(ending, wait);
}

Scope::Contents Scope::release() {
  const Set<ObjectId> kept(kept_.begin(), kept_.end());
  kept_.clear();
  Contents contents;
  for (const Ref& ref : std::exchange(refs_, {})) {
    (kept.contains(ref.id) ? contents.kept : contents.ending).push_back(ref);
  }
  return contents;
}

}  // namespace plasmid
