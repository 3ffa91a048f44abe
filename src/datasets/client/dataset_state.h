// What an open dataset holds.
#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "client/session.h"
#include "datasets/client/path_files.h"
#include "datasets/client/source_tree.h"
#include "os/fd.h"
#include "os/temporary_directory.h"
#include "plasmid/client.h"

namespace plasmid {

// The node keeps the dataset until the call is cancelled. The lock keeps it if the node dies.
struct Dataset::State {
  explicit State(std::shared_ptr<Session> of) : session(std::move(of)), call(*session) {}
  State(const State&) = delete;
  State& operator=(const State&) = delete;
  ~State();

  std::shared_ptr<Session> session;
  Call call;
  wire::DatasetKey name;
  std::filesystem::path given;       // For a path: the source made absolute, with its links.
  std::optional<SourceTree> master;  // For a path: its scan, unless it kept changing.
  std::filesystem::path root;        // Of the node's copy. Empty if there is none.
  std::string why_no_copy;
  std::uint64_t entries = 0;
  os::Fd lock;  // On the directory that has the root.
  // With another /dev/shm than the node's, `lock` is on this copy of that directory.
  std::optional<os::TemporaryDirectory> stand_in;

  // Made when they are first needed: the second for a path, and the third for a put.
  os::Fd view;  // The same directory, through a read-only mount. Only for root.
  std::optional<PathFiles> path_files;
  std::vector<std::string> listing;  // Empty if a cleaner came first.
  std::once_flag is_indexed;

  // A put's copy on disk. Forked children share it, and it goes when its opener closes it.
  const os::TemporaryDirectory::Name copy_name;
  std::optional<os::TemporaryDirectory> own_copy;
  std::filesystem::path left_copy;  // An earlier open's, which this one uses instead.
  std::mutex making;                // Guards those two.
  // Keeps `own_copy` until the process exits, for a caller that may go on using its name.
  mutable std::atomic<bool> leaves_copy = false;
  // For a caller that hands its descriptors to nobody, and so needs no `view`.
  mutable std::atomic<bool> is_only_read = false;
};

inline constexpr const char* kHasOtherShm = "this process has another /dev/shm than its node";

struct OpenTerms {
  bool verify = true;
  bool has_dated_key = false;  // See SourceTree::dated_key().
  // Says why a master copy is not to be brought to the node, or else nothing. If this is given, a
  // node that cannot take the copy is no error either.
  std::function<std::string(const SourceTree&)> objection{};
};

// As Client::open_dataset.
Result<std::unique_ptr<Dataset::State>> open_dataset(Client& client,
                                                     std::shared_ptr<Session> session,
                                                     const std::string& source, Deadline& deadline,
                                                     const OpenTerms& terms);
// Has the node hash its copy again. False unless that is sound, and is still this one.
Result<bool> has_sound_copy(const Dataset::State& dataset, Deadline& deadline);

}  // namespace plasmid
