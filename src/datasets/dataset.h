// What this node has of one dataset, or does to get it.
//
// The node tells the dataset's keeper how things stand, whenever they change and again every few
// beats, and follows the advice that comes back. The keeper is the first node in the key's ranking
// that answers. This node is in the ranking too, so there always is one.
//
// The keeper and this node may reach different members, so only this node's own census can fail a
// call here. For a dataset that was put, the node becomes its own keeper when the keeper has bad
// news or names a holder that is silent, and while a put or a drain here waits for primaries.
//
// dataset.cc gets the copy, and reports.cc talks to the keeper. custody.cc has the rules by which a
// copy becomes a primary, vouches for others, and stops being a primary.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "base/containers.h"
#include "datasets/failed_sources.h"
#include "datasets/handover.h"
#include "datasets/image.h"
#include "datasets/ledger.h"
#include "datasets/schedule.h"

namespace plasmid::datasets {

// One worker's OpenDataset, until its Cancel. It is in its Dataset's list while it waits.
struct Use : ListHook<Use> {
  OwnerId worker{};
  wire::Tag tag = 0;
  Key key;
  wire::Shape shape;  // Empty unless the worker can load the dataset.
  Time asked_at;
  Beats since = 0;
  std::size_t laps = 0;  // Of FailedSources, that have ended while it waited.
  bool is_loading = false;
  bool verify = false;
  // The check that it waits for. An image that is installed during the call needs none.
  std::weak_ptr<Image> checked;
  std::uint64_t check = 0;
  std::optional<Beats> stalled_since;  // If its load was given up, until it is next heard from.
  std::shared_ptr<Image> image;        // Once it has been answered.
  std::uint16_t let_in_at = 0;         // By Admission::closings().

  bool can_load() const { return !shape.parts.empty(); }
  bool is_put() const { return can_load() && !key.is_path(); }
};

class Dataset {
 public:
  Dataset(Site& site, Images& images, Ledger& ledger, const Key& key)
      : site_(site), images_(images), ledger_(ledger), key_(key) {}

  void add_waiter(Use& use);
  void on_progress(Use& loader, bool has_finished);
  // False if the advice is malformed.
  bool on_advice(const Address& from, const wire::In<Advice>& advice);
  // A loader whose load was given up has gone on after a pause of so long.
  void on_loader_back(Beats pause);
  void on_keep(const Address& from, const wire::KeepDataset& order);
  void on_release(const wire::In<wire::ReleaseDataset>& hint);
  void on_ask_to_vouch(const Address& from, const wire::HandoverQuestion& question);
  void on_vouch(const Address& from, const wire::Vouch& answer);
  void on_heard(const Address& node, const Status& status);
  // True if the keeper's link is among them.
  bool on_broken(const BrokenLinks& links);
  // It may be called in any beat, and must be by next_beat().
  void on_beat();
  Beats next_beat() const;
  // Acts on all that has happened since the last call.
  void advance();
  void touch();
  // Some node has been lost, so a cached copy of a put may be the last. The copy is *in doubt*, and
  // is not evicted, until its keeper has heard from a primary anew. False if it is no such copy.
  bool doubt();
  // Its keeper has said that it has all its primaries, and no doubt is left.
  bool is_accounted_for() const { return doubt_ == 0 && count_.primaries >= key_.copies; }
  void become_own_keeper() { turn_to(site_.self()); }

  // Fails the waiters and lets go of the image. Workers that are using the image keep it.
  void drop(const Error& why);
  void send_status(const Address& to, Room room = Room::kAmple, Serial poll = 0);
  // In listings.cc. Gives the bytes that it has sent.
  std::size_t send_copy(const Address& to, wire::Tag tag) const;

  bool is_whole() const { return image_ && image_->stage() == Image::Stage::kWhole; }
  bool is_damaged() const { return is_whole() && image_->is_damaged(); }
  bool is_primary() const { return is_primary_; }
  // Whether it may not be evicted. A cached copy is *retained* while its keeper takes it for one
  // of the last.
  bool is_kept() const { return is_primary_ || (is_whole() && count_.must_retain != 0); }
  bool is_gone() const { return !image_ && !is_wanted() && put_ == Put::kNone; }
  bool is_in_use() const { return image_.use_count() > 1 || !waiters_.empty(); }
  bool is_awaited() const { return !waiters_.empty(); }
  const auto& waiters() const { return waiters_; }
  // None for a load, a check or a search, which is work or ends within --timeout.
  WaitReason wait_reason() const;
  std::uint64_t room_bytes() const { return image_ ? image_->room_bytes() : 0; }

  bool is_putting() const { return put_ != Put::kNone; }
  bool has_put_failed() const {
    return is_putting() && std::ranges::none_of(waiters_, &Use::is_put);
  }
  // Ends a put that has failed. True if other nodes may have copies.
  bool end_put() { return std::exchange(put_, Put::kNone) == Put::kCopying; }

  // For a drain: whether the node could stop without this dataset having fewer than `copies`, going
  // by questions that were asked after `serial`.
  bool can_be_spared_since(Serial serial) const;
  bool was_filled_before(Serial serial) const {
    return image_ && image_->was_filled_before(serial);
  }
  bool has_moved_since(Serial serial) const {
    return handover_ && handover_->has_moved_since(serial);
  }

 private:
  enum class Put : std::uint8_t { kNone, kLoading, kCopying };

  // All that is forgotten once the dataset is whole, or no longer wanted.
  struct Search {
    Advice::Step step = Advice::Step::kWait;
    std::optional<Source> source;
    std::optional<Address> holder;  // The one that the keeper has named.
    Beats holder_named = 0;
    FailedSources failed;
    Beats last_failure = 0;
    std::size_t laps = 0;  // Since it was told to become a primary.
    bool has_met_damage = false;
    bool has_found_none = false;         // Since it last had a source.
    Beats last_seen = 0;                 // When this node last had bytes, or word from a holder.
    Beats last_progress = 0;             // Of the fetch or the load.
    std::optional<Beats> blocked_since;  // By what an earlier fetch has left in the store.
    std::uint64_t arrived_bytes = 0;
    bool is_loading = false;
    Beats longest_pause = 0;  // Of the loaders that were given up, and went on.
  };

  // A keeper's order to become a primary, until the copy is whole and final.
  struct Order {
    Address keeper;
    bool is_provisional = false;
    Time since;  // When it was first given.
  };

  // Another node's request that this one vouch for its primary.
  struct Inquiry {
    wire::HandoverQuestion question;
    std::uint64_t check = 0;  // Of the image, asked for when that handover was first heard of.
    bool is_answered = false;
  };

  bool is_wanted() const { return is_primary_ || !waiters_.empty(); }
  bool is_in(Image::Stage stage) const { return image_ && image_->stage() == stage; }
  Use* find_loader();
  bool has_load_stalled() const;
  bool is_bad_news(const Advice& advice) const;
  bool awaits_primaries() const;

  void drop_if_unfit();
  void drop_failed_image();
  void serve_waiters();
  void obtain();
  void watch_load();
  void watch_fetch();
  void note_failure(const Ref& source);
  std::optional<Time> repair_ordered_at() const;
  bool awaits_promotions() const;
  void start_fetch_or_load();
  void watch_blockage();
  void end_lap();
  void fail_if_lost();
  Error lost_error() const;
  void reject(Use& use, const Error& error);
  void account();

  Role role() const;
  bool is_provisional() const { return order_ && order_->is_provisional; }
  bool is_cached_put() const { return image_ && !is_primary_ && !key_.is_path(); }
  bool is_in_doubt() const { return doubt_ != 0 && !is_kept(); }
  bool is_leaving() const;
  bool can_vouch() const;
  bool holds_up_a_reader() const;
  void resign(bool is_full);
  void review_custody();
  void answer_inquiries();

  Status::Asks what_to_ask() const;
  Status status() const;
  void report(bool even_if_unchanged);
  void turn_to(const Address& keeper);
  std::vector<Address> next_keepers() const;
  void on_keeper_refused();
  void poll_next_keepers();
  void watch_keeper();
  void watch_holder();
  bool is_at_rest() const;
  Beats next_report() const;

  Site& site_;
  Images& images_;
  Ledger& ledger_;
  Key key_;
  Ledger::Entry accounted_;
  std::shared_ptr<Image> image_;
  Time image_made_at_;
  List<Use> waiters_;
  Time last_use_ = site_.now();
  Search search_;
  Advice count_;      // What the keeper last said about the primaries.
  Serial doubt_ = 0;  // It outlasts a retention, which may end on news from before the loss.

  bool is_primary_ = false;
  Need need_;  // While it is a primary.
  Put put_ = Put::kNone;
  std::optional<Order> order_;
  std::unique_ptr<Handover> handover_;
  std::map<Address, Inquiry> inquiries_;

  std::optional<Address> keeper_;
  Status reported_{.key = key_};
  Beats reported_at_ = 0;
  std::optional<Beats> unanswered_since_;
  // Of the next in the ranking, once the keeper is silent and they have been polled.
  std::set<Address> answering_;
  Beats polled_keepers_at_ = 0;
  std::size_t refusals_ = 0;  // Since a keeper last answered.
};

}  // namespace plasmid::datasets
