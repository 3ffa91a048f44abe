#include "client/shuffle/steps.h"

#include <bit>

#include "client/client_state.h"
#include "client/keys.h"

namespace plasmid::shuffles {
namespace {

constexpr Duration kTimeToSaveIndex = std::chrono::milliseconds(250);
constexpr int kMostRenewals = 3;

}  // namespace

Steps::Steps(Client& client, const Shuffle& shuffle, const Wait& wait)
    : client_(client), shuffle_(shuffle), wait_(wait) {
  if (wait.before_waiting) wait.before_waiting();
}

Wait Steps::wait(Duration most) const {
  Wait step{.interrupted = wait_.interrupted};
  if (wait_.timeout)
    most = std::min(most, *wait_.timeout - std::min(*wait_.timeout, os::now() - began_));
  if (most != Duration::max()) step.timeout = most;
  return step;
}

Result<Keyed> Steps::name(const KeyWrite& write) {
  const Wait left = wait();
  Deadline deadline(left);
  return name_own_object(Client::State::session_of(client_, left), shuffle_.job.id, write,
                         deadline);
}

Result<Keyed> Steps::put_and_name(Bytes bytes, std::string_view key, const KeyTag& tag,
                                  const ObjectId& replaces) {
  return put(bytes).and_then(
      [&](const Ref& ref) { return name({std::string(key), ref, tag, replaces}); });
}

Result<> Steps::await_producers(Duration most) {
  return client_.wait_for_keys(shuffle_.job, kManifestPrefix, shuffle_.producers, wait(most))
      .map_error([this](Error error) {
        if (error.code == ErrorCode::kTimeout)
          error.message = fmt::format("the timeout passed before all {} producers had written",
                                      shuffle_.producers);
        return error;
      });
}

// Readers lose patience in rounds, each twice as large as the last. So few of them make the index.
Result<Index> Steps::await_index(std::uint32_t partition) {
  auto saved = find(kIndexKey);
  if (saved && !*saved) {
    const Result<> all = await_producers();
    if (!all) return fail(all.error());
    const auto ref = client_.lookup(shuffle_.job, kIndexKey,
                                    wait(kTimeToSaveIndex * std::bit_width(partition + 1)));
    if (!ref) return ref.error().code == ErrorCode::kTimeout ? renew_index({}) : fail(ref.error());
    saved = Keyed{.key = {}, .ref = *ref};
  }
  if (!saved) return fail(saved.error());
  const Result<View> view = client_.get((*saved)->ref, {wait()});
  if (view) return Index{*saved, load_all<Ref>(view->bytes())};
  if (!is_loss(view.error())) return fail(view.error());
  saved = find(kIndexKey);
  return saved.and_then([&](const std::optional<Keyed>& now) {
    return renew_index(now, view.error().code != ErrorCode::kObjectFreed);
  });
}

// Another's index may come first, and yet have been listed before the latest commit. A reader finds
// that out in the end, so a few tries are enough. The list is of use even if it cannot be saved.
Result<Index> Steps::renew_index(std::optional<Keyed> saved, bool is_saved_lost) {
  for (int tries = 1;; ++tries) {
    const auto keys = client_.keys(shuffle_.job, kManifestPrefix, wait());
    if (!keys) return fail(keys.error());
    Index index{saved, {}};
    for (const Keyed& keyed : *keys) index.manifests.push_back(keyed.ref);
    KeyTag tag{};
    for (const Ref& ref : index.manifests) tag[0] += hash_numbers(ref.id.owner, ref.id.number);
    if (tries > kMostRenewals || (saved && saved->tag == tag && !is_saved_lost)) return index;
    const Result<Keyed> named = put_and_name(std::as_bytes(std::span(index.manifests)), kIndexKey,
                                             tag, saved ? saved->ref.id : ObjectId{});
    if (!named && named.error().code == ErrorCode::kCancelled) return fail(named.error());
    if (named) index.saved = saved = *named;
    if (!named || saved->tag == tag) return index;
    is_saved_lost = false;
  }
}

Result<> Steps::renew_index_if_complete() {
  return await_producers({})
      .and_then([&] { return find(kIndexKey); })
      .and_then([&](const std::optional<Keyed>& saved) { return renew_index(saved); })
      .map([](const Index& /*index*/) {});
}

tl::unexpected<Error> fail_in(const Shuffle& shuffle, Error error) {
  if (error.code == ErrorCode::kJobEnded) error.message = "it was freed, or its job has ended";
  error.message = fmt::format("shuffle \"{}\": {}", shuffle.job.label.substr(0, Job::kLongestLabel),
                              error.message);
  return fail(std::move(error));
}

Result<> check_shuffle(const Shuffle& shuffle) {
  if (shuffle.producers - 1 < Shuffle::kMostProducers &&
      shuffle.partitions - 1 < Shuffle::kMostPartitions && !shuffle.nodes.empty()) {
    return {};
  }
  return fail(ErrorCode::kInvalidArgument,
              fmt::format("a shuffle has 1 to {} producers, 1 to {} partitions, and a node",
                          Shuffle::kMostProducers, Shuffle::kMostPartitions));
}

Result<> check_number(std::string_view what, std::uint32_t number, std::uint32_t count) {
  if (number < count) return {};
  return fail(ErrorCode::kInvalidArgument,
              fmt::format("it has {0}s 0 to {1}, and no {0} {2}", what, count - 1, number));
}

std::vector<Address> members_up(const Session& session) {
  const std::shared_ptr<const PeerList> members = session.peers();
  std::vector<Address> nodes;
  for (const std::string& name : members->up) nodes.push_back(members->addresses.at(name));
  if (nodes.empty()) nodes.push_back(session.address());
  return nodes;
}

}  // namespace plasmid::shuffles
