// The destination's end of wire::Monitor: objects of pushes that are too far down their sender's
// queue to be offered. Each is monitored as an offer that waits for room is, so that its push hears
// of a loss in time. The verdict is made here, since the sender may reach other nodes than this
// one.
#pragma once

#include <map>

#include "transfer/pull/fetcher.h"

namespace plasmid {

// Waits for the owner of a pushed object, unless it is a job's. False if that has failed already.
bool wait_for_owner(Detector::Wait& wait, const Ref& ref, Time since, Detector& detector,
                    Peers& peers);

class Monitors {
 public:
  // At one destination, and at one sender. Beyond that a loss shows only later.
  static constexpr std::size_t kMost = 8192;

  Monitors(const Context& context, Peers& peers, Detector& detector, Store& store, Fetcher& fetcher)
      : context_(context), peers_(peers), detector_(detector), store_(store), fetcher_(fetcher) {}

  void on_monitor(PeerId sender, const wire::Monitor& request);
  void on_reset(PeerId sender);
  void tick();

 private:
  struct Object final : Fetcher::Waiter, Detector::Wait {
    Object(Peers& all, PeerId from, const wire::Monitor& asked, Time began)
        : peers(all), sender(from), request(asked), since(began) {}
    void on_fetched(const Failure& failure) override;
    void on_party_failed(const Failure& failure) override { on_fetched(failure); }

    Peers& peers;
    PeerId sender;
    wire::Monitor request;
    Time since;  // When its call began.
    bool has_failed = false;
  };

  struct FromPeer {
    FromPeer(Detector& detector, PeerId id) : sender(detector, Party{id}) {}

    Detector::Watch sender;  // If it falls silent, its link is reset, which ends these objects.
    std::map<std::uint64_t, Object> objects;
  };

  void start(Object& object);

  const Context& context_;
  Peers& peers_;
  Detector& detector_;
  Store& store_;
  Fetcher& fetcher_;
  StableMap<PeerId, FromPeer> senders_;
  std::size_t objects_ = 0;  // Of all senders.
};

}  // namespace plasmid
