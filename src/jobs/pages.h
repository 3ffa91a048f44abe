// A steward's answers to lists. A page is given at once, as the records stand. If it may show a
// loss, the list asks for a verdict, which takes a roll call. tests/models/losses.py has the
// reason.
#pragma once

#include <vector>

#include "jobs/roll.h"
#include "ownership/directory/directory.h"

namespace plasmid::jobs {

class Pages {
 public:
  Pages(Cluster& cluster, const Share& share, const Directory& directory, Roll& roll)
      : cluster_(cluster), share_(share), directory_(directory), roll_(roll) {}

  void on_ask(PeerId from, const wire::AskRefs& ask);
  // Sends the verdicts that are ready.
  void flush();
  void tick();
  bool needs_ticks() const { return !lists_.empty() || !put_off_.empty(); }

 private:
  struct List {
    PeerId node;
    wire::AskRefs ask;
    std::uint64_t call;  // The first that begins after it asked.
    bool is_waiting = true;
    Ticks silent_for = 0;
  };

  struct PutOff {
    PeerId node;
    wire::AskRefs ask;
    Time since;
  };

  bool must_wait_for_keys(Time since) const;
  void answer(PeerId from, const wire::AskRefs& ask);
  void send(PeerId to, const wire::AskRefs& ask, bool is_settled);
  std::optional<Address> present_holder_of(const Record& record) const;

  Cluster& cluster_;
  const Share& share_;
  const Directory& directory_;
  Roll& roll_;
  std::vector<List> lists_;
  std::vector<PutOff> put_off_;
  bool was_complete_ = false;
};

}  // namespace plasmid::jobs
