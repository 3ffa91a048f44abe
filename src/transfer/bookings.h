// The room that this node has promised to unfinished puts and scatters.
//
// A worker can free nothing until its call returns, so two calls that each held a part of their
// room could wait for each other for ever. Hence no call waits for primaries' room once it has
// begun to save. It either *books* its whole share of every node first, or takes only room that is
// spare at that moment, and begins again with a booking if it is refused.
//
// All nodes serve bookings in the same order, oldest call first. An older call revokes a younger
// one's grant unless that call has begun, as in wound-wait. A booking is only a count of bytes:
// each object still gets its extent from Admission. The calling side is in
// requests/put/call_booking.h.
#pragma once

#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "cluster/detector/detector.h"
#include "store/admission.h"
#include "transfer/tenants.h"
#include "wire/backlog.h"

namespace plasmid {

class Bookings {
 public:
  // Counts an object against the room from when it is accepted until it is a primary.
  using Charge = std::optional<wire::BacklogShare>;

  // An answer that has yet to be put into words, and sent.
  struct Refusal {
    PeerId to;
    wire::Booked answer;
    std::uint64_t bytes;
    std::uint64_t held;  // By primaries in memory.
    std::uint64_t for_readers;
  };

  Bookings(const Context& context, Peers& peers, Detector& detector, const Shares& shares,
           const Store& store, const SpillFile& spill_file, Admission& admission)
      : context_(context),
        peers_(peers),
        detector_(detector),
        store_(store),
        spill_file_(spill_file),
        admission_(admission),
        tenants_(context, store, shares) {}

  // False for a breach of the protocol.
  bool on_book(PeerId peer, const wire::Book& book);
  void on_reset(PeerId peer);

  // Takes room for a call's primaries, from its booking or else from what is spare. False if there
  // is too little for those, and for `staged` bytes that only pass through.
  bool take(PeerId peer, wire::CallNumber call, wire::Tenant tenant, std::uint64_t bytes,
            std::uint64_t staged = 0);
  // Takes room for a further copy, if a call of that owner's tenant has booked it.
  bool take_for_copy(OwnerId owner, std::uint64_t bytes);
  void charge(Charge& charge, std::uint64_t bytes) {
    charge.emplace(head_ ? passing_ : unsaved_, bytes);
  }

  // What a tenant could save now without a booking.
  std::uint64_t spare_for(wire::Tenant tenant);
  // By how much a primary that has no booking would cut into those of calls that have begun, or
  // keep the head of the line waiting.
  std::uint64_t overdraft(std::uint64_t bytes) const;
  // What those calls have yet to save, and the disk could not take.
  std::uint64_t booked_memory() const { return booked_ - std::min(booked_, spill_file_.room()); }

  Tenants& tenants() { return tenants_; }
  std::vector<Refusal> flush();
  Time deadline() const;
  std::uint64_t waiting() const;
  bool has_waited_in_vain(Duration length) const;
  bool idle() const { return bookings_.empty(); }

 private:
  enum class State : std::uint8_t { kWaiting, kGranted, kRevoked, kBegun };

  struct Booking {
    Booking(Detector& detector, PeerId from) : peer(from), watch(detector, Party{from}) {}

    std::uint64_t share() const { return asked.bytes + asked.copy_bytes; }
    std::uint64_t total() const { return share() + asked.staged_bytes; }

    PeerId peer;
    Detector::Watch watch;  // A silent caller's link is reset, which ends the booking.
    wire::Book asked{};     // Once it has begun, the bytes count down.
    std::uint64_t whole_share = 0;
    State state = State::kWaiting;
    Time since;
    Time progress_at;
    bool has_passed = false;  // It began while an older call was waiting.

    // As of the last pass over the line.
    std::uint64_t room = 0;
    std::uint64_t lacking = 0;
    std::uint64_t for_readers = 0;
    std::uint64_t most_room = 0;  // Of the node, since others' bookings were last in its way.
    std::optional<std::uint64_t> told_room;
    Time told_at;
  };

  using Place = std::tuple<std::int64_t, Address, wire::CallNumber>;

  Place place_of(const Booking& booking) const;
  std::uint64_t kept() const;
  std::uint64_t room() const;
  std::uint64_t viewed() const;
  void ask(PeerId peer, const wire::Book& book);
  void begin(Booking& booking);
  void count_booked(const Booking& booking, std::int64_t bytes);
  void erase(Booking& booking);
  void answer(Booking& booking, wire::Booked::Answer answer);
  void refuse(Booking& booking, wire::Booked::Answer why);
  void serve_line();
  void tell_the_waiting();
  void measure(Booking& booking, std::uint64_t ahead, const ReadersRoom& readers);
  void follow_head(Booking& head);
  bool is_closed() const { return head_ && context_.now < closed_until_; }
  Duration grace() const { return context_.settings.full_timeout / 16; }
  bool is_stuck(const Booking& booking) const {
    return context_.now >= booking.since + grace() / 2;
  }
  void end_hopeless_waits();
  Booking* choose_victim(bool has_timed_out);

  const Context& context_;
  Peers& peers_;
  Detector& detector_;
  const Store& store_;
  const SpillFile& spill_file_;
  Admission& admission_;
  Tenants tenants_;
  std::map<std::pair<PeerId, wire::CallNumber>, Booking> bookings_;
  std::map<Place, Booking*> line_;  // Those that have not begun, oldest first.
  std::vector<Refusal> refusals_;
  std::uint64_t booked_ = 0;      // For the calls that have begun.
  std::uint64_t for_drafts_ = 0;  // The part of that which may stay booked for any time.
  std::uint64_t under_way_ = 0;   // The whole shares of the others, unless they passed a call.
  std::uint64_t granted_ = 0;     // To those in line, or about to be.
  std::uint64_t unsaved_ = 0;     // The Charges that were made while no call lacked room,
  std::uint64_t passing_ = 0;     // and the others.

  std::optional<Place> head_;  // The oldest that lacks room.
  Time closed_until_ = Time::min();
  Duration patience_{};
  std::uint64_t least_lacking_ = 0;  // By the head, since the line last closed.
  Time verdict_at_ = Time::min();    // The last refusal for a deadlock.

  bool has_changed_ = false;
  std::uint64_t room_seen_ = 0;
  Time rest_until_ = Time::min();
  Time look_again_at_ = kNever;
};

}  // namespace plasmid
