#include "client/archive/contents.h"

#include <fmt/core.h>

#include <unordered_map>

#include "client/job_listing.h"
#include "client/shuffle/format.h"
#include "wire/save_messages.h"

namespace plasmid::archive {
namespace {

ToSave to_save(const Keyed& keyed) { return {.ref = keyed.ref, .tag = keyed.tag, .has_key = true}; }

// Moves the packs of the job or of one shuffle into a manifest.
class Assembler {
 public:
  explicit Assembler(std::vector<SavedPack> packs) : packs_(std::move(packs)) {}

  void want(const ToSave& object, const std::string& key, std::uint64_t groups, Placing placing) {
    placing.home = homes_.try_emplace(object.ref.home, homes_.size() + 1).first->second;
    wanted_[object.ref.id.to_string()] = {object.ref.size, object.ref.checksum, key, object.tag,
                                          placing.number(groups)};
  }

  // Those that have what has been wanted since the last call.
  std::vector<SavedPack> take_packs() {
    std::vector<SavedPack> taken;
    const auto is_wanted = [&](const SavedObject& object) { return wanted_.contains(object.key); };
    std::uint64_t count = 0;
    for (SavedPack& pack : packs_) {
      if (std::ranges::none_of(pack.objects, is_wanted)) continue;
      for (SavedObject& object : pack.objects) {
        auto found = wanted_.extract(object.key);
        ++count;
        if (found) numbers_[object.key] = count;
        object = found ? std::move(found.mapped())
                       : SavedObject{.size = object.size, .placing = SavedObject::kUnused};
      }
      taken.push_back(std::exchange(pack, {}));
    }
    return taken;
  }

  // Among the objects of those packs, from one on.
  std::uint64_t number_of(const ToSave& object) const {
    return numbers_.at(object.ref.id.to_string());
  }

 private:
  std::vector<SavedPack> packs_;
  std::unordered_map<std::string, SavedObject> wanted_;
  Map<std::string, std::uint64_t> numbers_;
  Map<Address, std::uint64_t> homes_;
};

}  // namespace

Set<std::string_view> ids_in(std::span<const SavedPack> packs) {
  Set<std::string_view> ids;
  for (const SavedPack& pack : packs) {
    for (const SavedObject& object : pack.objects) ids.insert(object.key);
  }
  return ids;
}

Result<> Contents::list() {
  own_.clear();
  shuffles_.clear();
  const Result<std::vector<wire::JobInfo>> family = list_family(session_, job_.id, deadline_);
  if (!family) return fail(family.error());
  for (const wire::JobInfo& each : *family) {
    if (each.id == job_.id) info_ = each;
    const Job member{each.id, std::string(each.label_text()), each.copies};
    if (Result<> done = each.id == job_.id ? list_own() : list_shuffle(member); !done) return done;
  }
  return {};
}

// The keys are read last, so that an object which is getting its key is not saved without it.
Result<> Contents::list_own() {
  const Result<std::vector<Ref>> refs = client_.refs(job_, deadline_.left());
  if (!refs) return fail(refs.error());
  Result<std::vector<Keyed>> keys = client_.keys(job_, {}, deadline_.left());
  if (!keys) return fail(keys.error());
  Set<ObjectId> named;
  for (Keyed& each : *keys) {
    named.insert(each.ref.id);
    own_.emplace_hint(own_.end(), std::move(each.key), to_save(each));
  }
  for (const Ref& ref : *refs) {
    if (named.contains(ref.id) || own_.emplace(ref.id.to_string(), ToSave{ref}).second) continue;
    return fail(
        ErrorCode::kInvalidArgument,
        fmt::format("object {} would get its id for a key, which another has", ref.id.to_string()));
  }
  return {};
}

// Only the attempts that have won are saved. The layout and the index are made anew. A producer's
// manifest is freed when the shuffle is, or when a rerun takes its place.
Result<> Contents::list_shuffle(const Job& child) {
  constexpr int kMostListings = 32;
  shuffles_.erase(child.id);
  for (int listings = 1;; ++listings) {
    const Result<std::vector<Keyed>> keys = client_.keys(child, {}, deadline_.left());
    if (!keys) return keys.error().code == ErrorCode::kJobEnded ? Result<>() : fail(keys.error());
    const auto layout = std::ranges::find(*keys, shuffles::kLayoutKey, &Keyed::key);
    if (layout == keys->end()) return {};
    ListedShuffle shuffle{
        child, {child.label, layout->tag[0] >> 32U, layout->tag[0] & UINT32_MAX, layout->tag[1]}};
    Result<> listed = list_producers(shuffle, *keys);
    if (listed) shuffles_.emplace(child.id, std::move(shuffle));
    if (listed || !seems_freed(listed.error()) || listings == kMostListings) return listed;
  }
}

Result<> Contents::list_producers(ListedShuffle& shuffle, std::span<const Keyed> keys) {
  for (const Keyed& each : keys) {
    if (!each.key.starts_with(shuffles::kManifestPrefix)) continue;
    const Result<View> manifest = client_.get(each.ref, {deadline_.left()});
    if (!manifest) return fail(manifest.error());
    SavedProducer& producer = shuffle.saved.written.emplace_back(SavedProducer{each.key, each.tag});
    const std::vector<Ref> packs = shuffles::load_all<Ref>(manifest->bytes());
    for (const Ref& ref : packs) {
      const std::uint64_t group = producer.objects.size() * shuffle.saved.groups / packs.size();
      if (ref.id != ObjectId{}) shuffle.objects.push_back({ref, shuffle.job.id, group});
      producer.objects.push_back(ref.id != ObjectId{} ? shuffle.objects.size() : 0);
    }
  }
  return {};
}

std::vector<const ToSave*> Contents::objects() const {
  std::vector<const ToSave*> all;
  all.reserve(own_.size());
  for (const auto& [key, object] : own_) all.push_back(&object);
  for (const auto& [id, shuffle] : shuffles_) {
    for (const ToSave& object : shuffle.objects) all.push_back(&object);
  }
  return all;
}

Result<bool> Contents::review(std::span<const SavedPack> packs) {
  const Set<std::string_view> written = ids_in(packs);
  const auto is_written = [&](const ToSave& it) { return written.contains(it.ref.id.to_string()); };
  std::vector<Job> changed;
  for (const auto& [id, shuffle] : shuffles_) {
    if (!std::ranges::all_of(shuffle.objects, is_written)) changed.push_back(shuffle.job);
  }
  for (const Job& child : changed) {
    if (Result<> listed = list_shuffle(child); !listed) return fail(listed.error());
  }
  return review_own(written).map([&] {
    return std::ranges::all_of(objects(), [&](const ToSave* it) { return is_written(*it); });
  });
}

// An object without a key may have been listed in the middle of its put, which has since given it
// a key or taken it back.
Result<> Contents::review_own(const Set<std::string_view>& written) {
  Set<ObjectId> keyless;
  Set<std::string> lacking;
  bool lacks_keyless = false;
  for (const auto& [key, object] : own_) {
    if (!object.has_key) keyless.insert(object.ref.id);
    if (written.contains(object.ref.id.to_string())) continue;
    if (object.has_key) lacking.insert(key);
    lacks_keyless = lacks_keyless || !object.has_key;
  }
  if (keyless.empty() && lacking.empty()) return {};
  Result<std::vector<Ref>> refs;
  if (!keyless.empty()) refs = client_.refs(job_, deadline_.left());
  if (!refs && lacks_keyless) return fail(refs.error());
  const Result<std::vector<Keyed>> keys = client_.keys(job_, {}, deadline_.left());
  if (!keys) return fail(keys.error());
  if (refs) std::ranges::sort(*refs);
  std::erase_if(own_, [&](const auto& entry) {
    const auto& [key, object] = entry;
    return object.has_key ? lacking.contains(key)
                          : refs && !std::ranges::binary_search(*refs, object.ref);
  });
  for (const Keyed& each : *keys) {
    const bool was_keyless = keyless.contains(each.ref.id);
    if (was_keyless) own_.erase(each.ref.id.to_string());
    if (was_keyless || lacking.contains(each.key)) own_.insert_or_assign(each.key, to_save(each));
  }
  return {};
}

SavedJob Contents::assemble(std::vector<SavedPack> packs) const {
  SavedJob saved{.label = std::string(info_.label_text()),
                 .copies = info_.has_default_copies != 0 ? 0U : info_.copies,
                 .quota = info_.quota};
  Assembler assembler(std::move(packs));
  for (const auto& [key, object] : own_) {
    const std::uint64_t copies = copies_of(object.ref.id.owner);
    assembler.want(object, key, 1, {.copies = copies > info_.copies ? copies : 0});
  }
  saved.packs = assembler.take_packs();
  saved.pack_count = saved.packs.size();
  for (const auto& [id, listed] : shuffles_) {
    SavedShuffle& shuffle = saved.shuffles.emplace_back(listed.saved);
    for (const ToSave& object : listed.objects)
      assembler.want(object, {}, shuffle.groups, {object.group});
    shuffle.packs = assembler.take_packs();
    saved.pack_count += shuffle.packs.size();
    for (SavedProducer& producer : shuffle.written) {
      for (std::uint64_t& number : producer.objects)
        number = number == 0 ? 0 : assembler.number_of(listed.objects[number - 1]);
    }
  }
  return saved;
}

}  // namespace plasmid::archive
