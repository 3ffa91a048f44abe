// A worker's stream. It reads a bounded window ahead, and hands over whatever is ready each time
// that the worker asks. It waits in line for room only when nothing else of its own is on the way,
// and then for a single object. So any number of streams can get through a store of any size.
//
// A failure is handed over without waiting for its object's turn. The next objects are monitored
// for that, and a Lookout has the rest.
//
// What has been read ahead is only cache, but its pins can keep room from a call that the stream's
// own caller is waiting for. So it is given back when Admission has stalled.
#pragma once

#include <vector>

#include "requests/get/lookout.h"
#include "requests/get/read.h"
#include "requests/long_calls.h"
#include "requests/worker.h"

namespace plasmid {

class StreamRequest final : public Request,
                            public AllocationRequest,
                            public Deferred,
                            public Ticking,
                            public ListHook<StreamRequest>,
                            private Reader,
                            private Lookout::Objects {
 public:
  StreamRequest(Worker& worker, wire::Tag tag, const wire::In<wire::Stream>& stream);

  std::optional<Error> objection() const override { return error_if_too_many_nodes(refs_); }
  void start() override;
  Pending pending() const override;
  Allocated try_allocate() override;
  bool give_up() override;
  bool is_read() const override { return true; }

  // False if the worker is already waiting for an answer.
  bool on_next(bool only_failures);
  void on_widen();
  // False if one of these objects has never been taken.
  bool on_return(std::span<const std::uint64_t> indexes);
  // Lets go of what has been read ahead, here and in the worker, until the worker asks for more.
  void give_back();
  // Answers, and reads on.
  void flush() override;
  void tick() override;

 private:
  WorkerTools& tools() override;
  void on_settled(Read& read) override;
  void note_change() { enlist(worker_.tools().deferred, *this); }

  struct Tracked {
    std::unique_ptr<Read> read;
    Ticks made_at;
    bool has_begun = false;
  };

  std::uint64_t next_footprint() const { return Layout(refs_[next_].size).footprint(); }
  bool is_next_hopeless() const;
  Allocated begin_next();
  Read& read_at(std::size_t index);
  void take(std::size_t index);
  void put_back(std::size_t index);
  void forget(const Read& read);
  void fail_next(Cause cause);
  void read_ahead();
  void answer();
  bool watch_all();

  void monitor_next();
  const Ref* upcoming(std::size_t index) const override;
  bool search_for(std::size_t index) override;
  bool has_place_for_read();
  void fail_the_lost();
  void stop_monitoring_the_sound();
  std::size_t monitored() const { return reads_.size() - begun_; }

  wire::KeptItems<Ref> kept_;
  std::span<const Ref> refs_ = kept_.items();
  Watchlist watchlist_;
  std::vector<bool> is_taken_;        // The object has begun, or has failed.
  std::size_t next_ = 0;              // The first that is not taken.
  std::size_t unanswered_;            // Objects that have not been handed over.
  Map<const Read*, Tracked> reads_;   // Monitored, begun or settled, and not handed over.
  Map<std::size_t, Read*> upcoming_;  // Those of `reads_` that are not taken, by index.
  std::size_t begun_ = 0;             // Those of `reads_` that have begun,
  std::uint64_t bytes_ = 0;           // and their footprints.
  std::size_t judged_ = SIZE_MAX;     // How far fail_the_lost() has come.
  std::size_t watched_ = 0;           // How many of `refs_` are in the watchlist.
  std::optional<Lookout> lookout_;
  std::vector<Read*> settled_;
  bool has_failures_ = false;  // Among those.
  Views::Booking for_views_{worker_.views()};
  // Store::releases() when a wait for room last timed out. Until that count grows, later objects
  // that cannot fit either fail at once, instead of each waiting for --full-timeout.
  std::optional<std::uint64_t> full_at_;
  std::uint64_t refused_bytes_ = 0;
  // The worker is waiting for a reply, or would take one that has only failures.
  bool is_asked_ = true;
  bool is_asked_for_failures_ = false;
  bool has_given_back_ = false;  // Since the worker last asked for views.
};

}  // namespace plasmid
