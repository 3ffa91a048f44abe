// Loads a saved job. Until the last step that is an ordinary job of this connection's, under
// another label, so a load that fails or is killed leaves nothing.
#include <fmt/core.h>

#include <queue>

#include "client/archive/format.h"
#include "client/archive/place.h"
#include "client/client_state.h"
#include "client/shuffle/steps.h"
#include "wire/save_messages.h"

namespace plasmid::archive {
namespace {

class Loader {
 public:
  Loader(Client& client, Session& session, Place& place, Deadline& deadline, const SavedJob& saved)
      : client_(client), session_(session), place_(place), deadline_(deadline), saved_(saved) {
    for (const Address& node : shuffles::members_up(session)) loads_.emplace(0, node);
  }

  Result<> fill(const Job& job);
  Result<> detach(const Job& job);

 private:
  using Load = std::pair<std::uint64_t, Address>;

  Result<> load_shuffle(const Job& job, const SavedShuffle& saved);
  // A shuffle's objects go to its `nodes`.
  Result<std::vector<Ref>> load(const Job& job, const SavedPack& pack,
                                std::span<const Address> nodes);
  Address least_loaded(std::uint64_t size);
  tl::unexpected<Error> damaged(std::string_view name, std::string_view how) const {
    return fail(ErrorCode::kObjectCorrupt, fmt::format("{} {}", place_.url_of(name), how));
  }

  Client& client_;
  Session& session_;
  Place& place_;
  Deadline& deadline_;
  const SavedJob& saved_;
  std::priority_queue<Load, std::vector<Load>, std::greater<>> loads_;
};

Address Loader::least_loaded(std::uint64_t size) {
  if (loads_.empty()) return session_.address();
  const auto [bytes, node] = loads_.top();
  loads_.pop();
  loads_.emplace(bytes + Layout(size).footprint(), node);
  return node;
}

Result<std::vector<Ref>> Loader::load(const Job& job, const SavedPack& pack,
                                      std::span<const Address> nodes) {
  const std::string name = saved_.name_of(pack);
  const Result<std::optional<Buffer>> file = place_.read(name);
  if (!file) return fail(file.error());
  if (!*file) return damaged(name, "is missing, or a later save has replaced this one");
  Bytes rest = **file;
  std::vector<Bytes> buffers;
  std::vector<Address> homes;
  for (const SavedObject& object : pack.objects) {
    if (object.size > rest.size()) return damaged(name, "is cut off");
    buffers.push_back(std::exchange(rest, rest.subspan(object.size)).first(object.size));
    homes.push_back(nodes.empty() ? least_loaded(object.size) : nodes[object.group % nodes.size()]);
  }
  if (!rest.empty()) return damaged(name, "is too long");
  std::vector<Ref> refs;
  for (const Result<Ref>& made :
       client_.scatter(buffers, homes, {.wait = deadline_.left(), .job = job})) {
    if (!made) return fail(made.error());
    if (made->checksum != pack.objects[refs.size()].checksum) return damaged(name, "is damaged");
    refs.push_back(*made);
  }
  return refs;
}

Result<> Loader::fill(const Job& job) {
  for (const SavedPack& pack : saved_.packs) {
    const auto named = load(job, pack, {}).and_then([&](const std::vector<Ref>& refs) {
      std::vector<KeyWrite> writes;
      writes.reserve(refs.size());
      for (const SavedObject& object : pack.objects)
        writes.push_back({object.key, refs[writes.size()], object.tag});
      return client_.write_keys(job, writes, deadline_.left());
    });
    if (!named) return fail(named.error());
  }
  for (const SavedShuffle& shuffle : saved_.shuffles) {
    if (Result<> loaded = load_shuffle(job, shuffle); !loaded) return loaded;
  }
  return {};
}

// Its packs fix the number of groups, so a smaller cluster has several on a node.
Result<> Loader::load_shuffle(const Job& job, const SavedShuffle& saved) {
  if (saved.groups == 0 ||
      saved.groups > std::min<std::uint64_t>(saved.partitions, wire::kMostNodes))
    return damaged(kManifestName, "makes no sense");
  ShuffleOptions options{deadline_.left(), static_cast<std::uint32_t>(saved.producers),
                         static_cast<std::uint32_t>(saved.partitions)};
  const std::vector<Address> members = shuffles::members_up(session_);
  for (std::size_t group = 0; group < saved.groups; ++group)
    options.nodes.push_back(members.empty() ? session_.address() : members[group % members.size()]);
  const Result<Shuffle> shuffle = client_.shuffle(job, saved.name, options);
  if (!shuffle) return fail(shuffle.error());
  std::vector<Ref> objects(1);
  for (const SavedPack& pack : saved.packs) {
    const Result<std::vector<Ref>> refs = load(shuffle->job, pack, shuffle->nodes);
    if (!refs) return fail(refs.error());
    objects.insert(objects.end(), refs->begin(), refs->end());
  }
  const Wait wait = deadline_.left();
  shuffles::Steps steps(client_, *shuffle, wait);
  for (const SavedProducer& producer : saved.written) {
    std::vector<Ref> manifest;
    for (const std::uint64_t number : producer.objects) {
      if (number >= objects.size()) return damaged(kManifestName, "makes no sense");
      manifest.push_back(objects[number]);
    }
    const auto named =
        steps.put_and_name(std::as_bytes(std::span(manifest)), producer.key, producer.tag);
    if (!named) return fail(named.error());
  }
  return saved.written.size() == saved.producers ? steps.renew_index_if_complete() : Result<>();
}

Result<> Loader::detach(const Job& job) {
  Call call(session_);
  call.send(wire::DetachJob{0, job.id}, saved_.label);
  return call.wait_for<wire::Done>(deadline_, 0).map([&](auto /*none*/) {
    session_.set_own_job(job.id, false);
  });
}

Result<SavedJob> read_manifest(Place& place, const std::string& url) {
  const Result<std::optional<Buffer>> manifest = place.read(kManifestName);
  if (!manifest) return fail(manifest.error());
  if (!*manifest) {
    return fail(ErrorCode::kInvalidArgument,
                fmt::format("there is no save at {}: it has no {}", url, kManifestName));
  }
  return SavedJob::decode(**manifest).map_error([&](const Error& error) {
    return Error{error.code, fmt::format("{}: {}", place.url_of(kManifestName), error.message)};
  });
}

}  // namespace
}  // namespace plasmid::archive

namespace plasmid {

Result<Job> Client::load(const std::string& url, const Wait& wait) {
  Deadline deadline(wait);
  const auto place = archive::Place::at(url, deadline);
  const auto saved =
      place.and_then([&](const auto& at) { return archive::read_manifest(*at, url); });
  if (!saved) return fail(saved.error());
  JobOptions options{.wait = deadline.left(), .quota = saved->quota};
  if (saved->copies != 0) options.copies = static_cast<std::uint32_t>(saved->copies);
  const std::string meanwhile = ("loading " + saved->label).substr(0, Job::kLongestLabel);
  Result<Job> made = job(meanwhile, options);
  if (!made) return made;
  archive::Loader loader(*this, *state_->session, **place, deadline, *saved);
  const Result<> loaded = loader.fill(*made).and_then([&] { return loader.detach(*made); });
  if (!loaded) {
    std::ignore =
        end_job(*made, {.timeout = std::chrono::seconds(1), .before_waiting = wait.before_waiting});
    return fail(loaded.error());
  }
  made->label = saved->label;
  made->detached = true;
  return made;
}

}  // namespace plasmid
