// What all reads share: asking the node for pins, and checking the bytes under them.
//
// Each byte must have been hashed in its place since the call began. The node says so of objects
// that arrived during the call, and is asked to check large ones, once for all their readers. The
// worker hashes the rest itself. A damaged copy is reported to the node, which drops it, and is
// then asked for again.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "client/get/spilled_copy.h"
#include "client/session.h"

namespace plasmid {

// Holds one pin.
struct View::State {
  State(std::shared_ptr<Session> of, std::uint64_t at, Bytes all, std::uint64_t object_size)
      : session(std::move(of)), offset(at), stored(all), size(object_size) {}
  State(const State&) = delete;
  State& operator=(const State&) = delete;
  ~State() {
    if (!private_bytes) session->end_view(offset);
  }

  std::shared_ptr<Session> session;
  std::uint64_t offset;
  Bytes stored;
  std::uint64_t size;
  std::uint64_t start = 0;                   // In `stored`, of the bytes that it shows.
  std::shared_ptr<std::byte> private_bytes;  // Of a SpilledCopy, which has no pin.
  os::Mapping own_pages;
  Buffer own_copy;  // Instead, if the process has no mapping to spare.
  MutableBytes writable;
};

using Pinned = Result<std::unique_ptr<View::State>>;

// For a wire::Verify. The node watches homes and owners, so one ref stands for all that have the
// same.
std::vector<Ref> one_of_each_kind(std::span<const Ref> refs);

Pinned take_pin(const std::shared_ptr<Session>& session, const Ref& ref,
                const wire::Outcome& outcome);

// A call whose refs the node has no heap for waits in the worker. Meanwhile the node watches only
// its homes and owners, or nothing, so a long wait could make its errors late.
class HeapWait {
 public:
  explicit HeapWait(Time began) : began_(began) {}
  // Unless it has begun.
  void begin() { began_ = std::min(began_, os::now()); }
  // `watch` is the call's wire::Verify.
  bool may_go_on(const Session& session, const Call& refused, const Call& watch) const;
  // Until it is time to ask again.
  Result<> pause(const Session& session, Deadline& deadline);

 private:
  Time began_;
  Time retry_at_ = kNever;
};

// One get of any number of objects, which can be waited for in several steps. Its refs must outlive
// it.
class Getter {
 public:
  // Only a read can do with a private copy of what cannot be brought back from disk.
  enum class Purpose : std::uint8_t { kRead, kAdopt, kAdoptOnceThereIsRoom };

  // `watch` is the wire::Verify of a larger call. REQUIRES: check_count() allows so many refs.
  Getter(std::shared_ptr<Session> session, std::span<const Ref> refs, bool verify,
         Purpose purpose = Purpose::kRead, Call* watch = nullptr);
  // Checks an object that a stream has pinned. `watch` is the tag of the stream's wire::Verify.
  Getter(std::shared_ptr<Session> session, const Ref& ref, Pinned pinned, wire::Tag watch);

  // Succeeds once each object is sound or has failed. An error concerns only this wait.
  Result<> wait(Deadline& deadline);
  // The results. If the last wait failed, the objects that it left unfinished get its error.
  std::vector<Pinned> take(const Result<>& waited);

 private:
  void ask();
  bool may_wait_for_heap() const;
  Result<> ask_again_later(Deadline& deadline);
  Result<> receive(Deadline& deadline);
  Result<> copy_from_disk(const Error& refusal, Deadline& deadline);
  Result<> check(Deadline& deadline);
  Result<> ask_node_to_check(std::size_t place, Deadline& deadline);
  std::uint64_t check_some(std::size_t place);

  std::shared_ptr<Session> session_;
  std::span<const Ref> refs_;
  bool verify_;
  Purpose purpose_ = Purpose::kRead;
  Call* watch_ = nullptr;  // A wire::Verify, so that asking again starts no new timeout.
  std::optional<Call> own_watch_;
  wire::Tag watch_tag_ = 0;    // Of `watch_`, or of a stream's.
  std::optional<Call> get_;    // While it is unanswered.
  std::optional<Call> check_;  // A wire::Check of the object that is next.
  HeapWait heap_wait_{kNever};
  std::unique_ptr<SpilledCopy> spilled_;
  bool asks_again_ = false;  // Something has changed since `get_` was refused.
  std::vector<Pinned> pinned_;
  std::vector<std::size_t> places_;   // In `refs_`, of the objects of this try.
  std::vector<bool> is_vouched_for_;  // By the node, for each of `refs_`.
  std::size_t checked_ = 0;           // Of `places_`, and of the next one's blocks.
  std::uint32_t checked_blocks_ = 0;
  std::vector<std::size_t> damaged_;
  int tries_ = 0;
};

}  // namespace plasmid
