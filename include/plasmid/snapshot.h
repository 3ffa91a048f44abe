// Lets programs that open files by name read them from the node's memory. A snapshot behaves as a
// temporary, read-only `cp -RLp` of its source, and all jobs on a node share its pages.
#pragma once

#include <memory>
#include <string>

#include "plasmid/client.h"

namespace plasmid {

struct SnapshotOptions {
  Wait wait{};
  // For a private copy. The default is $TMPDIR, or else /var/tmp.
  std::string temporary_directory{};
};

class Snapshot {
 public:
  // `source` is the path of a directory, a name from Client::put_dataset, s3://BUCKET/PREFIX or
  // plasmid://JOB/PREFIX. A caller that cannot have the node's copy gets that directory itself, or
  // a private copy of any other source.
  [[nodiscard]] static Result<Snapshot> take(Client& client, const std::string& source,
                                             const SnapshotOptions& options = {});

  Snapshot(Snapshot&&) noexcept;
  Snapshot& operator=(Snapshot&&) noexcept;
  // Keep it until all the programs that use its path have ended. It outlasts the node.
  ~Snapshot();

  // It is absolute. For a put of one file, it is that file's.
  const std::string& path() const;
  // Empty if path() is the node's copy. Otherwise a sentence for the user, with the reason.
  const std::string& note() const;

  // Call this before believing the programs' results, whatever their status. It fails if the
  // directory has changed, or if anything could have changed the files that they were given.
  [[nodiscard]] Result<> check(const Wait& wait = {}) const;

 private:
  class State;
  explicit Snapshot(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace plasmid
