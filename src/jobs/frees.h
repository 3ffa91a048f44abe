// The frees of jobs' objects. The catalog records each before any copy is dropped, and tells the
// share's steward. Any other node asks it when it may have missed some.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "jobs/free_queues.h"
#include "wire/key_messages.h"

namespace plasmid::jobs {

class Frees final : private catalog::Follower {
 public:
  using Runs = std::vector<NumberSet::Run>;
  // The catalog's word of new frees in a share, or with none, that the whole share is over.
  using OnNews = std::function<void(Share& share, const Runs& added, bool is_notice)>;

  // Announces the end of a share.
  static constexpr NumberSet::Run kAll{0, NumberSet::kWords, UINT64_MAX};

  Frees(Cluster& cluster, OnNews on_news);

  // Adds to the share's set, and drops those copies here. Returns what was new.
  Runs add(Share& share, std::span<const NumberSet::Run> runs);
  // Drops, in steps, all its copies that are freed.
  void sweep(OwnerId share) { sweeps_[share] = 0; }

  FreeWriter<wire::FreeNumbers>& to_record() { return to_record_; }
  FreeWriter<wire::AnnounceFrees>& to_announce() { return to_announce_; }
  FreeWriter<wire::FreeUnnamed>& to_release() { return to_release_; }
  FreeReader& to_check() { return to_check_; }
  // The same as to_check().add(), but at most twice in a timeout.
  void check_now_and_then(Share& share);
  bool has_unrecorded() const;
  void append_unrecorded(Buffer& out) const {
    to_record_.append_unrecorded(out);
    to_announce_.append_unrecorded(out);
  }

  // For as long as this node is its steward.
  void follow(const Share& share);
  void unfollow(const Share& share);

  void sweep_some();
  bool has_sweeps() const { return !sweeps_.empty(); }
  void flush();
  bool is_flushed() const;

 private:
  void on_catalog_connected() override;
  void on_catalog_notice(const wire::Message& notice) override;
  void on_item(const wire::ShareRun& item, bool is_proved, bool is_notice);
  void drop_copies(const Share& share, const Runs& runs);
  bool must_unfollow() const {
    return !unfollowed_.empty() && !unfollowing_ && !to_follow_.is_open();
  }

  Cluster& cluster_;
  OnNews on_news_;
  FreeWriter<wire::FreeNumbers> to_record_{cluster_};
  FreeWriter<wire::AnnounceFrees> to_announce_{cluster_};
  FreeWriter<wire::FreeUnnamed> to_release_{cluster_};
  FreeReader to_check_;
  FreeReader to_follow_;
  std::set<OwnerId> followed_;
  std::set<OwnerId> unfollowed_;  // The catalog has yet to hear.
  catalog::Pending unfollowing_;
  std::map<OwnerId, std::uint64_t> sweeps_;  // The number at which each goes on.
};

}  // namespace plasmid::jobs
