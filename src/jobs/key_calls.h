// Workers' calls about keys. Each waits only for the catalog, and so costs nothing while it does.
#pragma once

#include <map>

#include "jobs/cluster.h"
#include "wire/key_messages.h"

namespace plasmid::jobs {

class AskKeysCall final : public Request {
 public:
  AskKeysCall(Worker& worker, wire::Tag tag, const wire::In<wire::AskKeys>& ask)
      : Request(worker, tag) {
    wire::append(encoded_, ask);
    job_ = ask.job;
  }

  void start() override;

 private:
  JobId job_;
  Buffer encoded_;
  catalog::Pending asked_;
};

// A request that has had no answer may have taken effect, and others may have looked its keys up.
// So only the catalog can say which of the objects are to be freed.
class WriteKeysCall final : public Request {
 public:
  // REQUIRES: `records` are the items of `write`.
  WriteKeysCall(Worker& worker, wire::Tag tag, const wire::In<wire::WriteKeys>& write,
                std::span<const wire::In<wire::KeyRecord>> records);
  ~WriteKeysCall() override;

  void start() override;
  Pending pending() const override;

 private:
  void on_reply(const catalog::Reply& answer);
  void end_naming();

  Buffer encoded_;
  std::vector<ObjectId> unnamed_;  // As far as this node knows.
  bool are_given_;
  std::vector<OwnerId> naming_;  // Their shares, until the catalog has answered.
  const Time began_ = context_.now;
  catalog::Pending asked_;
};

}  // namespace plasmid::jobs
