// The last step of a node that stops: it takes no more puts, and leaves no record behind.
//
// If the catalog is away, the node hands its last requests to members, its executors, which make
// them when the catalog is back. An executor that stops meanwhile hands them on with its own.
#pragma once

#include <list>
#include <map>
#include <vector>

#include "jobs/cluster.h"

namespace plasmid::jobs {

class Will {
 public:
  Will(Cluster& cluster, Jobs& jobs) : cluster_(cluster), jobs_(jobs) {}

  // Fails the open puts into jobs, and all later ones, so that every share closes. That is final.
  // To be called again and again, until it says that there is nothing left to wait for.
  // `is_due`: there is no more time for the catalog.
  bool settle(bool is_due);

  bool is_closed() const { return is_closed_; }
  // Executors have all that the catalog lacks.
  bool is_taken() const;
  // It has others' requests that the catalog has not answered.
  bool is_executing() const;

  void on_bequest(PeerId from, const wire::In<wire::Bequest>& part);
  void on_taken(PeerId from, const wire::BequestTaken& taken);

 private:
  struct Duty {
    Buffer request;
    catalog::Pending pending;
  };

  Buffer last_requests();
  void choose_executors();
  void send(PeerId executor);

  Cluster& cluster_;
  Jobs& jobs_;
  bool is_closed_ = false;
  Time written_at_ = kNever;
  Time sent_at_ = Time::min();
  wire::Tag tag_ = 0;
  Buffer requests_;
  std::vector<PeerId> awaited_;
  std::size_t takers_ = 0;
  std::map<PeerId, Buffer> arriving_;
  std::list<Duty> duties_;
};

}  // namespace plasmid::jobs
