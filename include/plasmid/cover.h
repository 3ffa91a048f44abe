// Lets programs that open files by name read them from the node's memory. In a mount namespace that
// only they enter, the node's copy of each file is mounted read-only over the master copy.
#pragma once

#include <sys/types.h>

#include <memory>
#include <string>
#include <vector>

#include "plasmid/client.h"

namespace plasmid {

struct CoverOptions {
  Wait wait{};
  // Files and directories that the programs will write. They are left uncovered.
  std::vector<std::string> outputs{};
  // The program that will be run, if it is known. A user who is not root mounts in a user
  // namespace, where a set-uid program would have no privileges, so nothing is mounted for one.
  std::string program{};
  // With false, the programs read master copies, and real copies of puts.
  bool may_mount = true;
  // Where puts appear. The default is $TMPDIR, or else /var/tmp.
  std::string temporary_directory{};
};

class Cover {
 public:
  // Brings each source to this node, as Client::open_dataset does, and keeps it there. What cannot
  // be mounted or finds no room is no error, but gets a line in notes().
  [[nodiscard]] static Result<Cover> make(Client& client, const std::vector<std::string>& sources,
                                          const CoverOptions& options = {});

  struct State;
  explicit Cover(std::unique_ptr<State> state);
  Cover(Cover&&) noexcept;
  Cover& operator=(Cover&&) noexcept;
  // Processes that are still under the cover see the master copies from then on, and no puts.
  // One that is in a covered directory keeps its files until it ends.
  ~Cover();

  // What each source is called under the cover. A path has its own name, made absolute.
  const std::vector<std::string>& paths() const;
  // Sentences for the user, about files that will not be read from memory.
  const std::vector<std::string>& notes() const;

  // Moves this process under the cover, with all that it starts. Call it between fork and exec: it
  // takes no lock. False, with errno, if it fails.
  [[nodiscard]] bool enter() const noexcept;

  // Call this before believing the programs' results, whatever their status. It fails if a covered
  // master copy has changed, or if something has changed the files that they were given. It reads
  // all of those. Once it has found a change, it always fails.
  [[nodiscard]] Result<> check(const Wait& wait = {}) const;
  // Call this before a later program starts, and now and then while programs run. It uncovers files
  // that have been locked since, and fails as check() does, but only by the files' times. End the
  // programs then, since they may be waiting for a change that they cannot see.
  [[nodiscard]] Result<> refresh(const Wait& wait = {});
  // Those that are under the cover, and their descendants.
  std::vector<pid_t> processes() const;

  // A put's path works only under the cover. This copies what `path` leads to, or has under it, so
  // that it works outside too, until the Cover is destroyed.
  [[nodiscard]] Result<> copy_out(const std::string& path, const Wait& wait = {});
  // Gives the datasets' room back, and leaves only what copy_out() has copied.
  // REQUIRES: no other thread is using the Cover.
  void release();

 private:
  std::unique_ptr<State> state_;
};

}  // namespace plasmid
