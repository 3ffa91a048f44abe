// One attempt of a put or a scatter to book its share of all its nodes. The call begins when every
// node has granted its part, so it never holds primaries while it waits. See transfer/bookings.h.
#pragma once

#include <map>
#include <optional>
#include <span>

#include "transfer/transfer.h"
#include "wire/booking_messages.h"
#include "wire/worker_messages.h"

namespace plasmid {

class CallBookings;

class CallBooking {
 public:
  class Caller {
   public:
    virtual void on_begun() = 0;
    // The call begins all the same, to save what fits, unless it is the victim of a deadlock.
    virtual void on_refused(const Error& error, bool is_victim) = 0;
    // The call has begun, and its further copies turn out to have no room booked.
    virtual void on_lost() = 0;
    // Where this node is to forward the objects whose home it is.
    virtual void on_own_plan(const wire::In<wire::CopyPlan>& plan) = 0;

   protected:
    ~Caller() = default;
  };

  // `whole` has all that is the same for every node, and what this node must stage.
  CallBooking(CallBookings& all, Caller& caller, const wire::Book& whole,
              std::span<const wire::HomeShare> shares, bool is_first_attempt);
  CallBooking(const CallBooking&) = delete;
  CallBooking& operator=(const CallBooking&) = delete;
  ~CallBooking();

  bool has_begun() const { return has_begun_; }
  // The call has sealed objects of that owner. It makes their further copies, or their homes do.
  void tell_plan_to(OwnerId owner, bool is_forwarded);
  // Gives back what is left. REQUIRES: has_begun()
  void lapse();
  // Asks again where that or a reset has ended the booking.
  void tick();

 private:
  friend class CallBookings;

  struct Part {
    enum class State : std::uint8_t { kUnasked, kAsked, kWaiting, kGranted, kRefused };

    std::uint64_t bytes = 0;
    std::uint64_t copy_bytes = 0;
    State state = State::kUnasked;
    std::uint32_t round = 0;
    Time answer_due{};
    std::optional<Lateness::Watch> watch{};  // While the call waits for it.
    std::optional<std::uint64_t> room{};     // Once the node has answered.
    std::uint64_t readers_share = 0;
    bool takes_copies = true;
    bool is_crowded = false;
  };

  struct Plan {
    std::vector<wire::CopyPlan::Leg> legs;
    bool fits = true;
  };

  std::uint64_t room_to_spare(const Address& node, const Part& part) const;
  Plan plan_copies() const;
  void adopt(Plan plan);
  void tell_of_long_wait();
  void hurry_partners();
  void ask(PeerId peer, Part& part);
  void send(PeerId peer, const wire::Book& book);
  void send_to_all(wire::Book::Step step);
  void on_answer(PeerId peer, const wire::In<wire::Booked>& booked);
  void on_reset(PeerId peer);
  // Returns when it must next be called.
  Time flush();

  CallBookings& all_;
  Caller& caller_;
  wire::Book whole_;
  Time tell_at_;
  std::optional<Time> hurries_since_;  // Until most nodes have answered a first attempt.
  std::map<PeerId, Part> parts_;
  Plan plan_;
  std::size_t plans_ = 0;  // That it has adopted.
  OwnerId planned_for_{};
  std::vector<std::pair<PeerId, wire::CopyPlan>> told_of_plan_;
  bool has_news_ = false;    // Of the nodes' room, since the last plan.
  bool is_crowded_ = false;  // The plan has copies where it turns out that they crowd readers.
  bool is_refused_ = false;
  bool has_begun_ = false;
};

// Hands each event to the CallBooking that it concerns.
class CallBookings {
 public:
  CallBookings(const Context& context, const Store& store, Transfer& transfer)
      : context_(context), store_(store), transfer_(transfer) {}

  wire::CallNumber next_number() { return ++last_number_ != 0 ? last_number_ : ++last_number_; }
  void on_answer(PeerId peer, const wire::In<wire::Booked>& booked);
  void on_reset(PeerId peer);
  void flush();
  Time deadline() const { return flush_at_; }

 private:
  friend class CallBooking;

  const Context& context_;
  const Store& store_;
  Transfer& transfer_;
  std::map<wire::CallNumber, CallBooking*> waiting_;  // Those that have not begun.
  std::map<wire::CallNumber, CallBooking*> copying_;  // Those that have, and make further copies.
  wire::CallNumber last_number_ = 0;
  Time flush_at_ = kNever;
};

}  // namespace plasmid
