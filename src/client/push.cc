#include "client/call.h"
#include "client/client_state.h"
#include "wire/backlog.h"

namespace plasmid {
namespace {

Result<> throttle(Client::State& client, std::span<const Ref> refs, const Wait& wait) {
  if (client.unthrottled >= wire::kMostBacklog / 16) {
    Deadline deadline(wait);
    Call call(*client.session);
    call.send(wire::Throttle{});
    if (auto done = call.wait_for<wire::Done>(deadline, 0); !done) return fail(done.error());
    client.unthrottled = 0;
  }
  client.unthrottled += wire::backlog_of(refs.size_bytes());
  return {};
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
  if (auto allowed = throttle(*state_, refs, wait); !allowed) return fail(allowed.error());
  auto push = std::make_shared<Push::State>(state_->session);
  push->to = node;
  push->objects.reserve(refs.size());
  for (const Ref& ref : refs) push->objects.push_back(ref.id);
  if (!refs.empty()) push->call.send(wire::Push{0, node}, refs);
  // What the socket has not taken would end with this process. Any later answer shows that it has.
  if (!refs.empty() && state_->session->has_unsent()) {
    if (auto heard = contains(refs.front(), wait); !heard) return fail(heard.error());
  }
  push->call.detach();
  return Push(std::move(push));
}

}  // namespace plasmid
