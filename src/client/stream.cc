// Reading more than fits in the store at once.
#include <deque>

#include "client/call.h"
#include "client/client_state.h"
#include "client/view.h"

namespace plasmid {

struct Stream::State {
  State(std::shared_ptr<Session> of, std::span<const Ref> objects)
      : session(std::move(of)), call(*session), refs(objects.begin(), objects.end()) {}
  State(const State&) = delete;
  State& operator=(const State&) = delete;
  ~State() {
    if (received < refs.size()) call.cancel();
  }

  Result<> receive(const Wait& wait);

  std::shared_ptr<Session> session;
  Call call;
  std::vector<Ref> refs;
  std::size_t received = 0;
  bool is_asking = true;
  std::deque<Item> ready;
};

// More is asked for only now, so that what the node holds for this stream stays bounded.
Result<> Stream::State::receive(const Wait& wait) {
  if (!std::exchange(is_asking, true)) call.send(wire::Next{});
  Deadline deadline(wait);
  const auto items = call.wait_for<wire::Streamed>(deadline, std::nullopt);
  if (!items) return fail(items.error());
  call.keep_pins();
  is_asking = false;
  for (const auto& [index, outcome] : *items) {
    const Ref& ref = refs.at(index);
    ready.push_back({ref, take_pin(session, ref, outcome).map(to_view)});
  }
  received += items->size();
  return {};
}

Stream::Stream(std::unique_ptr<State> state) : state_(std::move(state)) {}
Stream::Stream(Stream&&) noexcept = default;
Stream& Stream::operator=(Stream&&) noexcept = default;
Stream::~Stream() = default;

Result<std::optional<Stream::Item>> Stream::next(const Wait& wait) {
  State& stream = *state_;
  while (stream.ready.empty()) {
    if (stream.received == stream.refs.size()) return std::nullopt;
    if (auto received = stream.receive(wait); !received) return fail(received.error());
  }
  Item item = std::move(stream.ready.front());
  stream.ready.pop_front();
  return item;
}

Result<Stream> Client::stream(std::span<const Ref> refs) {
  if (auto allowed = check_count(refs.size()); !allowed) return fail(allowed.error());
  if (auto usable = state_->session->check_usable(); !usable) return fail(usable.error());
  auto stream = std::make_unique<Stream::State>(state_->session, refs);
  if (!refs.empty()) stream->call.send(wire::Stream{}, refs);
  return Stream(std::move(stream));
}

}  // namespace plasmid
