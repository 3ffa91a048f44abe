// Whether claims may pass the head of one of Admission's lines.
//
// A gate closes for each new head, and stays closed while the memory that was held at that moment
// is draining. Once that memory has stalled for the gate's patience, the gate opens. If more of the
// memory drains after all, the gate was opened too soon, and it closes again with more patience.
//
//                 nothing drains             more drains             its least time
//                 for its patience                                   open has passed
//     kClosed ----------------------> kOpen -------------> kClosing -----------------> kClosed
#pragma once

#include <cstdint>

#include "base/time.h"
#include "store/copy.h"

namespace plasmid {

class Gate {
 public:
  bool is_open() const { return state_ != State::kClosed; }
  Duration patience() const { return patience_; }
  // Whether memory that was taken in this era was already held when the gate last closed.
  bool waits_for(Era taken_in) const { return taken_in < closed_in_; }

  bool is_due_to_open(Time now) const { return state_ == State::kClosed && now >= until_; }
  bool is_due_to_close(Time now) const { return state_ == State::kClosing && now >= until_; }
  Time opens_at() const { return is_open() ? kNever : until_; }

  void close(Time now, Era era, Duration patience) {
    state_ = State::kClosed;
    closed_in_ = era;
    patience_ = patience;
    until_ = now + patience;
  }

  void open(Time at_least_until) {
    state_ = State::kOpen;
    until_ = at_least_until;
  }

  // Some of the memory that it waits for has been released, or is about to be.
  void on_draining(Time now) {
    if (is_open()) {
      state_ = State::kClosing;
    } else {
      until_ = now + patience_;
    }
  }

 private:
  enum class State : std::uint8_t { kClosed, kOpen, kClosing };

  State state_ = State::kClosed;
  Time until_;  // It neither opens nor closes by itself before then.
  Era closed_in_ = 0;
  Duration patience_{};
};

}  // namespace plasmid
