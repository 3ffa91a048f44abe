// A put or scatter of many batches. It follows BatchWriter in
// src/client/put/put.cc, but takes its objects in the order given and tries each only once.
#pragma once

#include <memory>
#include <set>

#include "sim/cluster/client.h"

namespace plasmid::sim {

class BatchedSave : public std::enable_shared_from_this<BatchedSave> {
 public:
  BatchedSave(Client& client, std::vector<Client::NewObject> objects, std::uint64_t copies,
              Client::OnAllSaved on_done);

  void announce();

 private:
  using Outcomes = std::span<const wire::Outcome>;

  std::uint64_t footprint(std::size_t index) const {
    return Layout(wanted_[index].size).footprint();
  }
  bool is_local(std::size_t index) const { return wanted_[index].home == client_.node(); }
  void note(const Failure& failure);
  void advance();
  void allocate(std::vector<std::size_t> batch, std::uint64_t bytes);
  void seal(wire::Tag tag, const std::vector<std::size_t>& batch, std::uint64_t bytes,
            Outcomes offsets);
  void replicate();
  // Calls `handle` with the request's outcomes, or with none if it is rejected.
  void await(wire::Tag tag, std::function<void(Outcomes)> handle);
  void settle(const std::vector<std::size_t>& batch, Outcomes outcomes);
  void start_again();

  Client& client_;
  const std::vector<Client::NewObject> wanted_;
  const std::uint64_t copies_;
  const Client::OnAllSaved on_done_;
  const std::uint64_t reserve_;  // For the objects that are sealed and not yet saved.
  const std::uint64_t largest_batch_;
  const wire::Tag tag_;
  const Time began_;

  Objects made_;  // For each that is wanted. Null until it is sealed, and once it has failed.
  std::size_t next_ = 0;
  std::set<wire::Tag> open_;
  std::uint64_t sealed_bytes_ = 0;
  bool is_allocating_ = false;
  bool has_replicated_ = false;
  int attempts_ = 0;
  bool is_refused_ = false;
  bool must_start_again_ = false;
};

}  // namespace plasmid::sim
