// Loads a saved job. Until the last step that is an ordinary job of this connection's, under
// another label, so a load that fails or is killed leaves nothing. That step follows a check of the
// whole job against the manifest.
//
// Several parts need not run at once, so they share a detached job, which they find by its label.
// Each reports to a tally, and the last takes that step.
#include <fmt/core.h>

#include <algorithm>

#include "client/archive/contents.h"
#include "client/archive/order.h"
#include "client/archive/parts.h"
#include "client/archive/plan.h"
#include "client/archive/tally.h"
#include "client/client_state.h"
#include "client/job_listing.h"
#include "client/keys.h"
#include "client/put/new_objects.h"
#include "wire/save_messages.h"

namespace plasmid::archive {
namespace {

constexpr int kMostHomes = 8;  // For one object. A full one may take --full-timeout to refuse it.
constexpr int kMostWithoutNode = 3;  // Tries. The view of the members may lag behind the first.
constexpr int kMostSaves = 8;        // That one load begins, if each is replaced while it is read.

bool is_same(const SavedObject& saved, const Ref& ref) {
  return saved.size == ref.size && saved.checksum == ref.checksum;
}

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
        part_(part) {}

  Result<> load_whole();
  Result<> load_part();
  bool has_missed_a_pack() const { return has_missed_a_pack_; }

 private:
  using Objects = std::vector<std::size_t>;  // Places in one pack.

  Result<bool> is_loading();
  Result<> take_part();
  Result<> make_shuffles();
  Result<> load_share();
  Result<> load_own(const PlannedPack& pack, Objects objects);
  Result<> skip_loaded(const PlannedPack& pack, Objects& objects);
  Result<> load_pieces(const PlannedPack& pack, const Objects& objects);
  Result<std::vector<Ref>> put(const Job& job, const PlannedPack& pack, const Objects& objects);
  Result<> put_some(const Job& job, const PlannedPack& pack, const Objects& objects,
                    std::span<const Bytes> bytes, std::span<Ref> refs, Objects rest);
  Result<> name_producers(std::size_t shuffle);
  Result<> check_shuffle(std::size_t shuffle);
  Result<> check_own();
  Result<> finish();
  void abandon(std::span<const Ref> refs) {
    if (!refs.empty()) std::ignore = client_.start_free(refs);
  }
  tl::unexpected<Error> damaged(std::string_view name, std::string_view how) const {
    return fail(ErrorCode::kObjectCorrupt, fmt::format("{} {}", place_.url_of(name), how));
  }
  tl::unexpected<Error> incomplete() const;

  Client& client_;
  Session& session_;
  Place& place_;
  Deadline& deadline_;
  const SavedJob& saved_;
  const Job& job_;
  const SavePart part_;
  const std::vector<Address> nodes_ = shuffles::members_up(session_);
  Overflow overflow_{nodes_};
  std::optional<Tally> tally_;  // Only with several parts.
  std::vector<Shuffle> shuffles_;
  std::vector<Loaded> loaded_;
  bool has_missed_a_pack_ = false;
};

tl::unexpected<Error> Loader::incomplete() const {
  const std::string remedy =
      tally_ ? fmt::format("run `plasmid jobs --end {}`, and then every part", id_text(job_.id))
             : "load it";
  return fail(ErrorCode::kObjectLost,
              fmt::format("some of what has been loaded is lost or freed: {} again", remedy));
}

// `rest` are places in `objects`. They get as many of their further copies as there are nodes for,
// so if one of those goes meanwhile, they are put again.
Result<> Loader::put_some(const Job& job, const PlannedPack& pack, const Objects& objects,
                          std::span<const Bytes> bytes, std::span<Ref> refs, Objects rest) {
  const std::uint64_t wanted = pack.placing(objects[rest.front()]).copies;
  std::optional<Error> error;
  for (int tries = 0; !rest.empty(); ++tries) {
    if (error && !(error->code == ErrorCode::kStoreFull && tries < kMostHomes) &&
        !(error->code == ErrorCode::kNodeUnreachable && wanted > 1 && tries < kMostWithoutNode)) {
      return fail(*error);
    }
    std::vector<Bytes> buffers;
    std::vector<Address> homes;
    PutOptions options{.wait = deadline_.left(), .job = job};
    for (const std::size_t i : rest) {
      const Address& planned = pack.homes[objects[i]];
      const std::optional<Address> home = overflow_.home_for(planned, bytes[objects[i]].size());
      if (error && !home) return fail(*error);
      buffers.push_back(bytes[objects[i]]);
      homes.push_back(home.value_or(planned));
      // The node then frees it if this process dies before it has asked for that key.
      if (pack.shuffle == PlannedPack::kOwn)
        options.keys.push_back(pack.saved->objects[objects[i]].key);
    }
    options.copies = static_cast<std::uint32_t>(
        std::clamp<std::uint64_t>(wanted, 1, shuffles::members_up(session_).size()));
    const auto made = save_without_naming(session_, Sources::each_of(buffers), homes, options);
    const Objects tried = std::exchange(rest, {});
    error.reset();
    for (std::size_t i = 0; i < made.size(); ++i) {
      refs[tried[i]] = made[i].value_or(Ref());
      if (made[i]) continue;
      rest.push_back(tried[i]);
      if (made[i].error().code == ErrorCode::kStoreFull)
        overflow_.note_refusal(homes[i], buffers[i].size());
      if (!error || error->code == ErrorCode::kStoreFull) error = made[i].error();
    }
  }
  return {};
}

// All of them, or none.
Result<std::vector<Ref>> Loader::put(const Job& job, const PlannedPack& pack,
                                     const Objects& objects) {
  const std::string name = saved_.name_of(*pack.saved);
  const Result<std::optional<Buffer>> file = place_.read(name);
  if (!file) return fail(file.error());
  has_missed_a_pack_ = !*file;
  if (!*file) return damaged(name, "is missing, or a later save has replaced this one");
  Bytes rest = **file;
  std::vector<Bytes> bytes;
  for (const SavedObject& object : pack.saved->objects) {
    if (object.size > rest.size()) return damaged(name, "is cut off");
    bytes.push_back(std::exchange(rest, rest.subspan(object.size)).first(object.size));
  }
  if (!rest.empty()) return damaged(name, "is too long");
  std::vector<Ref> refs(objects.size());
  std::map<std::uint64_t, Objects> by_copies;
  for (std::size_t i = 0; i < objects.size(); ++i)
    by_copies[pack.placing(objects[i]).copies].push_back(i);
  Result<> done;
  for (auto next = by_copies.begin(); done && next != by_copies.end(); ++next)
    done = put_some(job, pack, objects, bytes, refs, std::move(next->second));
  for (std::size_t i = 0; done && i < refs.size(); ++i) {
    if (!is_same(pack.saved->objects[objects[i]], refs[i])) done = damaged(name, "is damaged");
  }
  if (done) return refs;
  std::erase(refs, Ref());
  abandon(refs);
  return fail(done.error());
}

// A part that is run again needs no room for what its last attempt has loaded.
Result<> Loader::skip_loaded(const PlannedPack& pack, Objects& objects) {
  constexpr std::size_t kMostInQuestion = 2048;
  std::vector<std::string_view> keys;
  for (const std::size_t i : objects) keys.emplace_back(pack.saved->objects[i].key);
  Map<std::string, Ref> named;
  for (std::span<const std::string_view> rest = keys; !rest.empty();) {
    const auto some = rest.first(std::min(rest.size(), kMostInQuestion));
    rest = rest.subspan(some.size());
    const Result<std::vector<Keyed>> found = find_keys(session_, job_.id, some, deadline_);
    if (!found) return fail(found.error());
    for (const Keyed& each : *found) named.emplace(each.key, each.ref);
  }
  std::erase_if(objects, [&](std::size_t i) {
    const auto found = named.find(pack.saved->objects[i].key);
    return found != named.end() && is_same(pack.saved->objects[i], found->second);
  });
  return {};
}

Result<> Loader::load_own(const PlannedPack& pack, Objects objects) {
  if (Result<> asked = tally_ ? skip_loaded(pack, objects) : Result<>(); !asked || objects.empty())
    return asked;
  const Result<std::vector<Ref>> refs = put(job_, pack, objects);
  if (!refs) return fail(refs.error());
  if (const Result<bool> may_name = tally_ ? tally_->announce(*refs) : true; may_name != true) {
    abandon(*refs);
    return may_name.map([](bool /*may_name*/) {});
  }
  std::vector<KeyWrite> writes;
  for (const std::size_t i : objects) {
    const SavedObject& object = pack.saved->objects[i];
    writes.push_back({object.key, (*refs)[writes.size()], object.tag});
  }
  const Result<std::vector<Keyed>> named = client_.write_keys(job_, writes, deadline_.left());
  if (!named) return fail(named.error());
  for (std::size_t i = 0; i < objects.size(); ++i) {
    if (!is_same(pack.saved->objects[objects[i]], (*named)[i].ref))
      return fail(key_exists(writes[i].key, (*named)[i].ref));
  }
  return {};
}

// After a failed offer, the objects may be the winner's, and are left for the shuffle's end.
Result<> Loader::load_pieces(const PlannedPack& pack, const Objects& objects) {
  const auto earlier = tally_ ? tally_->find_pack(pack.saved->number) : std::nullopt;
  if (!earlier) return fail(earlier.error());
  Result<std::vector<Ref>> refs =
      *earlier ? **earlier : put(shuffles_[pack.shuffle].job, pack, objects);
  if (refs && tally_ && !*earlier) {
    const std::vector<Ref> own = std::move(*refs);
    refs = tally_->offer_pack(pack.saved->number, own);
    if (refs && *refs != own) abandon(own);
  }
  if (!refs) return fail(refs.error());
  if (refs->size() != objects.size()) return damaged(kManifestName, "makes no sense");
  for (std::size_t i = 0; i < objects.size(); ++i)
    loaded_.push_back({pack.shuffle, pack.first + objects[i], (*refs)[i]});
  return {};
}

// Its packs fix the number of a shuffle's groups, so a smaller cluster has several on a node.
Result<> Loader::make_shuffles() {
  for (const SavedShuffle& saved : saved_.shuffles) {
    if (saved.groups == 0 ||
        saved.groups > std::min<std::uint64_t>(saved.partitions, wire::kMostNodes))
      return damaged(kManifestName, "makes no sense");
    ShuffleOptions options{deadline_.left(), static_cast<std::uint32_t>(saved.producers),
                           static_cast<std::uint32_t>(saved.partitions)};
    for (std::size_t group = 0; group < saved.groups; ++group)
      options.nodes.push_back(nodes_[group % nodes_.size()]);
    Result<Shuffle> shuffle = client_.shuffle(job_, saved.name, options);
    if (!shuffle) return fail(shuffle.error());
    shuffles_.push_back(std::move(*shuffle));
  }
  return {};
}

// Large objects go first, since small ones fit in what they leave. All pass through this node's
// store, so if that will be tight, it gets its own objects last, from a second reading.
Result<> Loader::load_share() {
  const std::uint64_t capacity = session_.capacity();
  const Plan plan =
      Plan::of(saved_, nodes_, saved_.quota != 0 ? std::min(saved_.quota, capacity) : capacity);
  Dealer dealer(part_);
  for (const PlannedPack& pack : plan.packs) dealer.expect(pack.size);
  std::vector<const PlannedPack*> share;
  for (const PlannedPack& pack : plan.packs) {
    if (dealer.deals_here(pack.size)) share.push_back(&pack);
  }
  std::ranges::stable_sort(share, std::greater(), &PlannedPack::largest);
  const bool is_tight = !tally_ && plan.fullest <= capacity &&
                        plan.fullest + (2 * plan.largest) > capacity - (capacity / 32);
  for (const bool is_second : {false, true}) {
    for (const PlannedPack* pack : share) {
      Objects objects;
      for (std::size_t i = 0; i < pack->homes.size(); ++i) {
        const bool is_put_off = is_tight && pack->homes[i] == session_.address();
        if (pack->saved->objects[i].is_used() && is_put_off == is_second) objects.push_back(i);
      }
      if (objects.empty()) continue;
      Result<> done = pack->shuffle == PlannedPack::kOwn ? load_own(*pack, std::move(objects))
                                                         : load_pieces(*pack, objects);
      if (!done) return done;
    }
  }
  return {};
}

Result<> Loader::load_whole() {
  return make_shuffles().and_then([&] { return load_share(); }).and_then([&] { return finish(); });
}

Result<bool> Loader::is_loading() {
  return list_family(session_, job_.id, deadline_).map([&](const auto& family) {
    return family.front().label_text() == job_.label;
  });
}

// Whatever fails, running this part again goes on with the load. If another attempt has finished
// it meanwhile, the tally has ended, and the job is its users' to change.
Result<> Loader::load_part() {
  Result<> done = take_part();
  return done || is_loading() != false ? done : Result<>();
}

// A tally that is made after the end would know nothing of it, so the label is read once it exists.
Result<> Loader::take_part() {
  const Result<bool> is_under_way =
      Tally::open(client_, job_, part_, deadline_).and_then([&](Tally made) {
        tally_.emplace(std::move(made));
        return is_loading();
      });
  if (!is_under_way) return fail(is_under_way.error());
  if (!*is_under_way) return tally_->end();
  const Result<bool> is_last =
      tally_->note_place(place_)
          .and_then([&] {
            return refuse_rivals(client_, session_, place_, job_.label, part_, deadline_);
          })
          .and_then([&] { return make_shuffles(); })
          .and_then([&] { return tally_->has_report(); })
          .and_then([&](bool has_report) { return has_report ? Result<>() : load_share(); })
          .and_then([&] { return tally_->report(loaded_); });
  Result<> done = is_last.and_then([&](bool is_finisher) -> Result<> {
    if (!is_finisher) return {};
    return tally_->read_reports()
        .map([&](std::vector<Loaded> all) { loaded_ = std::move(all); })
        .and_then([&] { return finish(); })
        .and_then([&] { return tally_->end(); });
  });
  return !done && done.error().code == ErrorCode::kObjectLost ? incomplete() : done;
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
    if (named->tag != producer.tag) {
      return shuffles::fail_in(shuffles_[shuffle],
                               {ErrorCode::kKeyExists,
                                "a producer has written other pieces than the save has",
                                {},
                                std::make_shared<Ref>(named->ref)});
    }
  }
  return saved.written.size() == saved.producers ? steps.renew_index_if_complete() : Result<>();
}

Result<> Loader::check_shuffle(std::size_t shuffle) {
  Result<std::vector<Ref>> refs = client_.refs(shuffles_[shuffle].job, deadline_.left());
  if (!refs) return fail(refs.error());
  std::ranges::sort(*refs);
  const auto is_there = [&](const Loaded& each) {
    return each.shuffle != shuffle || std::ranges::binary_search(*refs, each.ref);
  };
  return std::ranges::all_of(loaded_, is_there) ? Result<>() : incomplete();
}

// The listing of refs fails if any is lost. Of the objects without keys, only those are freed that
// the load itself has made.
Result<> Loader::check_own() {
  Result<std::vector<Ref>> made = tally_ ? tally_->announced() : std::vector<Ref>();
  const auto keys = made.and_then([&](auto&&) { return client_.refs(job_, deadline_.left()); })
                        .and_then([&](auto&&) { return client_.keys(job_, {}, deadline_.left()); });
  if (!keys) return fail(keys.error());
  for (const SavedPack& pack : saved_.packs) {
    for (const SavedObject& object : pack.objects) {
      if (!object.is_used()) continue;
      const auto found = std::ranges::lower_bound(*keys, object.key, {}, &Keyed::key);
      if (found == keys->end() || found->key != object.key) return incomplete();
      if (!is_same(object, found->ref)) return fail(key_exists(object.key, found->ref));
    }
  }
  Set<ObjectId> named;
  for (const Keyed& each : *keys) named.insert(each.ref.id);
  std::erase_if(*made, [&](const Ref& ref) { return named.contains(ref.id); });
  return made->empty() ? Result<>() : client_.free(*made, deadline_.left());
}

Result<> Loader::finish() {
  Result<> done;
  for (std::size_t i = 0; done && i < shuffles_.size(); ++i) done = name_producers(i);
  for (std::size_t i = 0; done && i < shuffles_.size(); ++i) done = check_shuffle(i);
  if (done) done = check_own();
  if (!done) return done.error().code == ErrorCode::kObjectLost ? incomplete() : done;
  Call call(session_);
  call.send(wire::DetachJob{0, job_.id}, saved_.label);
  return call.wait_for<wire::Done>(deadline_, 0).map([&](auto /*none*/) {
    session_.set_own_job(job_.id, false);
  });
}

Result<Job> make_job_for(Session& session, const SavedJob& saved, SavePart part,
                         Deadline& deadline) {
  JobOptions options{.wait = deadline.left(), .quota = saved.quota, .detached = part.count > 1};
  if (saved.copies != 0) options.copies = static_cast<std::uint32_t>(saved.copies);
  return make_job(session, label_while_loading(saved, part), options, true);
}

Result<Job> load_one_part(Client& client, Session& session, Place& place, Deadline& deadline,
                          const SavedJob& saved, SavePart part) {
  return refuse_rivals(client, session, place, label_while_loading(saved, part), part, deadline)
      .and_then([&] { return make_job_for(session, saved, part, deadline); })
      .and_then([&](const Job& job) {
        return Loader(client, session, place, deadline, saved, job, part).load_part().and_then([&] {
          return client.find_job(id_text(job.id), deadline.left());
        });
      });
}

// If a later save removes the packs, that one is loaded instead.
Result<Job> load_at_once(Client& client, Session& session, Place& place, Deadline& deadline,
                         SavedJob saved) {
  for (int saves = 1;; ++saves) {
    Result<Job> job = make_job_for(session, saved, {}, deadline);
    if (!job) return job;
    Loader loader(client, session, place, deadline, saved, *job, {});
    const Result<> loaded = loader.load_whole();
    if (loaded) {
      job->label = saved.label;
      job->detached = true;
      return job;
    }
    std::ignore = client.end_job(*job, {.timeout = std::chrono::seconds(1),
                                        .before_waiting = deadline.left().before_waiting});
    if (!loader.has_missed_a_pack() || saves == kMostSaves) return fail(loaded.error());
    Result<SavedJob> later = read_latest_save(place);
    if (!later || later->encode() == saved.encode()) return fail(loaded.error());
    saved = std::move(*later);
  }
}

}  // namespace
}  // namespace plasmid::archive

namespace plasmid {

Result<Job> Client::load(const std::string& url, const Wait& wait, SavePart part) {
  const auto session = state_->session(wait);
  Deadline deadline(wait);
  const auto place =
      archive::check_part(part).and_then([&] { return archive::Place::at(url, deadline); });
  auto saved = place.and_then([&](const auto& at) { return archive::read_latest_save(*at); });
  if (!saved) return fail(saved.error());
  Client pinned = State::pin(session);
  return part.count > 1
             ? archive::load_one_part(pinned, *session, **place, deadline, *saved, part)
             : archive::load_at_once(pinned, *session, **place, deadline, std::move(*saved));
}

}  // namespace plasmid
