// What this node has of one dataset, or does to get it.
//
// The node tells the dataset's keeper how things stand, whenever they change and again every few
// beats, and follows the advice that comes back. The keeper is the first node in the key's ranking
// that answers. This node is in the ranking too, so there always is one.
//
// The keeper and this node may reach different members, so only this node's own census can fail a
// call here. For a dataset that was put, the node becomes its own keeper when the keeper has bad
// news or names a holder that is silent, and while a put or a drain here waits for primaries.
#pragma once

#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "base/containers.h"
#include "datasets/image.h"

namespace plasmid::datasets {

// One worker's OpenDataset, until its Cancel. It is in its Dataset's list while it waits.
struct Use : ListHook<Use> {
  OwnerId worker{};
  wire::Tag tag = 0;
  Key key;
  wire::Shape shape;  // Empty unless the worker can load the dataset.
  Beats since = 0;
  bool is_loading = false;
  std::shared_ptr<Image> image;  // Once it has been answered.

  bool can_load() const { return !shape.parts.empty(); }
  bool is_put() const { return can_load() && !key.is_path(); }
};

class Dataset {
 public:
  Dataset(Site& site, Images& images, const Key& key) : site_(site), images_(images), key_(key) {}

  void add_waiter(Use& use);
  void on_progress(Use& loader, bool has_finished);
  // False if the advice is malformed.
  bool on_advice(const Address& from, const wire::In<Advice>& advice);
  void on_keep(const Address& from, bool as_primary);
  void on_heard(const Address& node, const Status& status);
  void on_refused(const Address& peer);
  void ask_again(const Address& peer);
  void on_beat();
  // Acts on all that has happened since the last call.
  void advance();
  void touch() { last_use_ = site_.now(); }

  // Fails the waiters and lets go of the image. Workers that are using the image keep it.
  void drop(const Error& why);
  void send_status(const Address& to, bool has_room);
  void send_copy(const Address& to, wire::Tag tag) const;

  bool is_whole() const { return image_ && image_->stage() == Image::Stage::kWhole; }
  bool is_primary() const { return is_primary_; }
  bool is_evictable() const { return is_whole() && !is_primary_ && !is_in_use(); }
  bool is_gone() const { return !image_ && !is_wanted(); }
  bool needs_beats() const { return !key_.is_path() || !is_whole(); }
  std::uint64_t room_bytes() const { return image_ ? image_->room_bytes() : 0; }
  Time last_use() const { return last_use_; }

 private:
  // All that is forgotten once the dataset is whole, or no longer wanted.
  struct Search {
    Advice::Step step = Advice::Step::kWait;
    std::optional<Source> source;
    std::optional<Address> holder;  // The one that the keeper has named.
    Beats holder_named = 0;
    std::array<ObjectId, 4> failed{};
    std::size_t failures = 0;
    bool has_met_damage = false;
    bool has_found_none = false;  // Since it last had a source.
    Beats last_seen = 0;          // When this node last had bytes, or word from a holder.
    Beats last_progress = 0;      // Of the fetch or the load.
    std::uint64_t arrived_bytes = 0;
    bool is_loading = false;
  };

  bool is_in_use() const { return image_.use_count() > 1 || !waiters_.empty(); }
  bool is_wanted() const { return is_primary_ || !waiters_.empty(); }
  bool is_in(Image::Stage stage) const { return image_ && image_->stage() == stage; }
  bool has_failed(const Ref& ref) const { return std::ranges::count(search_.failed, ref.id) > 0; }
  Use* find_loader();
  bool has_load_stalled() const;
  bool is_bad_news(const Advice& advice) const;
  bool awaits_primaries() const;

  void serve_waiters();
  void obtain();
  void watch_load();
  void watch_fetch();
  void start_fetch_or_load();
  void fail_if_lost();
  void reject(Use& use, const Error& error);

  Status::Asks what_to_ask() const;
  Status status() const;
  void report(bool even_if_unchanged);
  void turn_to(const Address& keeper);
  std::vector<Address> next_keepers() const;
  void watch_keeper();
  void watch_holder();

  Site& site_;
  Images& images_;
  Key key_;
  std::shared_ptr<Image> image_;
  List<Use> waiters_;
  bool is_primary_ = false;
  Time last_use_ = site_.now();
  Search search_;
  Advice count_;  // What the keeper last said about the primaries.

  std::optional<Address> keeper_;
  Status reported_{.key = key_};
  Beats reported_at_ = 0;
  std::optional<Beats> unanswered_since_;
  std::set<Address> answering_;  // Of the next in the ranking, while the keeper is silent.
};

}  // namespace plasmid::datasets
