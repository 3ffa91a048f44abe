// The connection itself, and the calls that move no object's bytes.
#include "plasmid/client.h"

#include <cstring>
#include <deque>

#include "client/call.h"
#include "client/client_state.h"
#include "os/tcp.h"

namespace plasmid {
namespace {

Result<wire::Presence> presence_of(Session& session, const Ref& ref, const Wait& wait) {
  Deadline deadline(wait);
  Call call(session);
  call.send(wire::AskPresence{0, ref.id});
  return call.wait_for<wire::Presence>(deadline);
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

Result<Client> Client::connect(const std::string& socket_path, const Wait& wait) {
  Deadline deadline(wait);
  auto session = Session::open(socket_path, deadline);
  if (!session) return fail(session.error());
  auto state = std::make_unique<State>(std::move(*session));
  state->addresses.emplace(state->session->node(), state->session->address());
  state->names.emplace(state->session->address(), state->session->node());
  return Client(std::move(state));
}

void Client::close() {
  if (state_) state_->session->close();
}

const std::string& Client::node() const { return state_->session->node(); }
std::vector<std::string> Client::nodes() const { return state_->session->peers(); }

Result<Address> Client::address_of(std::string_view name) const {
  const std::lock_guard lock(state_->names_mutex);
  if (auto known = state_->addresses.find(name); known != state_->addresses.end()) {
    return known->second;
  }
  Result<Address> address = os::resolve(name);
  if (address) state_->addresses.emplace(name, *address);
  return address;
}

std::string Client::name_of(const Address& address) const {
  const std::lock_guard lock(state_->names_mutex);
  if (!state_->names.contains(address) && state_->resolved_peers != nodes()) {
    state_->resolved_peers = nodes();
    for (const std::string& name : state_->resolved_peers) {
      if (const Result<Address> peer = os::resolve(name)) state_->names.emplace(*peer, name);
    }
  }
  const std::string* name = find_in(state_->names, address);
  return name != nullptr ? *name : address.to_string();
}

Result<bool> Client::contains(const Ref& ref, const Wait& wait) {
  return presence_of(*state_->session, ref, wait).map([](auto here) {
    return here.is_visible != 0;
  });
}

Result<std::uint64_t> Client::arrived_bytes(const Ref& ref, const Wait& wait) {
  return presence_of(*state_->session, ref, wait).map([](auto here) { return here.arrived_bytes; });
}

// Every owner is asked before any is waited for, and one's failure does not spare another's
// objects.
Result<> Client::free(std::span<const Ref> refs, const Wait& wait) {
  struct Batch {
    const Ref* first;
    std::vector<std::uint64_t> numbers;
  };
  std::vector<Batch> batches;
  Map<OwnerId, std::size_t> open_batch;
  for (const Ref& ref : refs) {
    const auto [batch, is_new] = open_batch.try_emplace(ref.id.owner);
    if (is_new || batches[batch->second].numbers.size() == wire::kMostItems) {
      batch->second = batches.size();
      batches.push_back({&ref, {}});
    }
    batches[batch->second].numbers.push_back(ref.id.number);
  }
  Deadline deadline(wait);
  std::deque<Call> calls;
  for (const auto& [first, numbers] : batches) {
    Call& call = calls.emplace_back(*state_->session);
    if (state_->session->free_if_only_here(first->id.owner, numbers)) {
      call.mark_local();
      call.send(wire::Sync{});
    } else {
      call.send(wire::Free{{first->id.owner, first->owner_node}}, numbers);
    }
  }
  Result<> result;
  for (std::size_t i = 0; i < calls.size(); ++i) {
    const auto done = calls[i].wait_for<wire::Done>(deadline, 1);
    if (!done) return fail_for(*batches[i].first, done.error());
    const Failure& failure = done->front().failure;
    if (failure && result) result = fail(describe(failure, batches[i].first->id));
  }
  return result;
}

Result<std::vector<Address>> Client::locations(const Ref& ref, const Wait& wait) {
  Deadline deadline(wait);
  Call call(*state_->session);
  call.send(wire::Locate{{ref.id.owner, ref.owner_node}, 0, ref.id.number});
  const Result<wire::Message> reply = call.wait(deadline);
  if (!reply) return fail_for(ref, reply.error());
  if (const auto holders = reply->as<wire::Holders>()) {
    return std::vector(holders->items.begin(), holders->items.end());
  }
  const auto done = call.wait_for<wire::Done>(deadline, 1);
  return fail(done ? describe(done->front().failure, ref.id) : done.error());
}

Result<std::string> Client::overview(std::string_view node, const Wait& wait) {
  Deadline deadline(wait);
  Call call(*state_->session);
  call.send(wire::AskOverview{}, node);
  return call.wait_for<wire::Overview>(deadline, std::nullopt).map([](auto text) {
    return std::string(text.begin(), text.end());
  });
}

Result<std::map<std::string, std::uint64_t>> Client::stats(const Wait& wait) {
  Deadline deadline(wait);
  Call call(*state_->session);
  call.send(wire::AskStats{});
  return call.wait_for<wire::Stats>(deadline, std::nullopt).map([](auto items) {
    std::map<std::string, std::uint64_t> named;
    for (const auto& [name, value] : items) {
      named.emplace(std::string(name.data(), strnlen(name.data(), name.size())), value);
    }
    return named;
  });
}

}  // namespace plasmid
