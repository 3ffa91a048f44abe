// After a save's prefix, which has its generation, the names are
//
//   NUMBER.pack
//   tNUMBER.ATTEMPT.ticket, or .share for a part's, and then .revoked
//   tNUMBER.ATTEMPT.CHECKSUM-manifest.spare, and with .old to retire one that cannot be removed
//   JOB-COUNT-PART-tNUMBER.ATTEMPT.part
//   ATTEMPT.dropped, if that part's packs must not be used
//
// Release 3.0 understands those of packs, spares and records. Its own have no tickets in them.
#include "client/archive/order.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>

#include "base/containers.h"

namespace plasmid::archive {
namespace {

using Kind = File::Kind;

constexpr std::string_view kSpare = "manifest.spare";
constexpr std::string_view kRevoked = ".revoked";
constexpr const char* kRetired = ".old";
// Of a spare with no ticket. It may be later than any other of its generation, and closes that.
constexpr std::uint64_t kLastNumber = UINT64_MAX;

std::string prefix_of(Rank rank) { return SavedJob{.id = rank.generation}.prefix(); }

std::string text_of(const Ticket& ticket) {
  return fmt::format("t{:016x}.{:011x}", ticket.rank.number, ticket.attempt);
}

std::string name_of_drop(std::uint64_t generation, std::uint64_t attempt) {
  return fmt::format("{}{:x}.dropped", prefix_of({generation}), attempt);
}

// Skips the character after it too.
std::uint64_t take_number(std::string_view& text, int base) {
  std::uint64_t number = 0;
  const char* end = std::from_chars(text.data(), text.data() + text.size(), number, base).ptr;
  text.remove_prefix(std::min<std::size_t>(end - text.data() + 1, text.size()));
  return number;
}

Kind kind_of(std::string_view name) {
  if (name.ends_with(kSpare)) return Kind::kSpare;
  if (name.ends_with(".part")) return Kind::kRecord;
  if (name.ends_with(".ticket") || name.ends_with(".share")) return Kind::kTicket;
  if (name.ends_with(kRevoked)) return Kind::kRevoked;
  return name.find(".pack") != std::string_view::npos ? Kind::kPack : Kind::kOther;  // Or half one.
}

File describe(std::string name, std::uint64_t generation) {
  File file{.name = std::move(name), .ticket = {{generation}}};
  file.kind = kind_of(file.name);
  file.ticket.is_of_part = file.kind == Kind::kRecord || file.name.ends_with(".share");
  std::string_view rest = std::string_view(file.name).substr(prefix_of({}).size());
  if (file.kind == Kind::kPack) {
    file.ticket.attempt = take_number(rest, 10) >> Ticket::kPackBits;
  } else if (const std::size_t at = file.name.find("-t"); at != std::string::npos) {
    rest = std::string_view(file.name).substr(at + 2);
    file.ticket.rank.number = take_number(rest, 16);
    file.ticket.attempt = take_number(rest, 16);
    file.checksum = take_number(rest, 16);
  } else if (file.kind == Kind::kSpare) {
    file.ticket.rank.number = kLastNumber;
  }
  return file;
}

// Each ticket goes after its packs, so that a later call can finish the work.
void remove_with_packs(Place& place, const Files& files, const auto& is_doomed) {
  Set<std::uint64_t> attempts;
  std::vector<std::string> names;
  for (const File& file : files.all()) {
    if (!is_doomed(file)) continue;
    if (file.ticket.attempt != 0) attempts.insert(file.ticket.attempt);
    if (file.kind != Kind::kPack) names.push_back(file.name);
  }
  std::vector<std::string> packs;
  for (const File& file : files.all()) {
    if (file.kind == Kind::kPack && (is_doomed(file) || attempts.contains(file.ticket.attempt)))
      packs.push_back(file.name);
  }
  place.remove(packs);
  place.remove(names);
}

// The parts' packs of its own generation stay, since a save that ranks higher may be using them.
// Spares are retired before their packs go, even by a caller that has no right to remove files.
Result<> remove_below(Place& place, const Files& files, const Ticket& top) {
  const auto is_below = [&](const File& file) {
    const bool is_of_save = file.kind == Kind::kSpare || file.kind == Kind::kTicket;
    return file.ticket.rank.generation < top.rank.generation ||
           (is_of_save && !file.ticket.is_of_part && file.ticket < top &&
            top.rank.number != kLastNumber);
  };
  bool can_remove = true;
  for (const File* spare : files.spares()) {
    if (!is_below(*spare) || place.remove(std::span(&spare->name, 1))) continue;
    can_remove = false;
    if (Result<> retired = place.write(spare->name + kRetired, {}); !retired) return retired;
  }
  if (can_remove) remove_with_packs(place, files, is_below);
  return {};
}

Result<SavedJob> decode_file(const Place& place, std::string_view name, Bytes bytes) {
  return SavedJob::decode(bytes).map_error([&](const Error& error) {
    return Error{error.code, fmt::format("{}: {}", place.url_of(name), error.message)};
  });
}

// Nothing if a later save has removed it.
Result<std::optional<Buffer>> read_spare(Place& place, const File& spare, std::string& missing) {
  Result<std::optional<Buffer>> bytes = place.read(spare.name);
  if (!bytes || *bytes || std::exchange(missing, spare.name) != spare.name) return bytes;
  return fail(ErrorCode::kSystem, place.url_of(spare.name) + " is listed, but cannot be found");
}

}  // namespace

Ticket Ticket::at(Rank rank, bool is_of_part) {
  return {rank, (os::unpredictable<std::uint64_t>() >> kPackBits) | 1U, is_of_part};
}

std::string Ticket::name() const {
  return prefix_of(rank) + text_of(*this) + (is_of_part ? ".share" : ".ticket");
}

std::string Ticket::name_of_spare(Bytes manifest) const {
  return fmt::format("{}{}.{:x}-{}", prefix_of(rank), text_of(*this), checksum_of(manifest),
                     kSpare);
}

std::string Ticket::name_of_record(std::string_view parts, std::uint32_t part) const {
  return fmt::format("{}{}-{}-{}.part", prefix_of(rank), parts, part, text_of(*this));
}

Result<Files> Files::at(Place& place) {
  return place.list().map([](std::vector<std::string> names) {
    Files files;
    for (std::string& name : names) {
      if (const std::optional<std::uint64_t> generation = SavedJob::id_in(name))
        files.files_.push_back(describe(std::move(name), *generation));
    }
    return files;
  });
}

bool Files::has(const std::string& name) const {
  return std::ranges::binary_search(files_, name, {}, &File::name);
}

bool Files::can_use(const SavedJob& generation, const SavedPack& pack) const {
  return has(generation.name_of(pack)) &&
         !has(name_of_drop(generation.id, pack.number >> Ticket::kPackBits));
}

std::vector<const File*> Files::spares() const {
  std::vector<const File*> spares;
  for (const File& file : files_) {
    if (file.kind == Kind::kSpare && !has(file.name + kRetired)) spares.push_back(&file);
  }
  std::ranges::sort(spares, {}, &File::ticket);
  return spares;
}

const File* Files::highest_spare() const {
  const std::vector<const File*> all = spares();
  return all.empty() ? nullptr : all.back();
}

// A spare with no ticket says nothing about when its job was listed.
bool Files::covers(Rank rank) const {
  const File* top = highest_spare();
  return top != nullptr && top->ticket.rank >= rank &&
         top->ticket.rank != Rank{rank.generation, kLastNumber};
}

Rank Files::next_in(std::uint64_t generation) const {
  Rank next{generation, 1};
  for (const File& file : files_) {
    if (file.ticket.rank >= next && file.ticket.rank < Rank{generation, kLastNumber})
      next.number = file.ticket.rank.number + 1;
  }
  return next;
}

// Generations never go back, though the manifest may be lost, damaged or old.
Result<Rank> next_rank(Place& place) {
  const Result<Files> files = Files::at(place);
  const auto bytes = files.and_then([&](const auto&) { return place.read(kManifestName); });
  if (!bytes) return fail(bytes.error());
  const Result<SavedJob> last = SavedJob::decode(*bytes ? Bytes(**bytes) : Bytes());
  std::uint64_t generation = last ? last->id + 1 : 1;
  for (const File& file : files->all()) {
    const Rank rank = file.ticket.rank;
    generation = std::max(generation, rank.generation + (rank.number == kLastNumber ? 1 : 0));
  }
  return files->next_in(generation);
}

// A write that was held up may replace a later save's manifest, so each is followed by a look.
Result<> settle(Place& place, std::string_view known, Bytes bytes) {
  for (std::string written, missing;;) {
    const Result<Files> files = Files::at(place);
    if (!files) return fail(files.error());
    const File* top = files->highest_spare();
    if (top == nullptr)
      return fail(ErrorCode::kSystem, place.url_of("") + " does not list the save's files");
    if (top->name == written) return remove_below(place, *files, top->ticket);
    Result<std::optional<Buffer>> read;
    if (top->name != known) {
      read = read_spare(place, *top, missing);
      if (!read) return fail(read.error());
      if (!*read) continue;
      if (const auto sound = decode_file(place, top->name, **read); !sound)
        return fail(sound.error());
    }
    const Bytes manifest = *read ? Bytes(**read) : bytes;
    if (Result<> done = place.write(kManifestName, std::span(&manifest, 1)); !done) return done;
    written = top->name;
  }
}

// An attempt whose ticket is revoked can never commit, so this is safe even if that one lives.
void reclaim(Place& place, const Ticket& own) {
  const Files before = Files::at(place).value_or(Files());
  for (const File& file : before.all()) {
    if (file.kind == Kind::kTicket && file.ticket.attempt != own.attempt)
      place.revoke(file.name, file.name + std::string(kRevoked));
  }
  const Files files = Files::at(place).value_or(Files());
  remove_with_packs(place, files, [](const File& file) { return file.kind == Kind::kRevoked; });
  const File* top = files.highest_spare();
  if (top != nullptr && top->ticket.rank.generation + 1 >= own.rank.generation)
    std::ignore = settle(place);
}

// It marks the packs, and then looks for a save that may have taken them up before. A part of
// release 3.0 would heed no mark.
void drop_recorded_packs(Place& place, const Ticket& own) {
  const auto is_ours = [&](const File& it) {
    return it.ticket.rank.generation == own.rank.generation;
  };
  const Files before = Files::at(place).value_or(Files());
  Set<std::uint64_t> attempts;
  for (const File& file : before.all()) {
    if (file.kind != Kind::kRecord || !is_ours(file)) continue;
    if (file.ticket.attempt == 0) return;
    if (place.write(name_of_drop(own.rank.generation, file.ticket.attempt), {}))
      attempts.insert(file.ticket.attempt);
  }
  const Files files = Files::at(place).value_or(Files());
  std::vector<std::string> packs;
  for (const File& file : files.all()) {
    if (!is_ours(file) || file.ticket.attempt == own.attempt) continue;
    if (file.kind == Kind::kSpare || (file.kind == Kind::kTicket && !file.ticket.is_of_part))
      return;
    if (file.kind == Kind::kPack && attempts.contains(file.ticket.attempt))
      packs.push_back(file.name);
  }
  place.remove(packs);
}

// A manifest that has its spare is believed even beside a higher one. That is then either of a save
// that has not succeeded, or was there before somebody copied this save over it.
Result<SavedJob> read_latest_save(Place& place) {
  for (std::string missing;;) {
    const Result<std::optional<Buffer>> manifest = place.read(kManifestName);
    if (!manifest) return fail(manifest.error());
    if (!*manifest) {
      return fail(ErrorCode::kInvalidArgument, fmt::format("there is no save at {}: it has no {}",
                                                           place.url_of(""), kManifestName));
    }
    Result<SavedJob> saved = decode_file(place, kManifestName, **manifest);
    if (!saved) return saved;
    const Result<Files> files = Files::at(place);
    // A reader may lack the right to list. The packs of an old manifest have been removed.
    if (!files)
      return files.error().code == ErrorCode::kInvalidArgument ? saved : fail(files.error());
    const auto is_its_own = [&, checksum = checksum_of(**manifest)](const File* spare) {
      return spare->checksum == checksum || spare->ticket.rank == Rank{saved->id, kLastNumber};
    };
    const File* top = files->highest_spare();
    if (top == nullptr || top->ticket.rank.generation < saved->id ||
        std::ranges::any_of(files->spares(), is_its_own)) {
      return saved;
    }
    const Result<std::optional<Buffer>> spare = read_spare(place, *top, missing);
    if (!spare) return fail(spare.error());
    if (*spare) return decode_file(place, top->name, **spare);
  }
}

}  // namespace plasmid::archive
