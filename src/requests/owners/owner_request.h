// A worker's question to an owner. The worker's node asks it, and asks again after each reset of
// the link, until the owner answers or is given up on. Each subclass is one kind of question.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "requests/question_lines.h"
#include "requests/request.h"

namespace plasmid {

class OwnerRequest : public Request, public ListHook<OwnerRequest>, private Detector::Wait {
 public:
  // The route names the owner's node.
  OwnerRequest(Worker& worker, wire::Tag tag, const wire::Route& route);
  ~OwnerRequest() override { forget(); }

  void start() override;
  Pending pending() const override;
  virtual void ask() = 0;
  void on_party_failed(const Failure& failure) override { finish(failure); }

  // The wrong kind of answer is ignored.
  virtual void on_answer(const wire::Freed& /*freed*/) {}
  virtual void on_answer(const wire::In<wire::Located>& /*located*/) {}
  virtual void on_answer(const wire::In<wire::Replicated>& /*replicated*/) {}
  virtual void on_answer(const wire::In<wire::Census>& /*census*/) {}

 protected:
  void finish(const Failure& failure);
  void forget();
  // For a question whose answer is long. If it is false, ask() is called again in its turn.
  bool has_turn();

  const wire::Route route_;
  const PeerId owner_node_;
  const std::uint64_t number_;  // The tag on the wire: a worker's own would not be unique there.

 private:
  std::unique_ptr<QuestionLines::Ticket> turn_;
  Map<std::uint64_t, OwnerRequest*>& owner_requests_;
};

class FreeRequest final : public OwnerRequest {
 public:
  FreeRequest(Worker& worker, wire::Tag tag, const wire::Route& route,
              std::span<const std::uint64_t> objects)
      : OwnerRequest(worker, tag, route), objects_(objects.begin(), objects.end()) {}

  void on_answer(const wire::Freed& freed) override;
  void on_party_failed(const Failure& failure) override;

 private:
  void ask() override;

  std::vector<std::uint64_t> objects_;
};

// An owner watches no holder of mere cache, and so goes on naming one that has left. An object's
// only holder stays, since the view may not have heard of a new life at that address.
std::vector<wire::Whereabouts> without_the_gone(std::span<const wire::Whereabouts> holders,
                                                const membership::View& view);

class LocateRequest final : public OwnerRequest {
 public:
  LocateRequest(Worker& worker, wire::Tag tag, const wire::In<wire::Locate>& locate)
      : OwnerRequest(worker, tag, locate.route),
        objects_(locate.items.begin(), locate.items.end()) {}

  void on_answer(const wire::In<wire::Located>& located) override;

 private:
  void ask() override;

  std::vector<std::uint64_t> objects_;
};

// The owner would ask one member after another for as long as there are any. So the request fails
// once its put has lasted for a verdict, and too few members still answer.
class ReplicateRequest final : public OwnerRequest, public Ticking {
 public:
  ReplicateRequest(Worker& worker, wire::Tag tag, const wire::In<wire::Replicate>& request,
                   std::span<const Pin> sources = {})
      : OwnerRequest(worker, tag, request.route),
        sources_(sources.begin(), sources.end()),
        request_(request),
        objects_(request.items.begin(), request.items.end()) {}

  void start() override;
  void tick() override;
  void on_answer(const wire::In<wire::Replicated>& replicated) override;
  void on_party_failed(const Failure& failure) override {
    answer(std::vector(objects_.size(), failure));
  }

 private:
  void ask() override;
  bool may_do_with_fewer() const;
  Failure lack_of_members() const;
  void answer(std::span<const Failure> failures);

  std::vector<Pin> sources_;  // Of a put on a draining node, which has no primary yet.
  wire::Replicate request_;
  bool has_asked_again_ = false;
  Address draining_{};  // It has refused a copy for that reason.
  std::vector<std::uint64_t> objects_;
};

class CensusRequest final : public OwnerRequest {
 public:
  using OwnerRequest::OwnerRequest;

  void on_answer(const wire::In<wire::Census>& census) override;

 private:
  void ask() override;
};

}  // namespace plasmid
