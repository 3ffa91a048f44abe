// One call on a shuffle, which is several calls of its Client under one timeout.
#pragma once

#include "client/session.h"
#include "client/shuffle/format.h"

namespace plasmid::shuffles {

// An object cannot be read, which a rerun of its producer would mend.
inline bool is_loss(const Error& error) {
  return error.code == ErrorCode::kObjectLost || error.code == ErrorCode::kObjectCorrupt ||
         error.code == ErrorCode::kObjectFreed;
}

// The manifests of all producers.
struct Index {
  std::optional<Keyed> saved;  // What its key named, at the last look.
  std::vector<Ref> manifests;
};

class Steps {
 public:
  Steps(Client& client, const Shuffle& shuffle, const Wait& wait);

  // For the next step, which may have a shorter timeout of its own.
  Wait wait(Duration most = Duration::max()) const;

  Result<Ref> put(Bytes bytes) { return client_.put(bytes, {.wait = wait(), .job = shuffle_.job}); }
  Result<std::optional<Keyed>> find(std::string_view key, Duration most = Duration::max()) {
    return client_.find_key(shuffle_.job, key, wait(most));
  }
  // Gives what the key names then.
  Result<Keyed> name(const KeyWrite& write);
  Result<Keyed> put_and_name(Bytes bytes, std::string_view key, const KeyTag& tag,
                             const ObjectId& replaces = {});

  Result<> await_producers(Duration most = Duration::max());
  // Waits for every producer. Whoever commits last saves the index, and otherwise this does.
  Result<Index> await_index(std::uint32_t partition);
  // Lists the manifests, and saves them in place of `saved` unless that has the same.
  // REQUIRES: every producer has committed.
  Result<Index> renew_index(std::optional<Keyed> saved, bool is_saved_lost = false);
  // After a producer's commit.
  Result<> renew_index_if_complete();

 private:
  Client& client_;
  const Shuffle& shuffle_;
  const Wait& wait_;
  const Time began_ = os::now();
};

// Gives the error the shuffle's name.
tl::unexpected<Error> fail_in(const Shuffle& shuffle, Error error);
Result<> check_shuffle(const Shuffle& shuffle);
// `what` is "producer" or "partition".
Result<> check_number(std::string_view what, std::uint32_t number, std::uint32_t count);
std::vector<Address> members_up(const Session& session);

}  // namespace plasmid::shuffles
