// How a long gather or stream learns of losses among the objects that have no Read yet.
//
// A Search takes a kilobyte, so only some of a call's objects can have one. For the others, a
// Lookout asks each home now and then whether it still has them. If a home says no or is silent, it
// asks the owner who else does, and notes that in eight bytes. The verdict is then a lookup: the
// object is lost once the Detector has failed all those holders.
#pragma once

#include <map>
#include <vector>

#include "requests/long_calls.h"

namespace plasmid {

class Lookout final : private Deferred {
 public:
  class Objects {
   public:
    // Null if the object has a Read, or a result.
    virtual const Ref* upcoming(std::size_t index) const = 0;
    // Neither holder that a job's ref names can serve it, and only a Search can find the others.
    // False if the call has no place for one just now.
    virtual bool search_for(std::size_t /*index*/) { return true; }

   protected:
    ~Objects() = default;
  };

  // REQUIRES: the watchlist has all the upcoming objects.
  Lookout(WorkerTools& tools, Watchlist& watchlist, Objects& objects, std::size_t count);

  void tick();
  // If not, verdict_on() is empty for every object.
  bool may_have_verdicts() const { return has_frees_ || has_failures_; }
  // Empty unless the object can no longer come. REQUIRES: it is upcoming.
  Failure verdict_on(std::size_t index) const;

 private:
  // The nodes that may hold an object. Most objects share theirs with many others.
  struct Holders {
    std::vector<const Detector::Watch*> watches;
    bool are_silent = false;
    bool have_failed = false;
  };

  // Of an object whose home has denied it, or is silent.
  struct Note {
    std::uint32_t listed_at = 0;               // In ticks since the call began.
    std::uint16_t holders = 0;                 // In `holders_`. Zero if they are not known.
    wire::Holds denial = wire::Holds::kWhole;  // Which stands for none.
    bool is_sure = false;
  };

  struct Item final : Inquiry, ListHook<Item> {
    Item(Lookout& of, std::size_t place, const ObjectId& id);
    void on_answered() override;

    Lookout& lookout;
    const std::size_t index;
    PeerId asked = kSelf;
    Ticks asked_at = 0;
    bool is_beyond_home = false;
  };

  void flush() override;
  bool has_place() const;
  void look_at(std::size_t index, const Ref& ref);
  bool is_silent(PeerId peer) const;
  bool may_ask(PeerId peer) const;
  // These five are false unless the item now has a question open.
  bool ask(Item& item, const Party& party);
  bool ask_beyond_home(Item& item, const Ref& ref);
  bool follow_up(Item& item, const Ref& ref);
  bool wait_on(Item& item);
  bool leave_to_search(Item& item, const Ref& ref);
  void take_list(Item& item, const Ref& ref);
  std::uint16_t number_of(const Inquiry::Nodes& nodes);
  void look_up(Holders& holders) const;
  Note note_on(std::size_t index) const { return notes_.empty() ? Note() : notes_[index]; }
  void set_note(std::size_t index, const Note& note);

  WorkerTools& tools_;
  const Context& context_;
  Detector& detector_;
  Watchlist& watchlist_;
  Objects& objects_;
  const std::size_t count_;
  const Ticks began_ = context_.tick_at(watchlist_.since());

  std::vector<Note> notes_;  // Empty until any object has one.
  std::vector<Holders> holders_{1};
  std::map<Inquiry::Nodes, std::uint16_t> numbers_;
  bool has_frees_ = false;
  bool has_failures_ = false;

  // A pass walks the list. A thorough one asks about every object, and others only about those
  // whose holders are silent.
  std::size_t next_ = count_;
  bool is_thorough_ = false;
  Ticks thorough_at_ = 0;
  std::size_t searches_from_ = 0;        // Where the last pass found no place for a search,
  std::size_t searches_until_ = count_;  // and where this one did.
  StableMap<std::size_t, Item> open_;
  List<Item> answered_;
};

}  // namespace plasmid
