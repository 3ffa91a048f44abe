// What the parts of a load tell each other, in a shuffle of their job that ends with the load.
//
//   "p/PART"       that part's report, with the refs of the shuffles' objects that it has loaded.
//   "last"         is written once all have reported. Its tag is the part that finishes the load.
//   "made/RANDOM"  names the refs of objects that an attempt is about to give their keys.
//   "pack/NUMBER"  names the refs of a shuffle's pack. The first attempt to write this has won.
//   "place"        has a digest of the save's place for its tag.
//
// An attempt writes "made/" and then looks for "last". The finisher writes "last", and then frees
// whatever is listed under "made/" and has no key. So a straggler can name nothing afterwards.
#pragma once

#include "client/archive/format.h"
#include "client/archive/place.h"
#include "client/shuffle/steps.h"

namespace plasmid::archive {

// An object of a shuffle.
struct Loaded {
  std::uint64_t shuffle = 0;
  std::uint64_t number = 0;
  Ref ref;
};

// The parts of one load find their job by this.
std::string label_while_loading(const SavedJob& saved, SavePart part);

// Fails if a load in as many parts, whose job is not labelled `label`, is under way from this
// place. That one has read another save, and the two would each wait for ever for the other's
// parts.
Result<> refuse_rivals(Client& client, Session& session, const Place& place,
                       const std::string& label, SavePart part, Deadline& deadline);

class Tally {
 public:
  static Result<Tally> open(Client& client, const Job& job, SavePart part, Deadline& deadline);

  Result<> note_place(const Place& place);
  // False if these must get no keys, since every part has reported.
  Result<bool> announce(std::span<const Ref> refs);
  Result<std::vector<Ref>> announced();
  // Nothing if no attempt has loaded that pack.
  Result<std::optional<std::vector<Ref>>> find_pack(std::uint64_t pack);
  // Gives the winner's.
  Result<std::vector<Ref>> offer_pack(std::uint64_t pack, std::span<const Ref> refs);

  Result<bool> has_report();  // This part's.
  // Tells whether this part is to finish the load.
  Result<bool> report(std::span<const Loaded> loaded);
  Result<std::vector<Loaded>> read_reports();
  Result<> end() { return client_.free_shuffle(shuffle_, deadline_.left()); }

 private:
  Tally(Client& client, Shuffle shuffle, SavePart part, Deadline& deadline)
      : client_(client), shuffle_(std::move(shuffle)), part_(part), deadline_(deadline) {}

  Result<std::optional<Keyed>> find(std::string_view key);
  Result<Keyed> write(std::string_view key, std::span<const Ref> refs, const KeyTag& tag = {});
  Result<std::vector<Ref>> read(const Keyed& list);

  Client& client_;
  Shuffle shuffle_;
  SavePart part_;
  Deadline& deadline_;
};

}  // namespace plasmid::archive
