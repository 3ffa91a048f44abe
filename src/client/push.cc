#include "client/call.h"
#include "client/client_state.h"
#include "wire/backlog.h"

namespace plasmid {
namespace {

Result<> throttle(Client::State& client, const Address& to, Deadline& deadline) {
  Call call(*client.session);
  call.send(wire::Throttle{0, to});
  if (auto done = call.wait_for<wire::Done>(deadline, 0); !done) return fail(done.error());
  client.unthrottled = 0;
  return {};
}

// Returns once the push is sure to outlast this process.
Result<> hand_over(Client::State& client, Call& push, std::span<const Ref> refs, const Address& to,
                   Deadline& deadline) {
  Session& session = *client.session;
  for (bool must_wait = client.unthrottled >= wire::kMostBacklog / 16;; must_wait = true) {
    if (auto allowed = must_wait ? throttle(client, to, deadline) : Result<>(); !allowed)
      return allowed;
    client.unthrottled += wire::backlog_of(refs.size_bytes());
    push.send(wire::Push{0, to}, refs);
    if (!session.has_unsent() && !session.must_confirm_pushes()) return {};
    // Any later answer shows that the node has read the push, and comes after its rejection.
    Call later(session);
    later.send(wire::Sync{});
    if (auto heard = later.wait(deadline); !heard) return fail(heard.error());
    if (!push.is_settled() || push.wait(deadline)) return {};
  }
}

}  // namespace

struct Push::State {
  explicit State(std::shared_ptr<Session> of) : session(std::move(of)), call(*session) {}

  std::shared_ptr<Session> session;
  Call call;
  Address to;
  std::vector<ObjectId> objects;
};

Push::Push(std::shared_ptr<State> state) : state_(std::move(state)) {}

Result<> Push::wait(const Wait& wait) const {
  if (state_->objects.empty()) return {};
  Deadline deadline(wait);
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
  if (auto allowed = check_count(refs.size()); !allowed) return fail(allowed.error());
  if (auto usable = state_->session->check_usable(); !usable) return fail(usable.error());
  auto push = std::make_shared<Push::State>(state_->session);
  push->to = node;
  push->objects.reserve(refs.size());
  for (const Ref& ref : refs) push->objects.push_back(ref.id);
  if (refs.empty()) return Push(std::move(push));
  Deadline deadline(wait);
  if (auto taken = hand_over(*state_, push->call, refs, node, deadline); !taken)
    return fail(taken.error());
  push->call.detach();
  return Push(std::move(push));
}

}  // namespace plasmid
