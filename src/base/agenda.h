// Says which of many things have work to do, so that the idle ones cost nothing. A thing is ready
// once it has been woken, or its deadline has come. It leaves by itself when it is destroyed.
#pragma once

#include <boost/intrusive/set.hpp>

#include "base/containers.h"
#include "base/time.h"

namespace plasmid {

// REQUIRES: T derives from Agenda<T>::Entry.
template <class T>
class Agenda {
  struct Ready;
  struct Ticked;
  using TimerHook =
      boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

 public:
  class Entry : public ListHook<Ready>, public ListHook<Ticked>, public TimerHook {
    friend Agenda;
    friend bool operator<(const Entry& a, const Entry& b) { return a.due_ < b.due_; }

    Time due_ = kNever;
  };

  void wake(Entry& entry) { enlist(ready_, entry); }
  void wake_the_due(Time now) {
    for (; deadline() <= now; timers_.erase(timers_.begin())) wake(*timers_.begin());
  }
  // Replaces what the entry had asked for.
  void schedule(Entry& entry, Time due, bool needs_ticks) {
    needs_ticks ? enlist(ticked_, entry) : entry.ListHook<Ticked>::unlink();
    entry.TimerHook::unlink();
    entry.due_ = due;
    if (due != kNever) timers_.insert(entry);
  }

  // One that is woken meanwhile is left for the next call, behind those for which it has no time.
  template <class Visit, class HasTime = std::true_type>
  void take_ready(Visit visit, HasTime has_time = {}) {
    List<Entry, Ready> taken;
    taken.swap(ready_);
    while (!taken.empty() && has_time()) visit(static_cast<T&>(take_front(taken)));
    ready_.splice(ready_.begin(), taken);
  }
  // Wakes them too. `visit` may destroy the one that it is given.
  template <class Visit>
  void tick(Visit visit) {
    for_each_member(ticked_, [&](Entry& entry) {
      wake(entry);
      visit(static_cast<T&>(entry));
    });
  }

  bool has_ready() const { return !ready_.empty(); }
  bool needs_ticks() const { return !ticked_.empty(); }
  Time deadline() const { return timers_.empty() ? kNever : timers_.begin()->due_; }

 private:
  List<Entry, Ready> ready_;
  List<Entry, Ticked> ticked_;
  boost::intrusive::multiset<Entry, boost::intrusive::constant_time_size<false>> timers_;
};

}  // namespace plasmid
