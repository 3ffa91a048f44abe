// The steps that every kind of put shares: allocating and sealing new objects, and then making
// their further copies.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "client/session.h"

namespace plasmid {

// Whose new objects are, and how many copies each gets.
struct Saving {
  static Saving of(const PutOptions& options);

  bool is_in_job() const { return job != JobId{}; }
  Error describe(const Failure& failure, const ObjectId& object) const;

  JobId job{};
  std::uint32_t copies = 1;
  std::string label{};
  std::uint32_t asked_for = copies;  // By this call itself, and not by its job or a default.
  wire::Tag unlisted_until = 0;      // See wire::AskShare.
};

inline constexpr std::uint32_t kDefaultCopies = 2;  // Of a job or a dataset.

Result<> check_copies(const Session& session, std::uint32_t copies);
Result<> check_options(const Session& session, const PutOptions& options);

// Fills in the ids and the owner of a job's new objects.
Result<> name_in_job(Session& session, std::span<Ref> refs, const Saving& saving,
                     Deadline& deadline);

// Frees objects that this session has made, and does not wait.
void abandon(Session& session, std::span<const ObjectId> objects);
void abandon_saved(Session& session, std::span<const Result<Ref>> results);
// Those whose home is the node that has failed. They get that error.
void abandon_those_at(Session& session, std::span<Result<Ref>> results, const Failure& failure);

// The objects that one put has sealed in a job, and whose refs its caller does not have yet. They
// would outlast the session, so they are freed if that is closed or this is destroyed.
class Unclaimed {
 public:
  explicit Unclaimed(Session& session) : session_(session) {}
  Unclaimed(const Unclaimed&) = delete;
  Unclaimed& operator=(const Unclaimed&) = delete;
  ~Unclaimed();

  void add(std::span<const Ref> refs);
  // The caller gets `results`. If close() has freed their objects, they become errors.
  void claim(std::span<Result<Ref>> results);

 private:
  Session& session_;
  bool has_any_ = false;
};

// A batch of objects on its way to being saved: allocate, write, seal, wait. If it is destroyed at
// any point short of that, all of it is undone.
class NewObjects {
 public:
  // The refs have their sizes and homes, and are all of one kind.
  NewObjects(Session& session, std::vector<Ref> refs, Saving saving)
      : session_(session), call_(session), refs_(std::move(refs)), saving_(std::move(saving)) {}
  NewObjects(const NewObjects&) = delete;
  NewObjects& operator=(const NewObjects&) = delete;
  ~NewObjects();

  // For their checksums to be filled in.
  std::span<Ref> refs() { return refs_; }

  void ask_for_room(std::uint64_t page_size = 0, wire::Tag scatter = 0);
  // The offsets, good until seal().
  Result<std::span<const wire::Outcome>> wait_for_room(Deadline& deadline);

  void seal(Unclaimed& unclaimed);
  Call& call() { return call_; }
  bool would_wait() const { return !call_.is_settled(); }
  bool is_held_back() const { return call_.is_held_back(); }
  // Returns when one of these would not wait, or when the wait has failed. REQUIRES:
  // !sealed.empty()
  static void wait_for_any(std::span<NewObjects* const> sealed, Deadline& deadline);
  std::vector<Result<Ref>> wait_until_saved(Deadline& deadline);
  // After that: the least footprint for which this home has said that it has no room.
  std::uint64_t too_large_for(const Address& home) const {
    const auto found = too_large_.find(home);
    return found != too_large_.end() ? found->second : UINT64_MAX;
  }
  // Whether a home has refused one for want of a booking.
  bool lacked_booking() const { return lacked_booking_; }
  bool has_passed_over(const Address& home) const { return passed_over_.contains(home); }

 private:
  enum class Step : std::uint8_t { kNew, kDrafted, kSealed, kSettled };

  std::uint64_t count_staged() const;

  Session& session_;
  Call call_;
  std::optional<Call> numbering_;  // In a job, it is asked for together with the room.
  std::vector<Ref> refs_;
  Saving saving_;
  Step step_ = Step::kNew;
  Map<Address, std::uint64_t> too_large_;
  Set<Address> passed_over_;
  bool lacked_booking_ = false;
};

// Asks the owner of new objects to save each on `copies` nodes. An object that cannot be saved so
// is freed, and its ref is replaced by the error.
// REQUIRES: this session has made the objects.
class Replicator {
 public:
  Replicator(Session& session, std::span<Result<Ref>> made, const Saving& saving,
             Deadline& deadline)
      : session_(session), unasked_(made), saving_(saving), deadline_(deadline) {}
  Replicator(const Replicator&) = delete;
  Replicator& operator=(const Replicator&) = delete;
  ~Replicator();

  // Gives the call that settle_oldest() would wait for, or null when all is done.
  Call* ask_for_more();
  void settle_oldest();

  // It had the only copy of a job's object, and has lost it, as by a restart, or fallen silent.
  struct LostHome {
    Failure failure;
    Error error;
  };
  std::span<const LostHome> lost_homes() const { return lost_homes_; }

 private:
  struct Batch {
    explicit Batch(Session& session) : call(session) {}

    Call call;
    std::vector<Result<Ref>*> objects;
    std::uint32_t copies = 0;
  };

  void ask_for_batch();
  void undo(Result<Ref>& object, const Error& error);

  Session& session_;
  std::span<Result<Ref>> unasked_;
  const Saving& saving_;
  Deadline& deadline_;
  std::deque<Batch> asked_;
  std::vector<ObjectId> failed_;
  std::vector<LostHome> lost_homes_;
  std::optional<Error> stopped_;
};

// Runs a Replicator to its end.
void make_copies(Session& session, std::span<Result<Ref>> made, const Saving& saving,
                 Deadline& deadline);

}  // namespace plasmid
