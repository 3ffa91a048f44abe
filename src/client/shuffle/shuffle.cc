// Making, finding and freeing shuffles.
#include "client/client_state.h"
#include "client/shuffle/steps.h"

namespace plasmid {
namespace {

// A Shuffle as bytes: this, its nodes, its name, and a checksum of all those.
struct ShuffleHead {
  JobId job;
  std::uint32_t copies;
  std::uint32_t producers;
  std::uint32_t partitions;
  std::uint32_t nodes;
};

Result<JobId> find_or_make_child(Session& session, JobId parent, std::string_view name,
                                 const Wait& wait) {
  if (name.size() > Job::kLongestLabel || name.find('\0') != std::string_view::npos) {
    return fail(ErrorCode::kInvalidArgument,
                fmt::format("a name has at most {} bytes, and no NUL", Job::kLongestLabel));
  }
  if (parent == JobId{}) return fail(ErrorCode::kInvalidArgument, "it needs a job");
  Deadline deadline(wait);
  const auto ask = [&](const auto& request) {
    Call call(session);
    call.send(request);
    return call.wait_for<wire::Done>(deadline, 1).map([](auto ids) { return JobId{ids[0].value}; });
  };
  return ask(wire::AskJobId{}).and_then([&](JobId id) {
    wire::JobInfo child{.id = id, .parent = parent};
    std::ranges::copy(name, child.label.begin());
    return ask(wire::MakeJob{0, child});
  });
}

// The tag has all that readers depend on. The nodes are only advice, so others do if they are lost.
Result<> agree_on_layout(Client& client, Shuffle& shuffle, shuffles::Steps& steps) {
  const KeyTag tag{(std::uint64_t{shuffle.producers} << 32U) | shuffle.partitions,
                   shuffle.nodes.size()};
  const Bytes nodes = std::as_bytes(std::span(shuffle.nodes));
  const Result<Keyed> layout =
      steps.find(shuffles::kLayoutKey).and_then([&](const std::optional<Keyed>& found) {
        return found ? *found : steps.put_and_name(nodes, shuffles::kLayoutKey, tag);
      });
  if (!layout) return fail(layout.error());
  if (layout->tag[0] != tag[0]) {
    return fail(ErrorCode::kInvalidArgument,
                fmt::format("it has {} producers and {} partitions; free it, or use another name",
                            layout->tag[0] >> 32U, layout->tag[0] & UINT32_MAX));
  }
  const Result<View> saved = client.get(layout->ref, {steps.wait()});
  if (!saved && !shuffles::is_loss(saved.error())) return fail(saved.error());
  const auto agreed = saved ? shuffles::load_all<Address>(saved->bytes()) : shuffle.nodes;
  shuffle.nodes.resize(layout->tag[1]);
  for (std::size_t i = 0; i < shuffle.nodes.size(); ++i)
    shuffle.nodes[i] = agreed[i % agreed.size()];
  return {};
}

}  // namespace

std::string Shuffle::to_bytes() const {
  Buffer bytes;
  extend(bytes, bytes_of(ShuffleHead{job.id, job.copies, producers, partitions,
                                     shuffles::groups_of(*this)}));
  extend(bytes, std::as_bytes(std::span(nodes)));
  extend(bytes, std::as_bytes(std::span(job.label)));
  extend(bytes, bytes_of(checksum_of(bytes)));
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

Result<Shuffle> Shuffle::from_bytes(Bytes bytes) {
  const Error damaged{ErrorCode::kInvalidArgument, "these bytes are no shuffle, or are damaged"};
  if (bytes.size() < sizeof(ShuffleHead) + kSumBytes) return fail(damaged);
  const auto head = load<ShuffleHead>(bytes);
  const Bytes checked = bytes.first(bytes.size() - kSumBytes);
  const Bytes rest = checked.subspan(sizeof head);
  if (checksum_of(checked) != load<std::uint64_t>(bytes.last(kSumBytes)) ||
      rest.size() / sizeof(Address) < head.nodes) {
    return fail(damaged);
  }
  const Bytes name = rest.subspan(head.nodes * sizeof(Address));
  return Shuffle{{head.job, {reinterpret_cast<const char*>(name.data()), name.size()}, head.copies},
                 head.producers,
                 head.partitions,
                 shuffles::load_all<Address>(rest.first(rest.size() - name.size()))};
}

Result<Shuffle> Client::shuffle(const Job& job, std::string_view name,
                                const ShuffleOptions& options) {
  const auto session = state_->session(options.wait);
  Shuffle shuffle{{.label = std::string(name), .copies = job.copies},
                  options.producers,
                  options.partitions,
                  options.nodes.empty() ? shuffles::members_up(*session) : options.nodes};
  if (const Result<> valid = shuffles::check_shuffle(shuffle); !valid) return fail(valid.error());
  shuffle.nodes.resize(
      std::min({shuffle.nodes.size(), std::size_t{shuffle.partitions}, wire::kMostNodes}));
  Client client = State::pin(session);
  shuffles::Steps steps(client, shuffle, options.wait);
  const Result<> made =
      find_or_make_child(*session, job.id, name, steps.wait()).and_then([&](JobId id) {
        shuffle.job.id = id;
        return agree_on_layout(client, shuffle, steps);
      });
  if (!made) return shuffles::fail_in(shuffle, made.error());
  return shuffle;
}

Result<> Client::free_shuffle(const Shuffle& shuffle, const Wait& wait) {
  return end_job(shuffle.job, wait);
}

}  // namespace plasmid
