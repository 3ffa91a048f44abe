// A worker's stream. It reads a bounded window ahead, and hands over whatever is ready each time
// that the worker asks. It waits in line for room only when nothing else of its own is on the way,
// and then for a single object. So any number of streams can get through a store of any size.
#pragma once

#include <deque>
#include <span>
#include <vector>

#include "core/long_calls.h"
#include "core/read.h"
#include "core/worker.h"

namespace plasmid {

class StreamRequest final : public Request,
                            public AllocationRequest,
                            public Deferred,
                            public Ticking,
                            private Reader {
 public:
  StreamRequest(Worker& worker, wire::Tag tag, std::span<const Ref> refs);

  std::optional<Error> objection() const override { return error_if_too_many_nodes(refs_); }
  void start() override;
  Pending pending() const override;
  Allocated try_allocate() override;
  bool give_up() override;

  // False if the worker is already waiting for an answer.
  bool on_next();
  // Answers, and reads on.
  void flush() override;
  void tick() override;

 private:
  WorkerTools& tools() override;
  void on_settled(Read& read) override;
  void note_change() { enlist(worker_.tools().deferred, *this); }

  std::uint64_t next_footprint() const { return Layout(refs_[begun_].size).footprint(); }
  bool is_next_hopeless() const;
  Allocated begin_next();
  Read& read_at(std::size_t offset);
  void monitor();
  void fail_next(Cause cause);
  Read& track_next();
  void read_ahead();
  void answer();

  struct Tracked {
    std::unique_ptr<Read> read;
    std::size_t index;
  };

  std::vector<Ref> refs_;
  Watchlist watchlist_{transfer_, context_.now};
  std::size_t begun_ = 0;
  std::deque<std::unique_ptr<Read>>
      // The reads from `begun_` on. There are several only while they are being monitored.
      upcoming_;
  Map<const Read*, Tracked> reads_;  // Begun and not handed over.
  std::uint64_t bytes_ = 0;          // The footprints of `reads_`.
  std::vector<Read*> settled_;
  // Store::releases() when a wait for room last timed out. Until that count grows, later objects
  // that cannot fit either fail at once, instead of each waiting for --full-timeout.
  std::optional<std::uint64_t> full_at_;
  std::uint64_t refused_bytes_ = 0;
  // The worker is waiting for a reply.
  bool is_asked_ = true;
};

}  // namespace plasmid
