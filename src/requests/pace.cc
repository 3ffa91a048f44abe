#include "requests/pace.h"

namespace plasmid {

bool Pace::may_read(Deferred& caller) {
  if (spent_ < reads_in_round_) return true;
  resume_later(caller);
  return false;
}

bool Pace::take_step(Deferred& caller) {
  if (!may_read(caller)) return false;
  spent_ += reads_in_round_;
  return true;
}

// A call that uses up the round goes to the back of the list.
void Pace::begin_round() {
  spent_ = 0;
  while (!next_round_.empty() && spent_ < reads_in_round_) take_front(next_round_).flush();
}

void Pace::flush() {
  if (take_step(*this) && discards_.front()()) discards_.pop_front();
  if (!discards_.empty()) resume_later(*this);
}

}  // namespace plasmid
