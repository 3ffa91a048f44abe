// How small objects come while nothing is wrong.
//
// A Run is the objects that one call, or one batch of offers, takes from one holder. It is a single
// Want with a single Watch. Each object has only a Parcel, which lies in its caller's memory and in
// no table.
//
// A run recovers from nothing. When an object meets any trouble, is wanted by a second caller, or
// has waited long enough to be polled, the Fetcher *splits* it off: a fetch takes over its grant or
// its place in a swarm, so no byte travels twice. See journal/runs-of-objects.md.
#pragma once

#include <boost/container/small_vector.hpp>
#include <functional>
#include <ranges>

#include "base/prefetch.h"
#include "transfer/pull/download.h"

namespace plasmid {

class Run;

class Parcel : public Swarm::Member {
 public:
  Parcel() = default;
  Parcel(const Parcel&) = delete;
  Parcel& operator=(const Parcel&) = delete;

  virtual const Ref& ref() const = 0;
  // A parcel has left its run before either call. Neither may destroy a parcel.
  virtual void on_arrived() = 0;
  // The caller is to wait for the object's fetch instead. There is none if the copy was dropped.
  virtual void on_split() = 0;

  Run* run() const { return run_; }  // Null unless the parcel is under way.
  Copy& copy() const final { return *copy_; }
  const Pin& pin() const { return copy_; }
  // Drops the copy, if it is under way.
  void withdraw();
  // REQUIRES: it is under way.
  WaitReason wait_reason() const;

 protected:
  ~Parcel() { withdraw(); }

 private:
  friend class Run;

  Range range_of(std::uint32_t block) const final;
  bool land(Want& from, const Landed& piece) final;
  void on_complete() final;
  void on_refused(const Want& by, wire::Holds holds, Time asked) final;
  void on_released() final;

  std::uint32_t place_ = 0;  // In its run.
  Run* run_ = nullptr;
  Pin copy_;
};

// The lists that a run can be in, besides its holder's.
struct StartingRuns;
struct SubscribingRuns;
struct SplittingRuns;
struct UnindexedRuns;

class Run final : public Want,
                  public ListHook<Run>,
                  public ListHook<StartingRuns>,
                  public ListHook<SubscribingRuns>,
                  public ListHook<SplittingRuns>,
                  public ListHook<UnindexedRuns> {
 public:
  // What a node's runs share.
  class Table {
   public:
    // `split` gives the download that has taken over, or null if the copy was dropped.
    Table(Download::Tools& tools, std::function<Download*(Parcel&)> split)
        : tools_(tools), split_(std::move(split)) {}

    // The run lasts until the flush() after its last parcel has left.
    Run& make(Detector& detector, const Party& party, Lane lane);
    // The parcel that is filling the store's copy of this object, if any.
    Parcel* find(const ObjectId& id);
    std::size_t parcels() const { return parcels_; }
    void flush();

   private:
    friend class Parcel;
    friend class Run;

    Download::Tools& tools_;
    std::function<Download*(Parcel&)> split_;
    std::size_t parcels_ = 0;
    // A run is entered only when some parcel is looked for, which most never are.
    Map<const Copy*, Parcel*> index_;
    List<Run, UnindexedRuns> unindexed_;
    Pool<Run> pool_;
    std::vector<Pool<Run>::Pointer> over_;
  };

  Run(Table& table, Detector& detector, const Party& party, Lane lane);

  // REQUIRES: the copy is small and blank.
  void add(Parcel& parcel, const Pin& copy);
  // Gives the parcel's grant, or its place in a swarm, to `download`.
  void hand_over(Parcel& parcel, Download& download);

  auto parcels() const {
    return std::span(parcels_.data(), parcels_.size()).subspan(first_) |
           std::views::filter([](const Parcel* parcel) { return parcel != nullptr; });
  }
  bool is_all_granted() const { return next_ == parcels_.size(); }
  Parcel& front() const { return *parcels_[first_]; }  // A run that is in any list has one.
  std::size_t size() const { return parcels_.size() - first_; }  // At most.
  std::uint64_t bytes() const { return bytes_; }                 // Of all that were added.

  const Detector::Watch holder;
  const Ticks first_tick;
  const Time began;
  bool is_of_many = false;   // Its call has other objects.
  bool has_seconds = false;  // Some of its refs name a second holder.
  // Why it is being split, unless it is only to be polled.
  bool is_troubled = false;
  std::optional<Receiver::Yield> broke_after;

 private:
  friend class Parcel;

  std::optional<Range> choose() override;
  bool may_join() const override { return is_of_many; }
  bool may_pass_disk() const override { return true; }
  void on_granted(const Range& /*range*/) override { ++next_; }
  void on_piece(const Landed& piece) override;
  Granted* grant_of(const Parcel& parcel);
  void remove(Parcel& parcel);
  void prefetch(std::size_t place) const;

  Table& table_;
  Pool<Run>::Pointer self_;
  boost::container::small_vector<Parcel*, 8> parcels_;  // Null for those that have left.
  std::uint32_t first_ = 0;                             // That has not left.
  std::uint32_t next_ = 0;                              // To be granted, unless a swarm has it.
  std::uint64_t bytes_ = 0;
};

}  // namespace plasmid
