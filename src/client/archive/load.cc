// Loads a saved job. Until the last step that is an ordinary job of this connection's, under
// another label, so a load that fails or is killed leaves nothing.
//
// Several parts need not run at once, so they share a detached job, which they find by its label.
// Each writes the refs that it has made to a shuffle, the *tally*, and the last takes that step.
#include <fmt/core.h>

#include <algorithm>
#include <queue>

#include "client/archive/format.h"
#include "client/archive/parts.h"
#include "client/archive/place.h"
#include "client/client_state.h"
#include "client/job_listing.h"
#include "client/shuffle/steps.h"
#include "wire/save_messages.h"

namespace plasmid::archive {
namespace {

constexpr std::string_view kLastPartKey = "last";  // In the tally. Its tag is that part's number.

// An object of a shuffle.
struct Loaded {
  std::uint64_t shuffle = 0;
  std::uint64_t number = 0;
  Ref ref;
};

class Loader {
 public:
  Loader(Client& client, Session& session, Place& place, Deadline& deadline, const SavedJob& saved,
         const Job& job, SavePart part)
      : client_(client),
        session_(session),
        place_(place),
        deadline_(deadline),
        saved_(saved),
        job_(job),
        part_(part),
        dealer_(part) {
    for (const Address& node : shuffles::members_up(session)) loads_.emplace(0, node);
  }

  Result<> load_whole();
  Result<> load_part();

 private:
  using Load = std::pair<std::uint64_t, Address>;

  Result<> make_shuffles();
  Result<> load_share();
  // A shuffle's objects go to its `nodes`. Gives zeros for objects that are unused, or another
  // part's.
  Result<std::vector<Ref>> load(const Job& job, const SavedPack& pack,
                                std::span<const Address> nodes);
  Address least_loaded(std::uint64_t size);
  Result<bool> report(const Shuffle& tally);
  Result<> read_tally(const Shuffle& tally);
  Result<> check_keys();
  Result<> name_producers(std::size_t shuffle);
  Result<> finish();
  tl::unexpected<Error> damaged(std::string_view name, std::string_view how) const {
    return fail(ErrorCode::kObjectCorrupt, fmt::format("{} {}", place_.url_of(name), how));
  }

  Client& client_;
  Session& session_;
  Place& place_;
  Deadline& deadline_;
  const SavedJob& saved_;
  const Job& job_;
  const SavePart part_;
  Dealer dealer_;
  std::priority_queue<Load, std::vector<Load>, std::greater<>> loads_;
  std::vector<Shuffle> shuffles_;
  std::vector<Loaded> loaded_;
};

std::uint64_t size_of(const SavedPack& pack) {
  std::uint64_t size = 0;
  for (const SavedObject& object : pack.objects) size += object.size;
  return size;
}

Address Loader::least_loaded(std::uint64_t size) {
  const auto [bytes, node] = loads_.top();
  loads_.pop();
  loads_.emplace(bytes + Layout(size).footprint(), node);
  return node;
}

// Every part chooses the homes of all objects, so that together they fill the nodes evenly.
Result<std::vector<Ref>> Loader::load(const Job& job, const SavedPack& pack,
                                      std::span<const Address> nodes) {
  std::vector<Ref> refs(pack.objects.size());
  std::vector<std::size_t> used;
  std::vector<Address> homes;
  for (std::size_t i = 0; i < refs.size(); ++i) {
    const SavedObject& object = pack.objects[i];
    if (object.group == SavedObject::kUnused) continue;
    used.push_back(i);
    homes.push_back(nodes.empty() ? least_loaded(object.size) : nodes[object.group % nodes.size()]);
  }
  if (!dealer_.deals_here(size_of(pack))) return refs;
  const std::string name = saved_.name_of(pack);
  const Result<std::optional<Buffer>> file = place_.read(name);
  if (!file) return fail(file.error());
  if (!*file) return damaged(name, "is missing, or a later save has replaced this one");
  Bytes rest = **file;
  std::vector<Bytes> buffers;
  for (const SavedObject& object : pack.objects) {
    if (object.size > rest.size()) return damaged(name, "is cut off");
    const Bytes bytes = std::exchange(rest, rest.subspan(object.size)).first(object.size);
    if (object.group != SavedObject::kUnused) buffers.push_back(bytes);
  }
  if (!rest.empty()) return damaged(name, "is too long");
  const auto made = client_.scatter(buffers, homes, {.wait = deadline_.left(), .job = job});
  for (std::size_t i = 0; i < made.size(); ++i) {
    if (!made[i]) return fail(made[i].error());
    if (made[i]->checksum != pack.objects[used[i]].checksum) return damaged(name, "is damaged");
    refs[used[i]] = *made[i];
  }
  return refs;
}

// Its packs fix the number of a shuffle's groups, so a smaller cluster has several on a node.
Result<> Loader::make_shuffles() {
  const std::vector<Address> members = shuffles::members_up(session_);
  for (const SavedShuffle& saved : saved_.shuffles) {
    if (saved.groups == 0 ||
        saved.groups > std::min<std::uint64_t>(saved.partitions, wire::kMostNodes))
      return damaged(kManifestName, "makes no sense");
    ShuffleOptions options{deadline_.left(), static_cast<std::uint32_t>(saved.producers),
                           static_cast<std::uint32_t>(saved.partitions)};
    for (std::size_t group = 0; group < saved.groups; ++group)
      options.nodes.push_back(members[group % members.size()]);
    Result<Shuffle> shuffle = client_.shuffle(job_, saved.name, options);
    if (!shuffle) return fail(shuffle.error());
    shuffles_.push_back(std::move(*shuffle));
  }
  return {};
}

Result<> Loader::load_share() {
  for (const SavedPack& pack : saved_.packs) dealer_.expect(size_of(pack));
  for (const SavedShuffle& shuffle : saved_.shuffles) {
    for (const SavedPack& pack : shuffle.packs) dealer_.expect(size_of(pack));
  }
  for (const SavedPack& pack : saved_.packs) {
    const auto named = load(job_, pack, {}).and_then([&](const std::vector<Ref>& refs) {
      std::vector<KeyWrite> writes;
      for (std::size_t i = 0; i < refs.size(); ++i) {
        if (refs[i].is_of_job())
          writes.push_back({pack.objects[i].key, refs[i], pack.objects[i].tag});
      }
      return client_.write_keys(job_, writes, deadline_.left());
    });
    if (!named) return fail(named.error());
  }
  for (std::size_t i = 0; i < shuffles_.size(); ++i) {
    std::uint64_t number = 0;
    for (const SavedPack& pack : saved_.shuffles[i].packs) {
      const Result<std::vector<Ref>> refs = load(shuffles_[i].job, pack, shuffles_[i].nodes);
      if (!refs) return fail(refs.error());
      for (const Ref& ref : *refs) {
        if (++number; ref.is_of_job()) loaded_.push_back({i, number, ref});
      }
    }
  }
  return {};
}

Result<> Loader::load_whole() {
  return make_shuffles().and_then([&] { return load_share(); }).and_then([&] { return finish(); });
}

// Whatever fails, running this part again goes on with the load.
Result<> Loader::load_part() {
  const Result<Shuffle> tally = make_shuffles().and_then(
      [&] { return client_.shuffle(job_, job_.label, {deadline_.left(), part_.count, 1}); });
  const auto reported = tally.and_then([&](const Shuffle& it) {
    return client_.find_key(it.job, shuffles::key_of(part_.number), deadline_.left());
  });
  if (!reported) return fail(reported.error());
  if (Result<> loaded = *reported ? Result<>() : load_share(); !loaded) return loaded;
  const Result<bool> is_last = report(*tally);
  if (!is_last && is_last.error().code != ErrorCode::kJobEnded &&
      is_last.error().code != ErrorCode::kObjectFreed) {  // A put that races an end gives either.
    return fail(is_last.error());
  }
  if (!is_last || !*is_last) return {};
  return read_tally(*tally)
      .and_then([&] { return check_keys(); })
      .and_then([&] { return finish(); })
      .and_then([&] { return client_.free_shuffle(*tally, deadline_.left()); });
}

// Tells whether this part is to finish the load. If another has, the tally has ended.
Result<bool> Loader::report(const Shuffle& tally) {
  const Wait wait = deadline_.left();
  shuffles::Steps steps(client_, tally, wait);
  const ShufflePiece piece{0, std::as_bytes(std::span(loaded_))};
  Result<bool> won = client_.write_shuffle(tally, part_.number, std::span(&piece, 1), wait);
  if (!won) return won;
  const Result<> all = steps.await_producers({});
  if (!all)
    return all.error().code == ErrorCode::kTimeout ? Result<bool>(false) : fail(all.error());
  return steps.put_and_name({}, kLastPartKey, {part_.number}).map([&](const Keyed& last) {
    return last.tag[0] == part_.number;
  });
}

Result<> Loader::read_tally(const Shuffle& tally) {
  loaded_.clear();
  for (Result<ShuffleReader> reader = client_.read_shuffle(tally, 0);;) {
    const auto item = reader.and_then([&](ShuffleReader& it) { return it.next(deadline_.left()); });
    if (!item || !*item) return item.map([](const auto& /*none*/) {});
    std::ranges::copy(shuffles::load_all<Loaded>((*item)->view.bytes()),
                      std::back_inserter(loaded_));
  }
}

// A part that has failed may have left objects without their keys, and what a part has loaded may
// since have been lost or freed. Once the job has its own label, both are its users' doing.
Result<> Loader::check_keys() {
  const auto incomplete = [&] {
    return fail(
        ErrorCode::kObjectLost,
        fmt::format("some of what the parts have loaded is lost or freed: run `plasmid jobs "
                    "--end {}`, and then every part again",
                    id_text(job_.id)));
  };
  Result<std::vector<Ref>> refs = client_.refs(job_, deadline_.left());
  if (!refs && refs.error().code == ErrorCode::kObjectLost) return incomplete();
  const auto keys = refs.and_then([&](auto&&) { return client_.keys(job_, {}, deadline_.left()); });
  const auto now =
      keys.and_then([&](auto&&) { return client_.find_job(id_text(job_.id), deadline_.left()); });
  if (!now) return fail(now.error());
  if (now->label != job_.label) return {};
  for (const SavedPack& pack : saved_.packs) {
    for (const SavedObject& object : pack.objects) {
      if (object.group == SavedObject::kUnused) continue;
      const auto found = std::ranges::lower_bound(*keys, object.key, {}, &Keyed::key);
      if (found == keys->end() || found->key != object.key) return incomplete();
    }
  }
  Set<ObjectId> named;
  for (const Keyed& each : *keys) named.insert(each.ref.id);
  std::erase_if(*refs, [&](const Ref& ref) { return named.contains(ref.id); });
  return client_.free(*refs, deadline_.left());
}

Result<> Loader::name_producers(std::size_t shuffle) {
  const SavedShuffle& saved = saved_.shuffles[shuffle];
  Map<std::uint64_t, Ref> objects{{0, Ref()}};
  for (const Loaded& each : loaded_) {
    if (each.shuffle == shuffle) objects.emplace(each.number, each.ref);
  }
  const Wait wait = deadline_.left();
  shuffles::Steps steps(client_, shuffles_[shuffle], wait);
  for (const SavedProducer& producer : saved.written) {
    std::vector<Ref> manifest;
    for (const std::uint64_t number : producer.objects) {
      if (!objects.contains(number)) return damaged(kManifestName, "makes no sense");
      manifest.push_back(objects.at(number));
    }
    const auto named =
        steps.put_and_name(std::as_bytes(std::span(manifest)), producer.key, producer.tag);
    if (!named) return fail(named.error());
  }
  return saved.written.size() == saved.producers ? steps.renew_index_if_complete() : Result<>();
}

Result<> Loader::finish() {
  for (std::size_t shuffle = 0; shuffle < shuffles_.size(); ++shuffle) {
    if (Result<> named = name_producers(shuffle); !named) return named;
  }
  Call call(session_);
  call.send(wire::DetachJob{0, job_.id}, saved_.label);
  return call.wait_for<wire::Done>(deadline_, 0).map([&](auto /*none*/) {
    session_.set_own_job(job_.id, false);
  });
}

// The parts of one load find their job by this. A long label is cut between two characters.
std::string label_while_loading(const SavedJob& saved, SavePart part) {
  const std::string which =
      part.count > 1 ? fmt::format(" in {} parts, {:x}", part.count, checksum_of(saved.encode()))
                     : "";
  const std::string label = "loading " + saved.label;
  std::size_t end = std::min(label.size(), Job::kLongestLabel - which.size());
  while ((static_cast<std::uint8_t>(label[end]) & 0xc0U) == 0x80) --end;
  return label.substr(0, end) + which;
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

Result<Job> Client::load(const std::string& url, const Wait& wait, SavePart part) {
  const auto session = state_->session(wait);
  Deadline deadline(wait);
  const auto place =
      archive::check_part(part).and_then([&] { return archive::Place::at(url, deadline); });
  const auto saved =
      place.and_then([&](const auto& at) { return archive::read_manifest(*at, url); });
  if (!saved) return fail(saved.error());
  const bool is_shared = part.count > 1;
  JobOptions options{.wait = deadline.left(), .quota = saved->quota, .detached = is_shared};
  if (saved->copies != 0) options.copies = static_cast<std::uint32_t>(saved->copies);
  const std::string meanwhile = archive::label_while_loading(*saved, part);
  Result<Job> made = make_job(*session, meanwhile, options, is_shared);
  if (!made) return made;
  archive::Loader loader(*this, *session, **place, deadline, *saved, *made, part);
  if (is_shared)
    return loader.load_part().and_then(
        [&] { return find_job(id_text(made->id), deadline.left()); });
  if (const Result<> loaded = loader.load_whole(); !loaded) {
    std::ignore =
        end_job(*made, {.timeout = std::chrono::seconds(1), .before_waiting = wait.before_waiting});
    return fail(loaded.error());
  }
  made->label = saved->label;
  made->detached = true;
  return made;
}

}  // namespace plasmid
