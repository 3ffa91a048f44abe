// The end of a put that has several copies, or that a draining node passes on. What its homes have
// forwarded is saved already. The copies that the steward sends are provisional: no heir hears of
// them, and their holder drops them once the founder is dead. So a put whose node dies leaves
// nothing, unless it dies in this last round trip.
//
// That costs no saved object, since a put returns only when each holder that it counts on has
// confirmed the commit. Any use of a copy that needs its ref, or a vouch, commits it too.
// The Directory may replace a silent home, but a put must not return without it, and so fails.
//
// Each holder that confirms is also a witness, for lists. With too few, a put waits to be
// published, or for other members to witness it.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "jobs/publisher.h"
#include "ownership/directory/directory.h"

namespace plasmid::jobs {

// The founder's side. It holds back the Directory's answers to Replicate.
class Commits {
 public:
  // `to_directory` takes a request whose holders have changed, and `to_worker` the answers.
  Commits(Cluster& cluster, const Directory& directory, Buffer& to_directory, Buffer& to_worker)
      : cluster_(cluster),
        directory_(directory),
        to_directory_(to_directory),
        to_worker_(to_worker) {}

  // Gives the request for the Directory, which is empty if it has nothing to do.
  Buffer on_request(const wire::In<wire::Replicate>& request);
  // The outcome of such a request for one object, if that would need no wait.
  std::optional<Failure> save_at_once(std::uint64_t number);
  // False if the answer may pass.
  bool holds_back(const wire::In<wire::Replicated>& answer);
  // That life of the holder has logged the copies whose locations say so.
  void on_witness(HolderIndex holder, std::uint64_t life) { lives_[holder] = life; }
  void on_committed(PeerId from, const wire::Committed& committed);
  void on_ask(PeerId from, const wire::In<wire::AskCommit>& ask);
  // A holder that has refused goes on to report what it lacks.
  void on_holdings(PeerId from, std::span<const wire::Holding> holdings);
  void on_published();
  // Of unfinished puts, those that the catalog or a witness with no copy may have as saved.
  const NumberSet& called_saved() const { return called_saved_; }
  void tick();
  bool needs_ticks() const { return !puts_.empty(); }

 private:
  struct Put {
    Time began_at() const { return asked_at - std::chrono::milliseconds(request.age_ms); }
    std::vector<std::uint64_t> successes() const;

    wire::Replicate request;
    Time asked_at;
    // Those that lack copies come first. The others were forwarded, and have their outcomes.
    std::vector<std::uint64_t> numbers{};
    std::size_t lacking = 0;
    std::vector<std::uint32_t> places{};  // Of `numbers`, in the request.
    NumberSet all{};                      // That lack copies.
    std::vector<std::optional<HolderIndex>> homes{};
    std::vector<Failure> outcomes{};
    std::map<Address, std::vector<std::uint64_t>> awaited{};
    std::map<HolderIndex, Detector::Watch> doubted{};  // Homes that the Directory has had down.
    wire::Tag round = 0;
    Time sent_at{};
    bool was_refused = false;
    std::map<Address, std::pair<Publisher::Witness, std::vector<std::uint64_t>>> witnessed{};
    std::uint64_t ticket = 0;  // Set once it waits only to be published.
  };

  std::optional<Failure> success_if_forwarded(std::uint64_t number) const;
  void add(Put& put, std::span<const std::uint64_t> numbers) const;
  bool has_failed(Put& put, HolderIndex home) const;
  bool must_commit(Put& put, const Location& at) const;
  Failure loss_of_home(Put& put, std::size_t index) const;
  void send(const Put& put);
  void seek_witnesses(Put& put);
  bool is_witnessed(const Put& put) const;
  void save(Put& put);
  void answer(Put& put);
  bool starts_again(Put& put);
  bool is_open(std::uint64_t number) const;

  Cluster& cluster_;
  const Directory& directory_;
  Buffer& to_directory_;
  Buffer& to_worker_;
  std::map<wire::Tag, Put> puts_;
  NumberSet called_saved_;
  Map<HolderIndex, std::uint64_t> lives_;  // As the view has them.
  std::unique_ptr<Publisher::Waiter> waiter_;
};

// The holder's side. Share::provisional has the numbers.
class Provisionals {
 public:
  explicit Provisionals(Cluster& cluster) : cluster_(cluster) {}

  void on_changed(const Share& share);
  void on_commit(PeerId from, const wire::In<wire::Commit>& commit);
  void on_heard(PeerId node);
  void on_founder_lost(const Share& share);
  void tick();
  bool needs_ticks() const { return !founders_.empty(); }
  void drop_some();
  bool has_work() const { return !doomed_.empty(); }

 private:
  struct Founder {
    std::set<OwnerId> shares;
    Ticks age = 0;
    Ticks silent_for = 0;
  };

  void ask(PeerId founder, Share& share);

  Cluster& cluster_;
  std::map<PeerId, Founder> founders_;
  std::vector<ObjectId> doomed_;
};

}  // namespace plasmid::jobs
