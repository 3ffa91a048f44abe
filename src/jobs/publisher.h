// All that this node tells the catalog about shares: as a founder, their openings, saved numbers
// and closings, and as a steward, their counts. One request is open at a time, and has the news of
// all.
//
// A put need not wait for it. The catalog knows this node's *company*, and the put returns once
// enough of those members have witnessed it for a Closer to find it. See journal/whole-lists.md.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "catalog/client.h"
#include "jobs/cluster.h"
#include "wire/share_messages.h"

namespace plasmid::jobs {

class Publisher final : public OpenPuts::Founder, public catalog::Follower {
 public:
  // Called after the next answer of the catalog's, unless it is destroyed first.
  struct Waiter : ListHook<Waiter> {
    std::function<void()> wake{};
  };
  // A holder's answer to a Commit.
  struct Witness {
    std::uint64_t incarnation;
    std::uint64_t fence;
  };

  // Of one object, in each of the two companies that the catalog may have.
  struct Witnesses {
    void operator+=(const Witnesses& more) {
      confirmed += more.confirmed;
      sent += more.sent;
    }

    std::uint32_t confirmed = 0;
    std::uint32_t sent = 0;
  };

  Publisher(Cluster& cluster, Jobs& jobs) : cluster_(cluster), jobs_(jobs) {}

  // This node's share of the job, if it is open. Otherwise it is being opened.
  std::optional<OwnerId> open(const wire::JobInfo& job, std::uint8_t copies, Waiter& waiter);
  // Later puts go into a new share.
  void replace(OwnerId share);
  void on_reserved(const ObjectId& first, std::uint64_t count) override;
  void on_saved(const ObjectId& id) override;
  void on_failed(OwnerId share, std::span<const std::uint64_t> numbers) override;
  void on_settled(const ObjectId& id) override;
  bool has_open_puts(OwnerId share) const;
  template <class Visit>
  void for_each_putting(Visit visit) const {
    for (const Own& own : putting_) visit(own.id);
  }
  Witnesses count(const Witness& witness) const;
  bool are_enough(OwnerId share, const Witnesses& witnesses) const;
  // Members that are in both companies, beginning at any of them.
  std::vector<Address> companions(std::size_t most, std::size_t from) const;
  wire::WriteTerm term_of(OwnerId share);

  // `found` are the numbers that an heir has newly recorded.
  void report(const Share& share, const wire::ShareCounts& counts, NumberSet found = {});
  void forget(OwnerId share);

  // Publishes at once. The ticket is for has_published().
  std::uint64_t hurry(Waiter& waiter);
  void wait(Waiter& waiter) { enlist(waiters_, waiter); }
  bool has_published(std::uint64_t ticket) const { return whole_term_ >= ticket; }
  bool has_news() const;
  // The catalog has all but the open puts, so a drain need not wait for it.
  bool is_handed_on() const { return idle_.empty() && !has_news_of_shares(); }
  bool has_closed_all() const { return unclosed_ == 0; }
  // The numbers that are saved, and that the catalog has not confirmed.
  std::vector<wire::ShareRun> unpublished();

  void on_catalog_connected() override { cluster_.shares.usages().mark_all_changed(); }
  void on_catalog_notice(const wire::Message& notice) override;
  void on_new_view() { has_new_view_ = true; }
  void flush();
  Time deadline() const;

 private:
  using Step = wire::ShareReport::Step;
  using Key = std::pair<JobId, std::uint8_t>;  // A job, and copies or zero for its default.

  struct Own : ListHook<Own> {
    enum class Phase : std::uint8_t { kOpening, kOpen, kClosing, kClosed };

    OwnerId id{};
    Key key{};
    Phase phase = Phase::kOpening;
    // How many numbers are neither saved nor freed, by the first of each reservation that has any.
    std::map<std::uint64_t, std::uint64_t> outstanding{};
    std::uint64_t reserved_below = 0;
    bool has_withheld_counts = false;
    Time idle_since{};
    wire::ShareCounts counts{};
  };
  struct News {
    NumberSet& all_saved();

    JobId job{};
    Step step = Step::kNone;
    wire::ShareCounts counts{};
    NumberSet saved{};
    std::vector<std::uint64_t> just_saved{};
  };
  struct Company {
    std::vector<std::uint64_t> lives{};
    std::uint64_t checksum = checksum_of({});
  };

  News& news_of(OwnerId share, Own& own);
  void set_phase(Own& own, Own::Phase phase);
  void follow_view();
  bool is_away() const;
  bool has_news_of_shares() const { return !news_.empty() || !sent_.empty(); }
  Duration period() const;
  Time closes_at() const;
  void take_news();
  void send(bool with_company);
  void on_reply(const catalog::Reply& reply);
  void on_status(const wire::ShareStatus& status, Step step);

  Cluster& cluster_;
  Jobs& jobs_;
  std::map<Key, OwnerId> current_;
  StableMap<OwnerId, Own> own_;
  std::map<OwnerId, wire::JobInfo> foundings_;
  List<Own> putting_;
  List<Own> idle_;  // Open, with the oldest first.
  std::size_t unclosed_ = 0;
  std::map<OwnerId, News> news_;
  std::map<OwnerId, News> sent_;
  std::vector<wire::JobUsage> sent_usages_;
  Company wanted_company_;
  Company sent_company_;
  Company company_;  // As the catalog has confirmed, in this term:
  std::uint64_t term_ = 0;
  std::uint64_t whole_term_ = 0;  // The latest that left no news behind.
  bool is_sending_ = false;
  bool is_sending_all_ = false;
  bool has_drained_ = false;
  bool is_urgent_ = false;
  bool has_new_view_ = true;
  Time paced_until_ = Time::min();
  Time usages_due_ = kNever;
  catalog::Pending pending_;
  List<Waiter> waiters_;
};

}  // namespace plasmid::jobs
