// What a save has to write: the objects of a job and of its shuffles, as they were listed.
#pragma once

#include <map>

#include "base/containers.h"
#include "client/archive/format.h"
#include "client/job_listing.h"
#include "wire/job_calls.h"

namespace plasmid::archive {

// A node may say so wrongly, so the catalog has the last word.
inline bool seems_freed(const Error& error) {
  return error.code == ErrorCode::kObjectFreed || error.code == ErrorCode::kJobEnded;
}

struct ToSave {
  Ref ref;
  JobId shuffle{};  // Zero for the job's own.
  std::uint64_t group = 0;
  KeyTag tag{};
  bool has_key = false;
};

// The ids in packs that are as in a record: each object's id is in place of its key.
Set<std::string_view> ids_in(std::span<const SavedPack> packs);

class Contents {
 public:
  Contents(Client& client, Session& session, Deadline& deadline, const Job& job)
      : client_(client), session_(session), deadline_(deadline), job_(job) {}

  Result<> list();
  // Valid until the next of the other calls.
  std::vector<const ToSave*> objects() const;
  // Asks the catalog about the objects that the packs lack, since those seemed freed. Forgets those
  // that are, and takes up any that have replaced them. Tells whether the packs now have all.
  Result<bool> review(std::span<const SavedPack> packs);
  // The packs may also have other objects, or one twice. REQUIRES: review() has said yes.
  SavedJob assemble(std::vector<SavedPack> packs) const;

 private:
  struct ListedShuffle {
    Job job;
    SavedShuffle saved{};  // A producer's numbers are places in `objects`, plus one.
    std::vector<ToSave> objects{};
  };

  Result<> list_own();
  Result<> list_shuffle(const Job& child);
  Result<> list_producers(ListedShuffle& shuffle, std::span<const Keyed> keys);
  Result<> review_own(const Set<std::string_view>& written);

  Client& client_;
  Session& session_;
  Deadline& deadline_;
  const Job& job_;
  wire::JobInfo info_;
  std::map<std::string, ToSave> own_;  // By key, or else by id.
  std::map<JobId, ListedShuffle> shuffles_;
};

}  // namespace plasmid::archive
