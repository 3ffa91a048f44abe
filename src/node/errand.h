// A worker's question to an owner, which its node asks until the owner answers or is given up on.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "node/worker.h"

namespace plasmid {

class Errand : public Request, public OwnerWatch {
 public:
  // The route names the owner's node.
  Errand(Worker& worker, wire::Tag tag, const wire::Route& route);
  ~Errand() override { forget(); }

  void start() override;
  Pending pending() const override;
  void on_reset(PeerId peer);
  void on_owner_lost(const Failure& failure) override { finish(failure); }

  // The wrong kind of answer is ignored.
  virtual void on_answer(const wire::Freed& /*freed*/) {}
  virtual void on_answer(const wire::In<wire::Located>& /*located*/) {}
  virtual void on_answer(const wire::In<wire::Replicated>& /*replicated*/) {}
  virtual void on_answer(const wire::In<wire::Census>& /*census*/) {}

 protected:
  virtual void ask() = 0;
  void finish(const Failure& failure);
  void forget();

  const wire::Route route_;
  const PeerId owner_node_;
  const std::uint64_t number_;  // The tag on the wire: a worker's own would not be unique there.

 private:
  Map<std::uint64_t, Errand*>& errands_;
};

class FreeErrand final : public Errand {
 public:
  FreeErrand(Worker& worker, wire::Tag tag, const wire::Route& route,
             std::span<const std::uint64_t> objects)
      : Errand(worker, tag, route), objects_(objects.begin(), objects.end()) {}

  void on_answer(const wire::Freed& freed) override;
  void on_owner_lost(const Failure& failure) override;

 private:
  void ask() override;

  std::vector<std::uint64_t> objects_;
};

class LocateErrand final : public Errand {
 public:
  LocateErrand(Worker& worker, wire::Tag tag, const wire::Route& route, std::uint64_t object)
      : Errand(worker, tag, route), object_(object) {}

  void on_answer(const wire::In<wire::Located>& located) override;

 private:
  void ask() override;

  std::uint64_t object_;
};

class ReplicateErrand final : public Errand {
 public:
  ReplicateErrand(Worker& worker, wire::Tag tag, const wire::In<wire::Replicate>& request)
      : Errand(worker, tag, request.route),
        copies_(request.copies),
        objects_(request.items.begin(), request.items.end()) {}

  void on_answer(const wire::In<wire::Replicated>& replicated) override {
    answer(replicated.items);
  }
  void on_owner_lost(const Failure& failure) override {
    answer(std::vector(objects_.size(), failure));
  }

 private:
  void ask() override;
  void answer(std::span<const Failure> failures);

  std::uint64_t copies_;
  std::vector<std::uint64_t> objects_;
};

class CensusErrand final : public Errand {
 public:
  using Errand::Errand;

  void on_answer(const wire::In<wire::Census>& census) override;

 private:
  void ask() override;
};

}  // namespace plasmid
