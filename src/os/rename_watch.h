// Tells whether this machine has renamed any of some files. It uses fanotify, since a user's many
// jobs would leave no instance of inotify for the programs that need one.
#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "os/fd.h"

namespace plasmid::os {

// One watch takes either directories or names.
class RenameWatch {
 public:
  void add_directory(const std::string& path, bool with_its_entries);
  // It takes both the rename of one of the files, under any of its hard links, and that of an entry
  // with one of the last names in one of the directories.
  void add_name(const std::filesystem::path& path);

  // Nothing if that is not known.
  std::optional<bool> has_seen_one() const;

 private:
  struct Heard {
    std::atomic<bool> of_file;
    std::atomic<bool> of_name;
  };

  bool mark(const std::string& path, std::uint64_t events);
  void read_events() const;

  Fd events_;
  bool is_whole_ = true;
  std::set<std::string> names_;
  std::shared_ptr<Heard> heard_;  // Forked children read the same events.
};

}  // namespace plasmid::os
