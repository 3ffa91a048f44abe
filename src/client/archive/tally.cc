#include "client/archive/tally.h"

#include "client/archive/contents.h"
#include "client/job_listing.h"

namespace plasmid::archive {
namespace {

constexpr std::string_view kLoading = "loading ";
constexpr std::string_view kLastPartKey = "last";
constexpr std::string_view kPlaceKey = "place";
constexpr std::string_view kMadePrefix = "made/";

std::string key_of_pack(std::uint64_t pack) { return fmt::format("pack/{}", pack); }
std::string in_parts(SavePart part) { return fmt::format(" in {} parts, ", part.count); }

KeyTag tag_of(const Place& place) {
  const std::string identity = place.identity();
  return {checksum_of(std::as_bytes(std::span(identity)))};
}

Result<bool> is_load_from(Client& client, Session& session, const Job& job, const Place& place,
                          Deadline& deadline) {
  const auto family = list_family(session, job.id, deadline);
  if (!family) return fail(family.error());
  for (const wire::JobInfo& tally : *family) {
    if (tally.id == job.id || tally.label_text() != job.label) continue;
    return client.find_key({tally.id}, kPlaceKey, deadline.left()).map([&](const auto& found) {
      return found && found->tag == tag_of(place);
    });
  }
  return false;
}

}  // namespace

// A long label is cut between two characters.
std::string label_while_loading(const SavedJob& saved, SavePart part) {
  const std::string which =
      part.count > 1 ? fmt::format("{}{:x}", in_parts(part), checksum_of(saved.encode())) : "";
  const std::string label = std::string(kLoading) + saved.label;
  std::size_t end = std::min(label.size(), Job::kLongestLabel - which.size());
  while ((static_cast<std::uint8_t>(label[end]) & 0xc0U) == 0x80) --end;
  return label.substr(0, end) + which;
}

Result<> refuse_rivals(Client& client, Session& session, const Place& place,
                       const std::string& label, SavePart part, Deadline& deadline) {
  const Result<std::vector<Job>> jobs = client.jobs(deadline.left());
  if (!jobs) return fail(jobs.error());
  std::string ends;
  bool has_rival = false;
  for (const Job& job : *jobs) {
    if (!job.label.starts_with(kLoading) || job.label.find(in_parts(part)) == std::string::npos)
      continue;
    const Result<bool> is_of_place = is_load_from(client, session, job, place, deadline);
    if (!is_of_place && is_of_place.error().code != ErrorCode::kJobEnded)
      return fail(is_of_place.error());
    if (!is_of_place || !*is_of_place) continue;
    has_rival = has_rival || job.label != label;
    ends += fmt::format("`plasmid jobs --end {}`, ", id_text(job.id));
  }
  if (!has_rival) return {};
  return fail(ErrorCode::kInvalidArgument,
              fmt::format("other parts have begun to load another save from {}: run {}and then "
                          "every part again",
                          place.url_of(""), ends));
}

Result<Tally> Tally::open(Client& client, const Job& job, SavePart part, Deadline& deadline) {
  return client.shuffle(job, job.label, {deadline.left(), part.count, 1}).map([&](Shuffle made) {
    return Tally(client, std::move(made), part, deadline);
  });
}

Result<std::optional<Keyed>> Tally::find(std::string_view key) {
  return client_.find_key(shuffle_.job, key, deadline_.left());
}

Result<Keyed> Tally::write(std::string_view key, std::span<const Ref> refs, const KeyTag& tag) {
  const Wait wait = deadline_.left();
  return shuffles::Steps(client_, shuffle_, wait).put_and_name(std::as_bytes(refs), key, tag);
}

Result<std::vector<Ref>> Tally::read(const Keyed& list) {
  return client_.get(list.ref, {deadline_.left()}).map([](const View& view) {
    return shuffles::load_all<Ref>(view.bytes());
  });
}

Result<> Tally::note_place(const Place& place) {
  const Result<std::optional<Keyed>> found = find(kPlaceKey);
  if (!found || *found) return found.map([](const auto& /*key*/) {});
  return write(kPlaceKey, {}, tag_of(place)).map([](const Keyed& /*key*/) {});
}

Result<bool> Tally::announce(std::span<const Ref> refs) {
  return write(fmt::format("{}{:x}", kMadePrefix, os::unpredictable<std::uint64_t>()), refs)
      .and_then([&](const Keyed& /*key*/) { return find(kLastPartKey); })
      .map([](const std::optional<Keyed>& last) { return !last; });
}

Result<std::vector<Ref>> Tally::announced() {
  const Result<std::vector<Keyed>> lists =
      client_.keys(shuffle_.job, kMadePrefix, deadline_.left());
  if (!lists) return fail(lists.error());
  std::vector<Ref> all;
  for (const Keyed& list : *lists) {
    const Result<std::vector<Ref>> refs = read(list);
    if (!refs) return refs;
    all.insert(all.end(), refs->begin(), refs->end());
  }
  return all;
}

Result<std::optional<std::vector<Ref>>> Tally::find_pack(std::uint64_t pack) {
  const Result<std::optional<Keyed>> found = find(key_of_pack(pack));
  if (!found) return fail(found.error());
  if (!*found) return std::nullopt;
  return read(**found);
}

Result<std::vector<Ref>> Tally::offer_pack(std::uint64_t pack, std::span<const Ref> refs) {
  return write(key_of_pack(pack), refs).and_then([&](const Keyed& first) { return read(first); });
}

Result<bool> Tally::has_report() {
  return find(shuffles::key_of(part_.number)).map([](const auto& it) { return it.has_value(); });
}

Result<bool> Tally::report(std::span<const Loaded> loaded) {
  const Wait wait = deadline_.left();
  const ShufflePiece piece{0, std::as_bytes(loaded)};
  Result<bool> reported = has_report();
  if (reported && !*reported)
    reported = client_.write_shuffle(shuffle_, part_.number, std::span(&piece, 1), wait);
  if (!reported) return reported;
  const Result<> all = shuffles::Steps(client_, shuffle_, wait).await_producers({});
  if (!all)
    return all.error().code == ErrorCode::kTimeout ? Result<bool>(false) : fail(all.error());
  return write(kLastPartKey, {}, {part_.number}).map([&](const Keyed& last) {
    return last.tag[0] == part_.number;
  });
}

Result<std::vector<Loaded>> Tally::read_reports() {
  std::vector<Loaded> loaded;
  for (Result<ShuffleReader> reader = client_.read_shuffle(shuffle_, 0);;) {
    const auto item = reader.and_then([&](ShuffleReader& it) { return it.next(deadline_.left()); });
    if (!item) return fail(item.error());
    if (!*item) return loaded;
    std::ranges::copy(shuffles::load_all<Loaded>((*item)->view.bytes()),
                      std::back_inserter(loaded));
  }
}

}  // namespace plasmid::archive
