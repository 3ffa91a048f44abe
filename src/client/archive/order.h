// The order of the saves at one place, which they agree on through the names of its files alone.
//
// An attempt lists the place, writes a *ticket* that ranks above all that it has seen, and only
// then lists its job. So whatever ranks as high as an attempt has listed the job since that attempt
// began. A save commits by turning its ticket into a *spare*, which is a copy of its manifest. The
// manifest is then made a copy of the highest spare, and the others are retired. A manifest whose
// spare is retired has been written late, and the highest counts instead. See journal/saves.md.
//
// The files of one save have one *generation* in their names, which is above the manifest's when
// the attempt begins. So parts that begin between the same two commits can share their packs.
#pragma once

#include "client/archive/format.h"
#include "client/archive/place.h"

namespace plasmid::archive {

struct Rank {
  std::uint64_t generation = 0;
  std::uint64_t number = 0;

  auto operator<=>(const Rank&) const = default;
};

struct Ticket {
  static constexpr unsigned kPackBits = 20;

  // With a new attempt.
  static Ticket at(Rank rank, bool is_of_part);

  std::string name() const;
  std::string name_of_spare(Bytes manifest) const;
  // `parts` is the same for all the parts of one save, and has no "-t".
  std::string name_of_record(std::string_view parts, std::uint32_t part) const;
  std::uint64_t number_of_pack(std::uint64_t index) const { return (attempt << kPackBits) + index; }

  auto operator<=>(const Ticket&) const = default;

  Rank rank{};
  std::uint64_t attempt = 0;  // Random.
  bool is_of_part = false;    // It becomes a record, and not a spare.
};

// What the name of a file says.
struct File {
  enum class Kind : std::uint8_t { kOther, kPack, kTicket, kRevoked, kRecord, kSpare };

  std::string name;
  Kind kind = Kind::kOther;
  Ticket ticket{};             // A pack's has no number.
  std::uint64_t checksum = 0;  // A spare's, of its bytes.
};

// The files at a place, at one moment.
class Files {
 public:
  static Result<Files> at(Place& place);

  std::span<const File> all() const { return files_; }  // By name.
  bool has(const std::string& name) const;
  // Whether a record's pack is there, and will stay for a save whose ticket is in this listing.
  bool can_use(const SavedJob& generation, const SavedPack& pack) const;
  std::vector<const File*> spares() const;  // From the lowest on, without the retired.
  const File* highest_spare() const;
  // Whether a save has committed that has listed its job since an attempt of that rank began.
  bool covers(Rank rank) const;
  Rank next_in(std::uint64_t generation) const;

 private:
  std::vector<File> files_;
};

// For an attempt that begins now.
Result<Rank> next_rank(Place& place);

// Makes the manifest a copy of the highest spare, and then removes what no later load can need.
// `bytes` are those of the spare called `known`, if there is one.
Result<> settle(Place& place, std::string_view known = {}, Bytes bytes = {});

// For a full disk: removes what killed saves have left. `own` is the caller's.
void reclaim(Place& place, const Ticket& own);

// If that was not enough: removes the packs of the parts that have succeeded, whose objects may
// have been freed long ago. Their records still count, and the last part writes what they then
// lack.
void drop_recorded_packs(Place& place, const Ticket& own);

Result<SavedJob> read_latest_save(Place& place);

}  // namespace plasmid::archive
