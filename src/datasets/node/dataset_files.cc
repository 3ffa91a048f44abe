#include "datasets/node/dataset_files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <thread>
#include <utility>

#include "datasets/node/image_hashing.h"
#include "node/memory/counted_heap.h"
#include "os/fd.h"
#include "os/file_contents.h"
#include "os/open_files.h"
#include "os/process.h"

namespace plasmid {
namespace {

namespace fs = std::filesystem;
using Access = os::Mapping::Access;

// A forgotten descriptor of a small file is not worth keeping all of a dataset's room.
constexpr std::uint64_t kMostLeftOpen = 64 * kKiB;

// A loader may be another user of the group.
bool open_to_loaders(const os::Fd& part, std::optional<gid_t> group) {
  return (!group || fchown(part.get(), -1, *group) == 0) &&
         fchmod(part.get(), group ? 0660 : 0600) == 0;
}

// On a /dev/shm with huge=always, a write takes whole huge pages. Truncating frees the rest.
bool fill_new_file(const os::Fd& file, Bytes bytes) {
  return file && os::write_all(file.get(), bytes) && ftruncate(file.get(), std::ssize(bytes)) == 0;
}

// Whoever takes the name of a removed home must not be able to guess the paths that are in use.
fs::path name_a_tree(const os::DatasetHome& home) {
  return home.own_path() / std::to_string(os::unpredictable<std::uint64_t>());
}

// A loader that has stalled has some of them open, and must not keep the room from its successor.
// If it goes on, it sees that the first is unlinked, and writes no more.
void empty_parts(const fs::path& directory, std::size_t count) {
  for (std::size_t part = 0; part < count; ++part) {
    const fs::path path = directory / std::to_string(part);
    const os::Fd file(open(path.c_str(), O_WRONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
    if (file && unlink(path.c_str()) == 0) std::ignore = ftruncate(file.get(), 0);
  }
}

// A huge page that the room shares cannot be split while a socket has a neighbour's bytes.
void give_up_pages(const os::StoreFile& store, Extent pages) {
  for (int tries = 0; !store.remove_pages(pages) && tries < 10; ++tries)
    std::this_thread::sleep_for(std::chrono::milliseconds(tries));
}

}  // namespace

template <class T, class Work>
void DatasetFiles::run(Work work, Done<T> done) {
  const Result<> taken = thread_->submit([&thread = *thread_, work = std::move(work), done] {
    thread.hand_back([done, result = work()] { done(result); });
  });
  if (!taken) thread_->hand_back([done, taken] { done(fail(taken.error())); });
}

// The image's room pays for the heap that its manifest takes, but only while the work lasts.
// Between jobs that memory is the store's again, so that no neighbour can take it.
template <class T, class Work>
void DatasetFiles::run_on(Extent room, Work work, Done<T> done) {
  const auto exempt_work = [=, this]() -> Result<T> {
    Placed& image = by_offset_.at(room.offset);
    if (const Extent slack = std::exchange(image.slack, {}); slack.length > 0) {
      const std::lock_guard changing(store_.owed->changing);
      image.debt->set(image.debt->bytes() + slack.length);
      give_up_pages(store_, slack);
    }
    Result<T> result = [&] {
      const CountedHeap::Exemption exemption;
      return work(image);
    }();
    const std::uint64_t unpacked = image.shape.unpacked_bytes;
    if (const std::uint64_t owed = image.debt->bytes(); result && owed >= kMiB && owed < unpacked) {
      const std::lock_guard changing(store_.owed->changing);
      image.slack = whole_pages({room.end() - unpacked, owed}, kPage);
      std::ignore = store_.commit(image.slack, image.debt.get());
    }
    return result;
  };
  run(exempt_work, std::move(done));
}

void DatasetFiles::create(Extent room, const wire::Shape& shape, Done<std::string> done) {
  run([=, this] { return create_parts(room, shape); }, std::move(done));
}

// A cleaner of /dev/shm may have removed the last home.
Result<> DatasetFiles::give_directories(Placed& image) {
  if (!home_ || !home_->is_in_place()) {
    Result<os::DatasetHome> made = os::DatasetHome::create(group_);
    if (!made) return fail(made.error());
    home_ = std::make_shared<const os::DatasetHome>(std::move(*made));
  }
  image.home = home_;
  image.tree = name_a_tree(*image.home);
  image.parts = image.tree.string() + ".parts";
  return {};
}

Result<std::string> DatasetFiles::create_parts(Extent room, const wire::Shape& shape) {
  if (os::page_size() != kPage) return fail(ErrorCode::kSystem, "datasets need pages of 4 KiB");
  os::sweep_datasets();
  Placed placed;
  placed.shape = shape;
  placed.debt = std::make_unique<os::Debt>(*store_.owed);
  if (auto given = give_directories(placed); !given) return fail(given.error());
  Placed& image = by_offset_[room.offset] = std::move(placed);
  if (!make_directory(image.parts)) return cannot_make(image.parts);

  const std::lock_guard changing(store_.owed->changing);
  image.debt->set(shape.unpacked_bytes);
  store_.remapped->lend(room);
  if (const std::uint64_t unpacked = shape.unpacked_bytes; unpacked > 0) {
    give_up_pages(store_, {room.end() - unpacked, unpacked});
  }
  for (std::uint64_t offset = room.offset; const std::uint64_t size : shape.parts) {
    const fs::path path = image.parts / std::to_string(image.pages.size());
    const Extent pages{offset, round_up(size, kPage)};
    image.debt->set(shape.unpacked_bytes + pages.length);
    give_up_pages(store_, pages);
    const os::Fd file(open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
    if (!file || !open_to_loaders(file, group_) ||
        ftruncate(file.get(), static_cast<off_t>(size)) != 0 ||
        !os::map_over(pages.of(store_.bytes()), file.get(), 0, Access::kWrite)) {
      return cannot_make(path);
    }
    // Populating is the quicker way, since it runs on several threads, but older kernels lack it.
    if (!store_.populate(pages, *image.debt) && !os::allocate_range(file.get(), {0, size}))
      return cannot_make(path);
    image.debt->set(shape.unpacked_bytes);
    image.pages.push_back(pages);
    image.inodes.push_back(status_of(path).st_ino);
    offset = pages.end();
  }
  return image.name_of(image.parts).string();
}

void DatasetFiles::install(Extent room, bool add_checksums, Done<datasets::Contents> done) {
  const auto work = [=, this](Placed& image) {
    // Before the files are mapped anew, which takes their pages out of this process's tables.
    const std::uint64_t size = image.shape.image_size();
    const std::uint64_t checksum = add_checksums ? hash_image(room.of(store_.bytes()), size) : 0;
    Result<datasets::Contents> contents = install_tree(image);
    if (contents) contents->checksum = checksum;
    return contents;
  };
  run_on(room, work, std::move(done));
}

Result<datasets::Contents> DatasetFiles::install_tree(Placed& image) {
  const auto manifest = manifest_of(image);
  // A loader that finds the pack unlinked stops, and leaves no manifest.
  if (!manifest && status_of(image.parts / "0").st_ino != image.inodes.front()) {
    return fail(ErrorCode::kSystem,
                "something removed its files from /dev/shm while they were being made: try again");
  }
  if (!manifest) return fail(manifest.error());
  const wire::Manifest::Plan plan = manifest->plan();
  if (plan.shape != image.shape) {
    return fail(ErrorCode::kObjectCorrupt, "its manifest is not sound: the sizes do not add up");
  }
  if (!make_directory(image.tree)) return cannot_make(image.tree);
  DatasetTree tree(image.tree, *manifest, group_);
  if (auto made = install_entries(image, plan, tree); !made) return fail(made.error());
  if (auto finished = tree.finish(); !finished) return fail(finished.error());
  image.size_of_directories = tree.size_of_directories();
  if (are_immutable_) {
    if (auto made = tree.make_immutable(); !made) return fail(made.error());
  }
  os::remove_unless_kept(image.parts);  // The pack lives on in its mapping.
  return datasets::Contents{.root = image.name_of(image.tree) / manifest->entries.front().name,
                            .label = manifest->label,
                            .user = manifest->user,
                            .file_bytes = manifest->file_bytes(),
                            .entries = tree.paths().size()};
}

Result<wire::Manifest> DatasetFiles::manifest_of(const Placed& image) const {
  return wire::Manifest::decode(
      image.pages.front().of(store_.bytes()).first(image.shape.parts.front()));
}

// What an inode takes depends on the kernel, so the debt that stays is measured. Its bound is for a
// neighbour that shrinks meanwhile.
Result<> DatasetFiles::install_entries(const Placed& image, const wire::Manifest::Plan& plan,
                                       DatasetTree& tree) {
  const std::lock_guard changing(store_.owed->changing);
  const std::uint64_t before = os::free_memory().value_or(0);
  for (const std::uint32_t i : tree.order_of_making()) {
    const auto make_file = [&] {
      return install_file(image, tree.entry(i), plan.places[i], tree.path(i));
    };
    if (auto made = tree.make(i, make_file); !made) return made;
  }
  const std::uint64_t with_debt = os::free_memory().value_or(0) + image.debt->bytes();
  image.debt->set(std::min(with_debt - std::min(with_debt, before), plan.most_slack));
  return {};
}

// While anyone has a file mapped for writing, the kernel gives no lease on it, and does not run it.
Result<> DatasetFiles::install_file(const Placed& image, const wire::Manifest::Entry& entry,
                                    wire::Manifest::Place place, const fs::path& path) const {
  const MutableBytes part = image.pages[place.part].of(store_.bytes());
  if (place.part == 0) {
    const os::Fd file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
    if (fill_new_file(file, part.subspan(place.offset, entry.size))) return {};
    return cannot_make(path);
  }
  const fs::path from = image.parts / std::to_string(place.part);
  if (renameat2(AT_FDCWD, from.c_str(), AT_FDCWD, path.c_str(), RENAME_NOREPLACE) != 0) {
    return cannot_make(path);
  }
  const os::Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file && os::map_over(part, file.get(), 0, Access::kRead)) return {};
  return cannot_make(path);
}

void DatasetFiles::check(Extent room, std::uint64_t checksum, Done<void> done) {
  const auto work = [=, this](const Placed& image) -> Result<> {
    if (!has_truncated_file(image) &&
        is_image_intact(room.of(store_.bytes()), image.shape.image_size(), checksum)) {
      return {};
    }
    return fail(ErrorCode::kObjectCorrupt, "this node's copy has been changed");
  };
  run_on(room, work, std::move(done));
}

// Reading its pages would raise SIGBUS. The manifest itself has not been checked yet.
bool DatasetFiles::has_truncated_file(const Placed& image) const {
  const auto manifest = manifest_of(image);
  if (!manifest) return false;
  const wire::Manifest::Plan plan = manifest->plan();
  if (plan.shape != image.shape) return false;
  const std::vector<std::string> paths = manifest->paths();
  for (std::size_t i = 0; i < paths.size(); ++i) {
    const std::uint32_t part = plan.places[i].part;
    if (part == 0) continue;
    const struct stat status = status_of(image.tree / paths[i]);
    if (status.st_ino == image.inodes[part] &&
        std::cmp_less(status.st_size, image.shape.parts[part])) {
      return true;
    }
  }
  return false;
}

void DatasetFiles::mend(Extent room, Done<std::string> done) {
  run_on(room, [this](Placed& image) { return mend_tree(image); }, std::move(done));
}

// A cleaner of /dev/shm takes only the names: the image's pages live on in this process's mappings.
Result<std::string> DatasetFiles::mend_tree(Placed& image) {
  const auto manifest = manifest_of(image);
  if (!manifest) return fail(manifest.error());
  const wire::Manifest::Plan plan = manifest->plan();
  if (plan.shape != image.shape) return fail(ErrorCode::kObjectCorrupt, "its manifest has changed");
  if (!image.home->is_in_place()) {
    os::remove_unless_kept(image.tree);  // The home may only have been moved.
    if (auto given = give_directories(image); !given) return fail(given.error());
  }
  if (os::is_mount_point(image.tree)) return fail(ErrorCode::kSystem, "something is mounted on it");
  if (!make_directory(image.tree) && errno != EEXIST) return cannot_make(image.tree);
  DatasetTree tree(image.tree, *manifest, group_);
  return mend_entries(image, plan, tree)
      .and_then([&] { return are_immutable_ ? tree.make_immutable() : Result<>(); })
      .map([&] { return (image.name_of(image.tree) / manifest->entries.front().name).string(); });
}

Result<> DatasetFiles::mend_entries(Placed& image, const wire::Manifest::Plan& plan,
                                    DatasetTree& tree) {
  bool are_all_finished = tree.size_of_directories() == image.size_of_directories;
  for (const std::uint32_t i : tree.order_of_making()) {
    const wire::Manifest::Entry& entry = tree.entry(i);
    const fs::path path = tree.path(i);
    const struct stat status = status_of(path);
    const bool is_finished = tree.is_finished(i, status);
    const bool is_made = tree.is_made(
        i, status, [&] { return is_in_order(image, entry, plan.places[i], path, status); });
    // Nothing is done to a file that is as it should be, so it is spared one more system call.
    if ((!is_made || !is_finished || S_ISDIR(status.st_mode)) && os::is_mount_point(path)) {
      return fail(ErrorCode::kSystem, "something is mounted on its " + tree.paths()[i]);
    }
    are_all_finished = are_all_finished && is_finished;
    if (is_made) {
      tree.keep_in_order(i);
      continue;
    }
    are_all_finished = false;
    tree.clear(i);
    const auto make_file = [&] { return remake_file(image, entry, plan.places[i], path); };
    if (auto made = tree.make(i, make_file); !made) return made;
  }
  return are_all_finished ? Result<>()
                          : tree.remove_additions().and_then([&] { return tree.finish(); });
}

// A large file is the image's own pages. A small one is a copy of a part of the pack.
bool DatasetFiles::is_in_order(const Placed& image, const wire::Manifest::Entry& entry,
                               wire::Manifest::Place place, const fs::path& path,
                               const struct stat& status) const {
  if (!S_ISREG(status.st_mode) || std::cmp_not_equal(status.st_size, entry.size)) return false;
  if (place.part != 0) return status.st_ino == image.inodes[place.part];
  return !os::file_differs(
      path, image.pages.front().of(store_.bytes()).subspan(place.offset, entry.size));
}

// A large file's bytes take their memory twice, until the new file is mapped in the old one's
// place.
Result<> DatasetFiles::remake_file(Placed& image, const wire::Manifest::Entry& entry,
                                   wire::Manifest::Place place, const fs::path& path) {
  const std::lock_guard changing(store_.owed->changing);
  os::Debt twice(*store_.owed);
  twice.set(entry.size);
  if (place.part == 0) return install_file(image, entry, place, path);
  if (os::free_memory().value_or(UINT64_MAX) < entry.size + (16 * kMiB)) {
    return fail(ErrorCode::kStoreFull,
                "something has removed its files from /dev/shm, and this machine lacks the memory "
                "to make them again; other nodes can still open it");
  }
  const MutableBytes pages = image.pages[place.part].of(store_.bytes());
  os::Fd file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (fill_new_file(file, pages.first(entry.size))) {
    file = os::Fd(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (file && os::map_over(pages, file.get(), 0, Access::kRead)) {
      image.inodes[place.part] = status_of(path).st_ino;
      return {};
    }
  }
  auto error = cannot_make(path);
  unlink(path.c_str());
  return error;
}

void DatasetFiles::remove(Extent room, Done<void> done) {
  if (!thread_->has_started())
    return thread_->hand_back([done] { done({}); });  // Nothing was made.
  run([=, this] { return remove_files(room); }, std::move(done));
}

// The room stays taken for as long as a command keeps the files, a process has them open or mapped,
// or /dev/shm has no pages for it.
Result<> DatasetFiles::remove_files(Extent room) {
  if (!by_offset_.contains(room.offset)) return {};  // Its creation failed at the outset.
  const Placed& image = by_offset_.at(room.offset);
  const std::lock_guard changing(store_.owed->changing);
  const std::uint64_t owed = image.debt->bytes();
  image.debt->set(room.length);
  const Extents own = store_.remapped->in_file(room);
  if (!os::map_over(room.of(store_.bytes()), store_.file.get(), {own.data(), own.size()},
                    Access::kWrite)) {
    return os::last_error("map a dataset's room again");
  }
  store_.remapped->take_back(room);
  empty_parts(image.parts, image.pages.size());
  const std::array trees{image.tree, image.parts};
  // A look for open files can fail a reader's open, so files that are kept get none.
  const auto is_open = [](const fs::path& tree) { return os::has_open_files(tree, kMostLeftOpen); };
  if (std::ranges::any_of(trees, os::is_kept) || std::ranges::any_of(trees, is_open)) {
    const std::uint64_t pack = image.shape.parts.front();  // Only that has gone so far.
    image.debt->set(std::min(owed, image.shape.unpacked_bytes) + pack);
    return fail(ErrorCode::kStoreFull, "a dataset's files are open");
  }
  const bool is_removed = std::ranges::all_of(trees, os::remove_unless_kept);
  if (!is_removed || !store_.commit(room, image.debt.get()))
    return os::last_error("take back a dataset's room");
  by_offset_.erase(room.offset);
  return {};
}

void DatasetFiles::close() {
  sweeper_ = {};
  thread_ = nullptr;
  by_offset_.clear();
  home_.reset();
  os::sweep_datasets();
}

}  // namespace plasmid
