// Saves a job. Its packs have new names, and the manifest is replaced last, so at any moment the
// place has the earlier save or this one, whole.
//
// Each of several parts writes its share of the objects, and then a *record* of its packs. A part
// that finds a record of every part writes whatever they lack, and then the manifest. Objects never
// change, so a record of any age is safe to use.
#include <fmt/core.h>

#include "client/archive/format.h"
#include "client/archive/parts.h"
#include "client/archive/place.h"
#include "client/client_state.h"
#include "client/job_listing.h"
#include "client/shuffle/format.h"
#include "wire/save_messages.h"

namespace plasmid::archive {
namespace {

constexpr std::uint64_t kLargestPack = 128 * kMiB;  // Unless it has only one object.
constexpr std::size_t kMostInPack = 32'768;
constexpr int kMostRounds = 32;
constexpr std::string_view kSpare = "manifest.spare";  // After a save's prefix.

struct ToSave {
  Ref ref;
  SavedObject saved;
  std::size_t shuffle = 0;   // From one on. Zero for the job's own.
  std::uint64_t number = 0;  // In its shuffle, once the manifest has it.
};

class Saver {
 public:
  Saver(Client& client, Session& session, Place& place, Deadline& deadline, SavePart part)
      : client_(client), session_(session), place_(place), deadline_(deadline), part_(part) {}
  Saver(const Saver&) = delete;
  Saver& operator=(const Saver&) = delete;
  ~Saver() { place_.remove(unpublished_); }

  Result<bool> save(const Job& job);

 private:
  using Objects = std::span<const ToSave* const>;

  Result<std::vector<wire::JobInfo>> list_family(JobId job);
  Result<std::uint64_t> read_last_id(std::span<const std::string> names);
  Result<> list(const Job& job);
  Result<> list_own(const Job& job);
  Result<> list_shuffle(const Job& child);
  Result<bool> write_part(const Job& job);
  Result<> use_records(std::span<const std::string> names, const std::string& prefix);
  Result<> write_share(SavePart part);
  Result<> write_rest(const Job& job);
  Objects take_pack(Objects& rest) const;
  Result<PendingGet> start_get(Objects objects);
  Result<> publish(std::string_view name, const SavedJob& contents);
  void assemble();
  Result<> commit(const Job& job);
  Result<> restore_later_save();

  Client& client_;
  Session& session_;
  Place& place_;
  Deadline& deadline_;
  const SavePart part_;
  SavedJob saved_;  // Until assemble(), a producer's numbers are places in `objects_`, plus one.
  std::vector<ToSave> objects_;
  std::vector<SavedPack> packs_;  // As in a record: each object's id is in place of its key.
  std::vector<std::string> unpublished_;
};

Result<bool> Saver::save(const Job& job) {
  return place_.list()
      .and_then([&](const auto& names) { return read_last_id(names); })
      .and_then([&](std::uint64_t last) {
        saved_.id = last + 1;
        return list(job);
      })
      .and_then([&] { return part_.count > 1 ? write_part(job) : true; })
      .and_then([&](bool is_last) -> Result<bool> {
        if (!is_last) return false;
        return write_rest(job).and_then([&] { return commit(job); }).map([] { return true; });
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

// Ids never go back, though the manifest may be lost or old: any file shows that the save before
// its own has ended. Its own may not have, so that id is used again.
Result<std::uint64_t> Saver::read_last_id(std::span<const std::string> names) {
  std::uint64_t highest = 1;
  for (const std::string& name : names)
    highest = std::max(highest, SavedJob::id_in(name).value_or(0));
  return place_.read(kManifestName).map([&](const std::optional<Buffer>& bytes) {
    const Result<SavedJob> last = SavedJob::decode(bytes ? Bytes(*bytes) : Bytes());
    return std::max(last ? last->id : 0, highest - 1);
  });
}

Result<> Saver::list(const Job& job) {
  const Result<std::vector<wire::JobInfo>> family = list_family(job.id);
  if (!family) return fail(family.error());
  for (const wire::JobInfo& each : *family) {
    const Job member{each.id, std::string(each.label_text()), each.copies};
    if (each.id == job.id) {
      saved_.label = member.label;
      saved_.copies = each.has_default_copies != 0 ? 0 : each.copies;
      saved_.quota = each.quota;
    }
    if (Result<> done = each.id == job.id ? list_own(member) : list_shuffle(member); !done)
      return done;
  }
  return {};
}

// The keys are read last, so that an object which is getting its key is not saved without it.
Result<> Saver::list_own(const Job& job) {
  const Result<std::vector<Ref>> refs = client_.refs(job, deadline_.left());
  if (!refs) return fail(refs.error());
  Result<std::vector<Keyed>> keys = client_.keys(job, {}, deadline_.left());
  if (!keys) return fail(keys.error());
  Set<ObjectId> named;
  for (const Keyed& each : *keys) named.insert(each.ref.id);
  for (const Ref& ref : *refs) {
    if (named.contains(ref.id)) continue;
    const std::string key = ref.id.to_string();
    if (std::ranges::binary_search(*keys, key, {}, &Keyed::key)) {
      return fail(ErrorCode::kInvalidArgument,
                  fmt::format("object {} would get its id for a key, which another has", key));
    }
    objects_.push_back({ref, {ref.size, ref.checksum, key}});
  }
  for (auto& [key, ref, tag] : *keys)
    objects_.push_back({ref, {ref.size, ref.checksum, std::move(key), tag}});
  return {};
}

// Only the attempts that have won are saved. The layout and the index are made anew.
Result<> Saver::list_shuffle(const Job& child) {
  const Result<std::vector<Keyed>> keys = client_.keys(child, {}, deadline_.left());
  if (!keys) return fail(keys.error());
  const auto layout = std::ranges::find(*keys, shuffles::kLayoutKey, &Keyed::key);
  if (layout == keys->end()) return {};
  SavedShuffle& shuffle = saved_.shuffles.emplace_back(SavedShuffle{
      child.label, layout->tag[0] >> 32U, layout->tag[0] & UINT32_MAX, layout->tag[1]});
  for (const Keyed& each : *keys) {
    if (!each.key.starts_with(shuffles::kManifestPrefix)) continue;
    const Result<View> manifest = client_.get(each.ref, {deadline_.left()});
    if (!manifest) return fail(manifest.error());
    SavedProducer& producer = shuffle.written.emplace_back(SavedProducer{each.key, each.tag});
    const std::vector<Ref> packs = shuffles::load_all<Ref>(manifest->bytes());
    for (const Ref& ref : packs) {
      const std::uint64_t group = producer.objects.size() * shuffle.groups / packs.size();
      if (ref.id != ObjectId{})
        objects_.push_back({ref, {ref.size, ref.checksum, {}, {}, group}, saved_.shuffles.size()});
      producer.objects.push_back(ref.id != ObjectId{} ? objects_.size() : 0);
    }
  }
  return {};
}

// Tells whether every part has a record now. A part that is run again writes only what is new.
Result<bool> Saver::write_part(const Job& job) {
  const std::string all = fmt::format("{}{}-{}-", saved_.prefix(), id_text(job.id), part_.count);
  const std::string own = fmt::format("{}{}-", all, part_.number);
  const auto names =
      place_.list()
          .and_then([&](const auto& before) { return use_records(before, own); })
          .and_then([&] { return write_share(part_); })
          .and_then([&] {
            return publish(fmt::format("{}{:x}.part", own, os::unpredictable<std::uint64_t>()),
                           {.packs = std::exchange(packs_, {})});
          })
          .and_then([&] { return place_.list(); });
  if (!names) return fail(names.error());
  Set<std::string> parts;
  for (const std::string& name : *names) {
    if (name.starts_with(all) && name.ends_with(".part"))
      parts.insert(name.substr(0, name.rfind('-')));
  }
  if (parts.size() < part_.count) return false;
  return use_records(*names, all).map([] { return true; });
}

// What is damaged or has gone is written again. REQUIRES: `names` are sorted.
Result<> Saver::use_records(std::span<const std::string> names, const std::string& prefix) {
  for (const std::string& name : names) {
    if (!name.starts_with(prefix) || !name.ends_with(".part")) continue;
    const Result<std::optional<Buffer>> bytes = place_.read(name);
    if (!bytes) return fail(bytes.error());
    SavedJob record = SavedJob::decode(bytes->value_or(Buffer())).value_or(SavedJob());
    for (SavedPack& pack : record.packs) {
      if (std::ranges::binary_search(names, saved_.name_of(pack)))
        packs_.push_back(std::move(pack));
    }
  }
  return {};
}

Saver::Objects Saver::take_pack(Objects& rest) const {
  const std::uint64_t most = std::min(kLargestPack, session_.capacity() / 8);
  std::size_t count = 0;
  for (std::uint64_t bytes = 0; count < std::min(rest.size(), kMostInPack); ++count) {
    bytes += Layout(rest[count]->ref.size).footprint();
    if (count > 0 && (bytes > most || rest[count]->shuffle != rest[0]->shuffle)) break;
  }
  return std::exchange(rest, rest.subspan(count)).first(count);
}

Result<PendingGet> Saver::start_get(Objects objects) {
  std::vector<Ref> refs;
  for (const ToSave* object : objects) refs.push_back(object->ref);
  return client_.start_get(refs);
}

Set<std::string_view> ids_in(std::span<const SavedPack> packs) {
  Set<std::string_view> ids;
  for (const SavedPack& pack : packs) {
    for (const SavedObject& object : pack.objects) ids.insert(object.key);
  }
  return ids;
}

// Shares go by the objects' homes, so with a part on each node, in order, most bytes are local.
std::vector<const ToSave*> share_of(std::span<const ToSave> objects, SavePart part,
                                    std::span<const SavedPack> written) {
  std::vector<const ToSave*> all;
  Dealer dealer(part);
  for (const ToSave& object : objects) {
    all.push_back(&object);
    dealer.expect(object.ref.size);
  }
  std::ranges::sort(all, {}, [](auto* it) { return std::tie(it->ref.home, it->ref.id); });
  const Set<std::string_view> done = ids_in(written);
  std::vector<const ToSave*> share;
  for (const ToSave* object : all) {
    if (dealer.deals_here(object->ref.size) && !done.contains(object->ref.id.to_string()))
      share.push_back(object);
  }
  std::ranges::stable_sort(share, {}, &ToSave::shuffle);
  return share;
}

// The next pack is fetched while this one is written, unless the two might not fit together.
Result<> Saver::write_share(SavePart part) {
  const std::vector<const ToSave*> share = share_of(objects_, part, packs_);
  Objects rest = share;
  std::optional<Result<PendingGet>> ahead;
  for (Objects next = take_pack(rest); !next.empty();) {
    Result<PendingGet> get = ahead ? *std::exchange(ahead, {}) : start_get(next);
    const auto views = get.and_then([&](PendingGet& open) { return open.wait(deadline_.left()); });
    if (!views) return fail(views.error());
    SavedPack& pack = packs_.emplace_back(SavedPack{os::unpredictable<std::uint64_t>()});
    std::vector<Bytes> parts;
    for (std::size_t i = 0; i < next.size(); ++i) {
      const Result<View>& view = (*views)[i];
      if (!view && next[i]->shuffle == 0 && view.error().code == ErrorCode::kObjectFreed) continue;
      if (!view) return fail(view.error());
      parts.push_back(view->bytes());
      pack.objects.push_back({.size = next[i]->ref.size, .key = next[i]->ref.id.to_string()});
    }
    const std::uint64_t first_size = next.front()->ref.size;
    next = take_pack(rest);
    if (!next.empty() && std::max(first_size, next.front()->ref.size) < session_.capacity() / 8)
      ahead = start_get(next);
    const std::string& name = unpublished_.emplace_back(saved_.name_of(pack));
    if (Result<> written = place_.write(name, parts); !written) return written;
  }
  return {};
}

// An object that has been freed since the listing is left out, but its key may name another by now.
Result<> Saver::write_rest(const Job& job) {
  for (int round = 0; round < kMostRounds; ++round) {
    if (Result<> written = write_share({}); !written) return written;
    const Set<std::string_view> done = ids_in(packs_);
    std::vector<ToSave*> freed;
    for (ToSave& object : objects_) {
      if (!done.contains(object.ref.id.to_string())) freed.push_back(&object);
    }
    if (freed.empty()) return {};
    const Result<std::vector<Keyed>> keys = client_.keys(job, {}, deadline_.left());
    if (!keys) return fail(keys.error());
    bool is_overwritten = false;
    for (ToSave* object : freed) {
      const auto now = std::ranges::lower_bound(*keys, object->saved.key, {}, &Keyed::key);
      if (now == keys->end() || now->key != object->saved.key) continue;
      *object = {now->ref, {now->ref.size, now->ref.checksum, now->key, now->tag}};
      is_overwritten = true;
    }
    if (!is_overwritten) return {};
  }
  return fail(
      ErrorCode::kObjectFreed,
      "keys are overwritten faster than they can be saved: pause their writers, and save again");
}

// A write that has failed may have taken effect, so the packs stay once this begins.
Result<> Saver::publish(std::string_view name, const SavedJob& contents) {
  unpublished_.clear();
  const Buffer bytes = contents.encode();
  return place_.write(name, std::array{Bytes(bytes)});
}

// A pack may have objects that have been freed since, or that another pack has too.
void Saver::assemble() {
  Map<std::string, ToSave*> wanted;
  // An object that was listed without a key may have taken a later entry's.
  for (ToSave& object : objects_) wanted.insert_or_assign(object.ref.id.to_string(), &object);
  std::vector<std::uint64_t> counts(saved_.shuffles.size() + 1);
  for (SavedPack& pack : packs_) {
    const auto first = std::ranges::find_if(
        pack.objects, [&](const SavedObject& object) { return wanted.contains(object.key); });
    if (first == pack.objects.end()) continue;
    const std::size_t shuffle = wanted.at(first->key)->shuffle;
    for (SavedObject& object : pack.objects) {
      ++counts[shuffle];
      const auto found = wanted.find(object.key);
      object = {.size = object.size, .group = SavedObject::kUnused};
      if (found == wanted.end()) continue;
      object = std::move(found->second->saved);
      found->second->number = counts[shuffle];
      wanted.erase(found);
    }
    (shuffle == 0 ? saved_.packs : saved_.shuffles[shuffle - 1].packs).push_back(std::move(pack));
    ++saved_.pack_count;
  }
  for (SavedShuffle& shuffle : saved_.shuffles) {
    for (SavedProducer& producer : shuffle.written) {
      for (std::uint64_t& number : producer.objects)
        number = number == 0 ? 0 : objects_[number - 1].number;
    }
  }
}

// The objects of a job that has ended meanwhile looked freed, and would make an empty save. Files
// of this id and the next may be another's who is saving, so they are left to a later save.
Result<> Saver::commit(const Job& job) {
  assemble();
  const Result<std::vector<std::string>> names =
      list_family(job.id).and_then([&](auto&&) { return place_.list(); });
  const Result<std::uint64_t> last =
      names.and_then([&](const auto& all) { return read_last_id(all); });
  if (!last) return fail(last.error());
  if (*last + 1 != saved_.id && *last != saved_.id) {
    return fail(ErrorCode::kSystem,
                place_.url_of(kManifestName) + " has been replaced during this save: save again");
  }
  std::vector<std::string> outdated = *names;
  std::erase_if(outdated, [&](const std::string& name) {
    const std::optional<std::uint64_t> id = SavedJob::id_in(name);
    return !id || *id - saved_.id <= 1;
  });
  if (Result<> spare = publish(saved_.prefix() + std::string(kSpare), saved_); !spare) return spare;
  const Result<> published = publish(kManifestName, saved_);
  const Result<> restored = restore_later_save();
  if (published && restored) place_.remove(outdated);
  return published ? restored : published;
}

// After a pause, this save may have replaced the manifest of a later one, which has removed its
// packs. That one has written its spare first.
Result<> Saver::restore_later_save() {
  for (std::uint64_t current = saved_.id;;) {
    Result<std::vector<std::string>> spares = place_.list();
    if (!spares) return fail(spares.error());
    std::erase_if(*spares, [&](const std::string& name) {
      return !name.ends_with(kSpare) || SavedJob::id_in(name) <= current;
    });
    if (spares->empty()) return {};
    current = *SavedJob::id_in(spares->back());
    const Result<std::optional<Buffer>> bytes = place_.read(spares->back());
    if (!bytes) return fail(bytes.error());
    if (!*bytes) continue;  // A still later save has removed it.
    if (Result<> done = place_.write(kManifestName, std::array{Bytes(**bytes)}); !done) return done;
  }
}

}  // namespace

}  // namespace plasmid::archive

namespace plasmid {

Result<bool> Client::save(const Job& job, const std::string& url, const Wait& wait, SavePart part) {
  const auto session = state_->session(wait);
  Deadline deadline(wait);
  return archive::check_part(part)
      .and_then([&] { return archive::Place::at(url, deadline); })
      .and_then([&](const auto& place) {
        return archive::Saver(*this, *session, *place, deadline, part).save(job);
      });
}

}  // namespace plasmid
