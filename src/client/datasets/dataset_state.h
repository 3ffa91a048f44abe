// What an open dataset holds.
#pragma once

#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "client/datasets/snapshot.h"
#include "client/datasets/source_tree.h"
#include "client/session.h"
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
  std::filesystem::path given;       // For a path: the source made absolute, with its links.
  std::optional<SourceTree> master;  // For a path: the scan that the copy matches.
  std::filesystem::path root;        // Of the node's copy. Empty if there is none.
  std::string why_no_copy;
  std::uint64_t entries = 0;
  os::Fd lock;  // On the directory that has the root.

  // Made when it is first needed: the first for a path, and the second for a put.
  std::optional<Snapshot> snapshot;
  std::vector<std::string> listing;  // Empty if a cleaner came first.
  std::once_flag is_indexed;

  // A put's copy on disk. Forked children share it, and it goes when its opener closes it.
  const os::TemporaryDirectory::Name copy_name;
  std::optional<os::TemporaryDirectory> own_copy;
  std::mutex making;  // Guards `own_copy`.
};

}  // namespace plasmid
