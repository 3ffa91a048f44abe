// Saves a job. Its packs have new names, and it commits last, so at any moment the place has an
// earlier save or this one, whole. order.h says which of two saves is the later.
//
// Each of several parts writes its share of the objects, and then a *record* of its packs. A part
// that finds a record of every part goes on as a whole save, which need only write what those lack.
// Objects never change, so a record of any age is safe to use.
#include <fmt/core.h>

#include "client/archive/contents.h"
#include "client/archive/order.h"
#include "client/archive/parts.h"
#include "client/client_state.h"
#include "client/job_listing.h"

namespace plasmid::archive {
namespace {

constexpr std::uint64_t kLargestPack = 128 * kMiB;  // Unless it has only one object.
constexpr std::size_t kMostInPack = 32'768;
constexpr int kMostRounds = 32;

class Saver {
 public:
  Saver(Client& client, Session& session, Place& place, Deadline& deadline, const Job& job,
        SavePart part)
      : client_(client),
        session_(session),
        place_(place),
        deadline_(deadline),
        job_(job),
        part_(part),
        parts_(fmt::format("{}-{}", id_text(job.id), part.count)),
        contents_(client, session, deadline, job) {}
  Saver(const Saver&) = delete;
  Saver& operator=(const Saver&) = delete;
  ~Saver() { place_.remove(unpublished_); }

  Result<bool> save();

 private:
  Result<bool> save_part();
  Result<> save_whole(Rank rank);
  Result<> begin(Rank rank, bool is_of_part);
  std::optional<std::string_view> part_in(const File& file) const;
  Result<> use_records(std::optional<std::uint32_t> part);
  Result<> write_share(SavePart part);
  Result<> write_objects(std::span<const Ref> refs);
  Result<> write_pack(std::vector<SavedObject> objects, Bytes bytes);
  Result<> write_all();
  Result<> commit();
  Result<> publish(const std::string& name, Bytes bytes);
  Result<> with_room(const std::function<Result<>()>& write);
  std::string name_of(const SavedPack& pack) const {
    return SavedJob{.id = began_.generation}.name_of(pack);
  }

  Client& client_;
  Session& session_;
  Place& place_;
  Deadline& deadline_;
  const Job& job_;
  const SavePart part_;
  const std::string parts_;  // In the names of the records.
  Contents contents_;
  Rank began_;
  Ticket ticket_;
  std::vector<SavedPack> packs_;  // As in a record.
  std::vector<std::string> unpublished_;
};

// A later save removes the files of this one, whose next write may then fail.
Result<bool> Saver::save() {
  const Result<Rank> rank = next_rank(place_);
  if (!rank) return fail(rank.error());
  began_ = *rank;
  Result<bool> is_whole =
      part_.count > 1 ? save_part() : save_whole(began_).map([] { return true; });
  if (is_whole || is_whole.error().code != ErrorCode::kSystem) return is_whole;
  const Result<Files> files = Files::at(place_);
  if (!files || !files->covers(began_) || files->highest_spare()->ticket == ticket_)
    return is_whole;
  return settle(place_).map([] { return true; });
}

Result<> Saver::begin(Rank rank, bool is_of_part) {
  ticket_ = Ticket::at(rank, is_of_part);
  unpublished_.push_back(ticket_.name());
  return with_room([&] { return place_.write_ticket(ticket_.name()); }).and_then([&] {
    return contents_.list();
  });
}

// A part that is run again writes only what is new. The record of an earlier generation counts
// unless a save has covered it, or else a commit between two parts would leave neither to finish.
Result<bool> Saver::save_part() {
  const Result<Files> files =
      begin(began_, true)
          .and_then([&] { return use_records(part_.number); })
          .and_then([&] { return write_share(part_); })
          .and_then([&] {
            return publish(ticket_.name_of_record(parts_, part_.number),
                           SavedJob{.packs = std::exchange(packs_, {})}.encode());
          })
          .and_then([&] { return Files::at(place_); });
  if (!files) return fail(files.error());
  if (files->covers(began_)) return settle(place_).map([] { return true; });
  const std::vector<const File*> spares = files->spares();  // Only the lowest has surely succeeded.
  const Rank covered = spares.empty() ? Rank() : spares.front()->ticket.rank;
  Set<std::string_view> parts;
  for (const File& file : files->all()) {
    const Rank rank = file.ticket.rank;
    const std::optional<std::string_view> part = part_in(file);
    if (part && (rank.generation == began_.generation || rank > covered)) parts.insert(*part);
  }
  if (parts.size() < part_.count) return false;
  return save_whole(files->next_in(began_.generation)).map([] { return true; });
}

Result<> Saver::save_whole(Rank rank) {
  return begin(rank, false)
      .and_then([&] { return part_.count > 1 ? use_records(std::nullopt) : Result<>(); })
      .and_then([&] { return write_all(); })
      .and_then([&] { return commit(); });
}

// The part's number, if the file is a record of this job in as many parts.
std::optional<std::string_view> Saver::part_in(const File& file) const {
  std::string_view rest = std::string_view(file.name).substr(SavedJob().prefix().size());
  if (file.kind != File::Kind::kRecord || !rest.starts_with(parts_ + '-')) return std::nullopt;
  rest.remove_prefix(parts_.size() + 1);
  return rest.substr(0, rest.find('-'));
}

// What is damaged, has gone or is of another generation is written again.
Result<> Saver::use_records(std::optional<std::uint32_t> part) {
  const Result<Files> files = Files::at(place_);
  if (!files) return fail(files.error());
  Set<std::uint64_t> used;
  for (const File& file : files->all()) {
    const std::optional<std::string_view> number = part_in(file);
    if (!number || (part && *number != std::to_string(*part)) ||
        file.ticket.rank.generation != began_.generation) {
      continue;
    }
    const Result<std::optional<Buffer>> bytes = place_.read(file.name);
    if (!bytes) return fail(bytes.error());
    SavedJob record = SavedJob::decode(bytes->value_or(Buffer())).value_or(SavedJob());
    for (SavedPack& pack : record.packs) {
      if (files->can_use({.id = began_.generation}, pack) && used.insert(pack.number).second)
        packs_.push_back(std::move(pack));
    }
  }
  return {};
}

// Shares go by the objects' homes, so with a part on each node, in order, most bytes are local.
Result<> Saver::write_share(SavePart part) {
  std::vector<const ToSave*> all = contents_.objects();
  std::ranges::sort(all, {}, [](auto* it) { return std::tie(it->ref.home, it->ref.id); });
  Dealer dealer(part);
  for (const ToSave* object : all) dealer.expect(object->ref.size);
  const Set<std::string_view> done = ids_in(packs_);
  std::map<JobId, std::vector<Ref>> share;  // No pack has objects of two shuffles.
  for (const ToSave* object : all) {
    if (dealer.deals_here(object->ref.size) && !done.contains(object->ref.id.to_string()))
      share[object->shuffle].push_back(object->ref);
  }
  Result<> written;
  for (const auto& [shuffle, refs] : share) {
    for_each_part(refs, wire::kMostObjects,
                  [&](auto some) { written = written ? write_objects(some) : written; });
  }
  return written;
}

// A stream reads ahead only as far as the store has room. Small objects are copied out at once, so
// that the store need never hold a whole pack. Those that seem freed are left out.
Result<> Saver::write_objects(std::span<const Ref> refs) {
  const std::uint64_t most = std::min(kLargestPack, session_.capacity() / 8);
  Result<Stream> stream = client_.stream(refs, true, deadline_.left());
  std::vector<SavedObject> objects;
  Buffer gathered;
  const auto flush = [&] {
    Result<> written = write_pack(std::exchange(objects, {}), gathered);
    gathered.clear();
    return written;
  };
  while (true) {
    const auto next = stream.and_then([&](Stream& open) { return open.next(deadline_.left()); });
    if (!next) return fail(next.error());
    if (!*next) return flush();
    const auto& [ref, view] = **next;
    if (!view && seems_freed(view.error())) continue;
    if (!view) return fail(view.error());
    if (gathered.size() + ref.size > most || objects.size() == kMostInPack) {
      if (Result<> written = flush(); !written) return written;
    }
    SavedObject object{.size = ref.size, .key = ref.id.to_string()};
    if (ref.size > most / 2) {
      if (Result<> written = write_pack({std::move(object)}, view->bytes()); !written)
        return written;
      continue;
    }
    gathered.reserve(most);
    extend(gathered, view->bytes());
    objects.push_back(std::move(object));
  }
}

Result<> Saver::write_pack(std::vector<SavedObject> objects, Bytes bytes) {
  if (objects.empty()) return {};
  packs_.push_back({ticket_.number_of_pack(unpublished_.size()), std::move(objects)});
  const std::string name = unpublished_.emplace_back(name_of(packs_.back()));
  const auto write = [&] { return place_.write(name, std::span(&bytes, 1)); };
  if (Result<> written = with_room(write); written || !place_.is_full()) return written;
  std::erase_if(packs_, [&](const SavedPack& pack) {
    return pack.number >> Ticket::kPackBits != ticket_.attempt;
  });
  drop_recorded_packs(place_, ticket_);
  return write();
}

Result<> Saver::write_all() {
  for (int round = 0; round < kMostRounds; ++round) {
    const Result<bool> has_all = write_share({}).and_then([&] { return contents_.review(packs_); });
    if (!has_all || *has_all) return has_all.map([](bool /*has_all*/) {});
  }
  return fail(
      ErrorCode::kObjectFreed,
      "keys are overwritten faster than they can be saved: pause their writers, and save again");
}

// The shuffles of a job that has ended meanwhile were left out, so the catalog is asked once more.
Result<> Saver::commit() {
  const Result<Files> files =
      list_family(session_, job_.id, deadline_).and_then([&](auto&&) { return Files::at(place_); });
  if (!files) return fail(files.error());
  if (files->covers(began_)) return settle(place_);
  SavedJob saved = contents_.assemble(std::exchange(packs_, {}));
  saved.id = began_.generation;
  const Buffer manifest = saved.encode();
  const std::string spare = ticket_.name_of_spare(manifest);
  return publish(spare, manifest).and_then([&] { return settle(place_, spare, manifest); });
}

// A write that has failed may have taken effect, so the packs stay once this begins.
Result<> Saver::publish(const std::string& name, Bytes bytes) {
  unpublished_.clear();
  return with_room([&] { return place_.redeem(ticket_.name(), name, bytes); });
}

Result<> Saver::with_room(const std::function<Result<>()>& write) {
  if (Result<> written = write(); written || !place_.is_full()) return written;
  reclaim(place_, ticket_);
  return write();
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
        Client pinned = State::pin(session);
        return archive::Saver(pinned, *session, *place, deadline, job, part).save();
      });
}

}  // namespace plasmid
