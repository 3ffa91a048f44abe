// What this node has of one dataset, and the calls that wait for it. How it gets a copy depends on
// the kind: see PathDataset and NamedDataset.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "base/containers.h"
#include "datasets/core/image.h"
#include "datasets/core/ledger.h"
#include "datasets/core/schedule.h"

namespace plasmid::datasets {

// One worker's OpenDataset, until its Cancel. It is in its Dataset's list while it waits.
struct Use : ListHook<Use> {
  OwnerId worker{};
  wire::Tag tag = 0;
  Key key;
  wire::Shape shape;  // Empty unless the worker can load the dataset.
  Time asked_at;
  Beats since = 0;
  bool is_loading = false;
  bool verify = false;
  bool only_checks = false;  // These three are as in OpenDataset.
  std::uint32_t batch = 0;
  bool has_more = false;
  bool is_loaded = false;  // A put that waits for the last of its batch.
  // The check that it waits for. An image that is installed during the call needs none.
  std::weak_ptr<Image> checked;
  std::uint64_t check = 0;
  std::optional<Beats> stalled_since;  // If its load was given up, until it is next heard from.
  ImageWaiter waiter;                  // For a name.
  std::shared_ptr<Image> image;        // Once it has been answered.
  std::uint16_t let_in_at = 0;         // By Admission::closings().

  bool can_load() const { return !shape.parts.empty(); }
  bool is_put() const { return can_load() && !key.is_path(); }
};

class Dataset {
 public:
  Dataset(Site& site, Images& images, Ledger& ledger, const Key& key)
      : site_(site), images_(images), ledger_(ledger), key_(key) {}
  Dataset(const Dataset&) = delete;
  Dataset& operator=(const Dataset&) = delete;
  virtual ~Dataset() { count_room_to_read(0); }

  void add_waiter(Use& use);
  virtual void on_progress(Use& loader, bool has_finished);
  // Another node's word on its own copy. False if it is malformed.
  virtual bool on_status(const Address& from, const wire::In<Status>& status) = 0;
  // True if any of them matters to this dataset.
  virtual bool on_broken(const BrokenLinks& links) = 0;
  // It may be called in any beat, and must be by next_beat().
  virtual void on_beat() = 0;
  virtual Beats next_beat() const = 0;
  // Acts on all that has happened since the last call.
  virtual void advance() = 0;
  void touch();
  void evict();
  // Begins to write a kept image to the disk, after which it can be evicted.
  void spill();

  virtual void send_status(const Address& to) const = 0;
  // In listings.cc. Gives the bytes that it has sent.
  std::size_t send_copy(const Address& to, wire::Tag tag) const;

  bool is_whole() const { return is_in(Image::Stage::kWhole); }
  bool is_visible() const { return held() != nullptr && held()->is_visible(); }
  // Its spilled copy is unreadable, and is hidden while an open seeks another.
  bool is_fetched_anew() const {
    return image_ && image_->copy() && site_.core().store().is_fetched_anew(*image_->copy());
  }
  bool is_damaged() const { return is_whole() && image_->is_damaged(); }
  bool is_primary() const { return held() != nullptr && held()->primary; }
  // Whether its copy stays even when nobody uses it.
  bool is_kept() const {
    return is_to_be_primary() || (held() != nullptr && (held()->retained || held()->sheltered));
  }
  // Whether its image could be evicted or spilled if nobody used it.
  bool could_yield_room() const {
    return !is_kept() || (can_be_spilled(key_) && spiller().can_spill());
  }
  virtual bool is_wanted() const { return !waiters_.empty(); }
  bool is_gone() const { return !image_ && !is_wanted() && held() == nullptr; }
  bool is_in_use() const { return image_.use_count() > 1 || is_wanted(); }
  const auto& waiters() const { return waiters_; }
  // None for a load, a check or a search, which is work or ends within --timeout.
  WaitReason wait_reason() const;
  std::uint64_t room_bytes() const { return image_ ? image_->room_bytes() : 0; }

 protected:
  // What it takes of the node, if it is a primary or is about to be.
  virtual std::optional<Need> need_as_primary() const { return std::nullopt; }

  // The store's copy, if that is spilled and no image has it.
  virtual const Copy* only_on_disk() const { return nullptr; }
  // REQUIRES: is_spilled()
  virtual std::uint64_t room_of_image() const { return room_bytes(); }

  Spiller& spiller() const { return site_.core().tools().spiller; }
  // Its whole copy, if it has one.
  const Copy* held() const { return is_whole() ? &*image_->copy() : only_on_disk(); }
  bool is_spilled() const { return held() != nullptr && held()->storage().is_spilled(); }
  bool has_had_image() const { return spilled_contents_ != nullptr; }
  bool keeps_room() const { return is_kept() && !is_spilled(); }
  bool is_to_be_primary() const { return need_as_primary().has_value(); }
  bool is_in(Image::Stage stage) const { return image_ && image_->stage() == stage; }
  void make_image(const wire::Shape& shape, bool takes_headroom = false);
  void begin_load(Use& loader);
  // Workers that are using the image keep its files.
  void drop_image();
  void drop_failed_image();
  void serve_waiters();
  void reject(Use& use, const Error& error);
  void account();

  Site& site_;
  Images& images_;
  Ledger& ledger_;
  const Key key_;
  std::shared_ptr<Image> image_;
  List<Use> waiters_;

 private:
  void count_room_to_read(std::uint64_t bytes);

  Ledger::Entry accounted_;
  std::unique_ptr<Contents> spilled_contents_;  // Of the last whole image.
  std::uint64_t room_to_read_ = 0;
  Time image_made_at_;
  Time last_use_ = site_.now();
};

using ByKey = std::map<Key, std::unique_ptr<Dataset>>;

}  // namespace plasmid::datasets
