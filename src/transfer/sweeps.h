// Questions about all the objects of a long call, put in bulk and with no fetch for each.
//
// A fetch learns the same by polling or searching, but takes a kilobyte of heap, so only some of a
// call's objects can have one. A Sweep walks the call's list, and has one run of it open at a time.
// It gives no guarantee: what goes unanswered is left to the next pass, or to the object's fetch.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "transfer/detector.h"
#include "wire/owner_messages.h"

namespace plasmid {

class Sweep;
struct ReadySweep;

// Takes turns among a node's sweeps, and hands each its answers.
class Sweeps {
 public:
  // Its tags stay clear of those of the fetches' Questions.
  Sweeps(const Context& context, Peers& peers)
      : context_(context), peers_(peers), next_tag_(context.settings.incarnation + (1ULL << 62)) {}

  // These three take only what comes on the usual link.
  void on_answers(PeerId peer, const wire::In<wire::Answers>& answers);
  void on_found(const wire::In<wire::Found>& found);
  void on_listed(PeerId peer, const wire::In<wire::Listed>& listed);
  void on_reset(PeerId peer);
  void tick();
  void flush();
  Time deadline() const;

 private:
  friend class Sweep;

  struct Batch {
    Sweep* sweep = nullptr;
    Party party{};
    Ticks asked = 0;
    std::vector<std::size_t> indexes{};
  };
  using Holders = Map<std::uint64_t, std::vector<PeerId>>;  // By the object's number.

  void ask_about_next_run(Sweep& sweep);
  void send(Batch batch);
  void close(std::uint64_t tag);
  template <class Predicate>
  void abandon_if(Predicate is_over);

  const Context& context_;
  Peers& peers_;
  std::uint64_t next_tag_;
  List<Sweep> all_;
  List<Sweep, ReadySweep> ready_;
  std::map<std::uint64_t, Batch> open_;  // By tag.
  std::size_t open_questions_ = 0;
  // What each owner that a sweep has asked has named on the usual link, since its last Listed.
  Map<OwnerId, Holders> named_;
  Time last_run_ = Time::min();
};

class Sweep : public ListHook<Sweep>, public ListHook<ReadySweep> {
 public:
  Sweep(Sweeps& sweeps, std::size_t objects);
  Sweep(const Sweep&) = delete;
  Sweep& operator=(const Sweep&) = delete;

  bool is_passing() const { return next_ < objects_ || open_batches_ > 0; }
  // REQUIRES: !is_passing()
  void begin_pass();

 protected:
  ~Sweep();

 private:
  friend class Sweeps;

  virtual const Ref& ref_at(std::size_t index) const = 0;
  // A node is asked whether it holds the object, and an owner who does. None, to skip it.
  virtual std::optional<Party> whom_to_ask(std::size_t index) = 0;
  virtual void on_denied(std::size_t /*index*/) {}
  // Only for a live object, and a complete list.
  virtual void on_listed(std::size_t /*index*/, std::span<const PeerId> /*holders*/,
                         Ticks /*asked*/) {}
  // A question went unanswered, or the link broke, as it does when the peer restarts.
  virtual void on_doubt(PeerId /*peer*/) {}

  Sweeps& sweeps_;
  const std::size_t objects_;
  std::size_t next_ = objects_;
  std::size_t open_batches_ = 0;
};

}  // namespace plasmid
