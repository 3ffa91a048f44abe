// Saves a job. Its packs have new names, and the manifest is replaced last, so at any moment the
// place has the earlier save or this one, whole.
#include <fmt/core.h>

#include "client/archive/format.h"
#include "client/archive/place.h"
#include "client/client_state.h"
#include "client/shuffle/format.h"
#include "wire/save_messages.h"

namespace plasmid::archive {
namespace {

constexpr std::uint64_t kLargestPack = 128 * kMiB;  // Unless it has only one object.
constexpr std::size_t kMostInPack = 32'768;

struct ToSave {
  Ref ref;
  SavedObject saved;
};

class Saver {
 public:
  Saver(Client& client, Session& session, Place& place, Deadline& deadline)
      : client_(client), session_(session), place_(place), deadline_(deadline) {}

  Result<> save(const Job& job);

 private:
  Result<std::vector<wire::JobInfo>> list_family(JobId job);
  Result<> save_packs(const Job& job);
  Result<> save_own(const Job& job);
  Result<> save_shuffle(const Job& child);
  Result<> write(std::span<const ToSave> objects, bool may_be_freed, std::vector<SavedPack>& packs);
  std::span<const ToSave> take_pack(std::span<const ToSave>& rest) const;
  Result<PendingGet> start_get(std::span<const ToSave> objects);

  Client& client_;
  Session& session_;
  Place& place_;
  Deadline& deadline_;
  SavedJob saved_{.id = os::unpredictable<std::uint64_t>()};
};

std::vector<std::string> pack_names_of(const SavedJob& job) {
  std::vector<std::string> names;
  names.reserve(job.pack_count);
  for (std::uint64_t number = 0; number < job.pack_count; ++number)
    names.push_back(job.name_of({number}));
  return names;
}

// A write that has failed may have taken effect, so the packs stay once that of the manifest
// begins.
Result<> Saver::save(const Job& job) {
  const Result<std::optional<Buffer>> before = place_.read(kManifestName);
  if (!before) return fail(before.error());
  if (Result<> written = save_packs(job); !written) {
    place_.remove(pack_names_of(saved_));
    return written;
  }
  const Buffer manifest = saved_.encode();
  return place_.write(kManifestName, std::array{Bytes(manifest)}).map([&] {
    if (const auto earlier = SavedJob::decode(before->value_or(Buffer())))
      place_.remove(pack_names_of(*earlier));
  });
}

Result<std::vector<wire::JobInfo>> Saver::list_family(JobId job) {
  Call call(session_);
  call.send(wire::ListFamily{0, job});
  return call.wait_for<wire::JobList>(deadline_, std::nullopt).map([](auto totals) {
    std::vector<wire::JobInfo> family;
    for (const wire::JobTotal& total : totals) family.push_back(total.job);
    return family;
  });
}

// The objects of a job that ends meanwhile look freed, and would make an empty save.
Result<> Saver::save_packs(const Job& job) {
  const Result<std::vector<wire::JobInfo>> family = list_family(job.id);
  if (!family) return fail(family.error());
  for (const wire::JobInfo& each : *family) {
    const Job member{each.id, std::string(each.label_text()), each.copies};
    if (each.id == job.id) {
      saved_.label = member.label;
      saved_.copies = each.has_default_copies != 0 ? 0 : each.copies;
      saved_.quota = each.quota;
    }
    if (Result<> done = each.id == job.id ? save_own(member) : save_shuffle(member); !done)
      return done;
  }
  return list_family(job.id).map([](const auto& /*family*/) {});
}

// The keys are read last, so that an object which is getting its key is not saved without it.
Result<> Saver::save_own(const Job& job) {
  const Result<std::vector<Ref>> refs = client_.refs(job, deadline_.left());
  if (!refs) return fail(refs.error());
  Result<std::vector<Keyed>> keys = client_.keys(job, {}, deadline_.left());
  if (!keys) return fail(keys.error());
  Set<ObjectId> named;
  for (const Keyed& each : *keys) named.insert(each.ref.id);
  std::vector<ToSave> objects;
  for (const Ref& ref : *refs) {
    if (named.contains(ref.id)) continue;
    const std::string key = ref.id.to_string();
    if (std::ranges::binary_search(*keys, key, {}, &Keyed::key)) {
      return fail(ErrorCode::kInvalidArgument,
                  fmt::format("object {} would get its id for a key, which another has", key));
    }
    objects.push_back({ref, {ref.size, ref.checksum, key}});
  }
  for (auto& [key, ref, tag] : *keys)
    objects.push_back({ref, {ref.size, ref.checksum, std::move(key), tag}});
  std::ranges::sort(objects, {}, [](const ToSave& object) { return object.ref.id; });
  return write(objects, true, saved_.packs);
}

// Only the attempts that have won are saved. The layout and the index are made anew.
Result<> Saver::save_shuffle(const Job& child) {
  const Result<std::vector<Keyed>> keys = client_.keys(child, {}, deadline_.left());
  if (!keys) return fail(keys.error());
  const auto layout = std::ranges::find(*keys, shuffles::kLayoutKey, &Keyed::key);
  if (layout == keys->end()) return {};
  SavedShuffle& shuffle = saved_.shuffles.emplace_back(SavedShuffle{
      child.label, layout->tag[0] >> 32U, layout->tag[0] & UINT32_MAX, layout->tag[1]});
  std::vector<ToSave> objects;
  for (const Keyed& each : *keys) {
    if (!each.key.starts_with(shuffles::kManifestPrefix)) continue;
    const Result<View> manifest = client_.get(each.ref, {deadline_.left()});
    if (!manifest) return fail(manifest.error());
    SavedProducer& producer = shuffle.written.emplace_back(SavedProducer{each.key, each.tag});
    const std::vector<Ref> packs = shuffles::load_all<Ref>(manifest->bytes());
    for (const Ref& ref : packs) {
      const std::uint64_t group = producer.objects.size() * shuffle.groups / packs.size();
      if (ref.id != ObjectId{}) objects.push_back({ref, {ref.size, ref.checksum, {}, {}, group}});
      producer.objects.push_back(ref.id != ObjectId{} ? objects.size() : 0);
    }
  }
  return write(objects, false, shuffle.packs);
}

std::span<const ToSave> Saver::take_pack(std::span<const ToSave>& rest) const {
  const std::uint64_t most = std::min(kLargestPack, session_.capacity() / 8);
  std::size_t count = 0;
  for (std::uint64_t bytes = 0; count < std::min(rest.size(), kMostInPack); ++count) {
    bytes += Layout(rest[count].ref.size).footprint();
    if (count > 0 && bytes > most) break;
  }
  return std::exchange(rest, rest.subspan(count)).first(count);
}

Result<PendingGet> Saver::start_get(std::span<const ToSave> objects) {
  std::vector<Ref> refs;
  for (const ToSave& object : objects) refs.push_back(object.ref);
  return client_.start_get(refs);
}

// The next pack is fetched while this one is written, unless the two might not fit together.
Result<> Saver::write(std::span<const ToSave> objects, bool may_be_freed,
                      std::vector<SavedPack>& packs) {
  std::optional<Result<PendingGet>> ahead;
  for (auto next = take_pack(objects); !next.empty();) {
    Result<PendingGet> get = ahead ? *std::exchange(ahead, {}) : start_get(next);
    const auto views = get.and_then([&](PendingGet& open) { return open.wait(deadline_.left()); });
    if (!views) return fail(views.error());
    SavedPack& pack = packs.emplace_back(SavedPack{saved_.pack_count++});
    std::vector<Bytes> parts;
    for (std::size_t i = 0; i < next.size(); ++i) {
      const Result<View>& view = (*views)[i];
      if (!view && may_be_freed && view.error().code == ErrorCode::kObjectFreed) continue;
      if (!view) return fail(view.error());
      parts.push_back(view->bytes());
      pack.objects.push_back(next[i].saved);
    }
    const std::uint64_t first_size = next.front().ref.size;
    next = take_pack(objects);
    if (!next.empty() && std::max(first_size, next.front().ref.size) < session_.capacity() / 8)
      ahead = start_get(next);
    if (Result<> written = place_.write(saved_.name_of(pack), parts); !written) return written;
  }
  return {};
}

}  // namespace
}  // namespace plasmid::archive

namespace plasmid {

Result<> Client::save(const Job& job, const std::string& url, const Wait& wait) {
  Deadline deadline(wait);
  return archive::Place::at(url, deadline).and_then([&](const auto& place) {
    return archive::Saver(*this, *state_->session, *place, deadline).save(job);
  });
}

}  // namespace plasmid
