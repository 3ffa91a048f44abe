// A wire::Stream, with the views that it has brought and that its caller has not taken yet.
//
// The node may recall those at any time, and the caller may then be waiting in some other call. So
// they are kept under the session's lock, and whoever reads the socket gives them back.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "client/get/getter.h"
#include "client/session.h"

namespace plasmid {

class StreamCall final : public Call {
 public:
  struct Arrived {
    const Ref& ref;
    Pinned pinned;
  };

  // Both must outlive it.
  StreamCall(const std::shared_ptr<Session>& session, std::span<const Ref> refs);
  ~StreamCall();

  // Keeps the views of the last reply, unless they have been recalled, and gives its failures.
  std::vector<Arrived> keep_views(std::span<const wire::IndexedOutcome> items);
  // Empty if there is none at hand.
  std::optional<Arrived> take_view();
  std::size_t views_at_hand() const;

  // REQUIRES: the session's lock.
  void give_back();

 private:
  struct Kept {
    std::uint64_t index;
    std::uint64_t offset;
    Bytes stored;
  };

  // A forked child has neither a session's thread nor a lock that it could take.
  std::unique_lock<std::mutex> lock_unless_inherited() const;

  const std::shared_ptr<Session>& shared_;
  std::span<const Ref> refs_;
  std::vector<Kept> kept_;  // The next is the last.
};

}  // namespace plasmid
