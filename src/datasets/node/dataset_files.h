// The real FileHost. An image's files are mapped over its room, and the store's own pages there are
// given back to the kernel. So code that reads or writes the store by offset works unchanged, and a
// dataset adds nothing to the node's memory. All of this is slow, so a thread does it.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <optional>

#include "datasets/core/image.h"
#include "datasets/node/dataset_tree.h"
#include "datasets/node/leftover_sweeper.h"
#include "node/threads/job_thread.h"
#include "os/dataset_home.h"
#include "os/store_file.h"

namespace plasmid {

class DatasetFiles final : public datasets::FileHost {
 public:
  DatasetFiles(os::Poller& poller, const os::StoreFile& store, std::optional<gid_t> group,
               bool are_immutable)
      : store_(store),
        group_(group),
        are_immutable_(are_immutable),
        thread_(std::make_unique<JobThread>(poller)),
        sweeper_(group || are_immutable ? start_leftover_sweeper() : std::jthread()) {}

  void create(Extent room, const wire::Shape& shape, Done<std::string> done) override;
  void install(Extent room, bool add_checksums, Done<datasets::Contents> done) override;
  void check(Extent room, std::uint64_t checksum, Done<void> done) override;
  void mend(Extent room, Done<std::string> done) override;
  void remove(Extent room, Done<void> done) override;

  // For a node that has stopped: removes all the files that no command is using.
  void close();

 private:
  struct Placed {
    wire::Shape shape;
    std::unique_ptr<os::Debt> debt;  // What its room has given up, and its files have not taken.
    Extent slack;                    // What the room has taken back, since the files needed less.
    std::vector<Extent> pages;       // Of each part, in the store.
    std::vector<ino_t> inodes;       // Of the file that is mapped there.
    std::uint64_t size_of_directories = 0;
    // The paths below lead through its descriptor.
    std::shared_ptr<const os::DatasetHome> home;
    std::filesystem::path parts;  // Has the parts until they are installed.
    std::filesystem::path tree;   // Has the dataset's root.

    // The name by which workers find `parts` or `tree`.
    std::filesystem::path name_of(const std::filesystem::path& own) const {
      return home->path() / own.filename();
    }
  };

  template <class T, class Work>
  void run(Work work, Done<T> done);
  template <class T, class Work>
  void run_on(Extent room, Work work, Done<T> done);
  Result<> give_directories(Placed& image);
  Result<std::string> create_parts(Extent room, const wire::Shape& shape);
  Result<datasets::Contents> install_tree(Placed& image);
  Result<> install_entries(const Placed& image, const wire::Manifest::Plan& plan,
                           DatasetTree& tree);
  Result<> install_file(const Placed& image, const wire::Manifest::Entry& entry,
                        wire::Manifest::Place place, const std::filesystem::path& path) const;
  bool has_truncated_file(const Placed& image) const;
  Result<std::string> mend_tree(Placed& image);
  Result<> mend_entries(Placed& image, const wire::Manifest::Plan& plan, DatasetTree& tree);
  bool is_in_order(const Placed& image, const wire::Manifest::Entry& entry,
                   wire::Manifest::Place place, const std::filesystem::path& path,
                   const struct stat& status) const;
  Result<> remake_file(Placed& image, const wire::Manifest::Entry& entry,
                       wire::Manifest::Place place, const std::filesystem::path& path);
  Result<> remove_files(Extent room);
  Result<wire::Manifest> manifest_of(const Placed& image) const;

  const os::StoreFile& store_;
  std::optional<gid_t> group_;
  bool are_immutable_;
  // These two are the thread's own.
  std::shared_ptr<const os::DatasetHome> home_;
  std::map<std::uint64_t, Placed> by_offset_;
  std::unique_ptr<JobThread> thread_;
  std::jthread sweeper_;
};

}  // namespace plasmid
