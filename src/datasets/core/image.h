// One copy of a dataset on this node: room in the store, the files that stand in for that room's
// pages, and the objects under whose ids its bytes arrive and are served.
//
// The room belongs to no object, so it outlasts the node that the bytes came from. A fetch lands in
// it under the source's id, and stays in that swarm afterwards. A put's image has that id on every
// node. A path's has no lasting owner, so once it is whole it gets a second id that this node owns,
// which is the one that this node offers to others.
//
// A put's image can be written to the spill file. Its object then outlasts it there, and a later
// image is read back from that.
#pragma once

#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "datasets/core/site.h"
#include "ownership/directory/directory.h"

namespace plasmid::datasets {

struct Contents {
  std::string root;  // The path that tools are given.
  std::string label;
  std::uint32_t user = 0;
  std::uint64_t file_bytes = 0;
  std::uint64_t entries = 0;
  std::uint64_t checksum = 0;  // Of the image, if it was asked for.
};

// Does the system calls for images, which it knows by their rooms. Jobs end in the order given,
// each as an event of the node.
class FileHost {
 public:
  template <class T>
  using Done = std::function<void(Result<T>)>;

  // Puts a file for each part in the place of the room's pages, and gives their directory.
  virtual void create(Extent room, const wire::Shape& shape, Done<std::string> done) = 0;
  // Turns the parts into the tree that their manifest describes.
  virtual void install(Extent room, bool add_checksums, Done<Contents> done) = 0;
  // Hashes an installed image again, and fails only if it does not match its ref's `checksum`. The
  // copy is then dropped, even if it is the last.
  virtual void check(Extent room, std::uint64_t checksum, Done<void> done) = 0;
  // Makes again, from an image that has just been checked, the files that something has removed or
  // changed. Gives the path of the root, which may be new. A failure leaves the image as it was.
  virtual void mend(Extent room, Done<std::string> done) = 0;
  // Removes the files, and gives the room the store's own pages again. After a failure it can be
  // tried again.
  virtual void remove(Extent room, Done<void> done) = 0;

 protected:
  ~FileHost() = default;
};

class Images;

// A dataset with one copy stays in memory.
inline bool can_be_spilled(const Key& key) { return key.copies > 1; }

class Image final : private AllocationRequest, private RestoreWaiter {
 public:
  enum class Stage : std::uint8_t {
    kWaitingForRoom,
    kCreating,
    kEmpty,
    kFetching,
    kReadingBack,
    kInstalling,
    kWhole,
    kFailed,
  };

  // See wire::Resort for `takes_headroom`.
  Image(Images& images, const Key& key, wire::Shape shape, bool is_kept, bool takes_headroom);

  Stage stage() const { return stage_; }
  const wire::Shape& shape() const { return shape_; }
  const Error& error() const { return error_; }
  const Contents& contents() const { return contents_; }
  // Where a loader writes the parts.
  const std::string& parts_directory() const { return parts_directory_; }
  // While it is whole, this node's own object. While it is being fetched, the source's.
  const Ref& ref() const { return ref_; }
  // The store's copy of that object, if it has one yet.
  const Pin& copy() const { return own_ ? own_ : fetched_; }
  std::uint64_t room_bytes() const { return room_ ? room_->own.extent.length : 0; }

  // An earlier fetch may still be sending blocks out of the room, or have its id in the store.
  bool is_writable() const { return stage_ == Stage::kEmpty && !is_room_in_use(); }
  bool can_fetch(const Ref& source) const;
  // A path's image is fetched as a worker would.
  void fetch(const Ref& source);
  void stop_fetching();
  // A put's copy() is filled by the caller.
  // If there is an `unreadable` copy, that comes back unless the new one is shown.
  void begin_arrival(const Ref& source, const Pin& unreadable = {});
  // After a failure the image is empty again, and the copy has been dropped or is unreadable.
  void read_back(const Ref& ref, const Pin& spilled);
  std::optional<Time> disk_failed_at() const { return disk_failed_at_; }
  void end_arrival_if_over();
  std::uint64_t arrived_bytes() const { return fetched_ ? fetched_->arrived_bytes() : 0; }
  // After a fetch has failed, the image is empty again.
  Failure take_fetch_failure() { return std::exchange(fetch_failure_, {}); }

  void on_loaded() { install(true); }
  // Has the whole image hashed, by a job that begins after this call. Gives that job's number.
  std::uint64_t ask_for_check();
  bool has_passed(std::uint64_t check) const { return checks_passed_ >= check; }
  // Why the last check could not put the files in order. Other nodes can still fetch the image.
  const std::optional<Error>& flaw() const { return flaw_; }
  bool is_damaged() const;
  // Takes the image's ids out of service. The files stay for the workers that are using them.
  void withdraw();
  // Whether its room is a primary's, whole or not, or a last copy's, that is not on disk.
  void set_kept(bool is_kept);

 private:
  friend class Images;

  Allocated try_allocate() override;
  bool give_up() override;
  void on_restored(Restored result) override;
  void take_room(Reservation space);
  bool is_room_in_use() const { return room_->adopters > 0 || room_->pins > 1; }
  void count_kept(int change);
  Pin adopt_room();
  void set_returning(bool is_returning);
  void enter(Stage stage);
  void fail_with(Error error);
  void on_got(const Failure& failure);
  void install(bool is_loaded);
  void publish(std::uint64_t checksum);
  void begin_check();
  void on_mended(Result<std::string> root);
  void retire();

  Images& images_;
  Key key_;
  wire::Shape shape_;
  Stage stage_ = Stage::kWaitingForRoom;
  Error error_{};
  Failure fetch_failure_;
  std::string parts_directory_;
  Contents contents_;
  Ref ref_;
  wire::Tag fetch_tag_ = 0;
  Pin room_;  // A copy that is in no table. The two below are adopted from it.
  Pin fetched_;
  Pin own_;
  Pin spilled_;  // The copy that is being read back.
  // One check runs at a time, and all who ask meanwhile share the next.
  std::uint64_t checks_asked_ = 0;
  std::uint64_t checks_passed_ = 0;
  std::optional<Error> flaw_;
  bool has_failed_check_ = false;
  std::optional<Time> disk_failed_at_;
  bool is_kept_;
  bool takes_headroom_;
  bool is_retired_ = false;
  Beats retired_at_ = 0;
  bool is_returning_ = false;  // Its room counts among Images::returning_bytes().
};

using Stage = Image::Stage;

// Makes images, removes them once nobody needs them, and is the worker that owns their objects.
class Images {
 public:
  // `on_change` is told the key of an image that has entered a new stage.
  Images(Site& site, Layer::Seat seat, FileHost& files, std::function<void(const Key&)> on_change);

  // The image is removed, in the background, when the last pointer to it has gone.
  std::shared_ptr<Image> make(const Key& key, wire::Shape shape, bool is_kept, bool takes_headroom);
  void note_change(const Key& key) const { on_change_(key); }

  OwnerId owner() const { return directory_.id(); }
  bool flush();
  Time deadline() const { return directory_.deadline(); }
  bool is_removing() const { return !retired_.empty() || !unremoved_.empty(); }
  // The room that will soon be the store's again.
  std::uint64_t returning_bytes() const { return returning_bytes_; }
  std::uint64_t kept_bytes() const { return kept_bytes_; }
  // What would have to stay in memory if so many more bytes of that dataset were kept.
  std::uint64_t fixed_bytes(const Key& key, std::uint64_t more) const;
  // Whether the largest spilled object could be read back beside so many bytes.
  bool leaves_room_to_read(std::uint64_t bytes) const;
  bool can_keep(const Key& key, std::uint64_t more) const {
    return leaves_room_to_read(fixed_bytes(key, more));
  }
  // In the next flush, so many bytes of kept images begin to be written to the disk.
  void ask_to_spill(std::uint64_t bytes) { bytes_to_spill_ = std::max(bytes_to_spill_, bytes); }
  std::uint64_t take_bytes_to_spill() { return std::exchange(bytes_to_spill_, 0); }

 private:
  friend class Image;

  using Retired = std::list<std::unique_ptr<Image>>;

  Store& store() const { return site_.core().store(); }
  void on_message(const wire::Message& message);
  void on_reply(wire::Tag tag, const Failure& failure);
  void remove_if_unread(Retired::iterator entry);

  Site& site_;
  FileHost& files_;
  std::function<void(const Key&)> on_change_;
  Buffer& heard_;
  Buffer said_;
  Directory directory_;
  wire::Tag next_tag_ = 1;
  Map<wire::Tag, Image*> fetches_;
  std::uint64_t returning_bytes_ = 0;
  std::uint64_t bytes_to_spill_ = 0;
  std::uint64_t kept_bytes_ = 0;
  std::uint64_t spillable_bytes_ = 0;  // Of those, in use or not.
  Retired retired_;                    // Since the last flush, or still read by a peer.
  Retired being_removed_;              // By the FileHost.
  Retired unremoved_;                  // After a failure. They are tried again in the next beat.
  Beats retried_at_ = 0;
};

}  // namespace plasmid::datasets
