// Workers' listings of jobs, and of one job's objects.
#pragma once

#include "core/jobs/calls.h"

namespace plasmid::jobs {

// Both listings first ask the members which shares there are. The holders of a share name it too,
// so one whose steward has just died is waited for, and not left out.
class ListCall : public Call {
 public:
  using Call::Call;

  void on_refused(PeerId node) final;

 protected:
  // Whether each member that is present has answered. The call fails here if one will not.
  bool has_heard_all();
  // True if the call has failed, since that node has had its time.
  bool gives_up_on(PeerId node);
};

class ListJobsCall final : public ListCall {
 public:
  using ListCall::ListCall;

  void start() override { canvass_members(); }
  using Call::on_answer;
  void on_answer(PeerId from, const wire::In<wire::ShareTotals>& totals) override;
  void on_answer(PeerId from, const wire::In<wire::Usages>& usages) override;
  void on_answer(PeerId from, const wire::JobsDigest& said) override {
    digests_[from] = said.digest;
  }

 private:
  void ask(PeerId node) override;
  void review() override;
  void on_tick() override { canvass(stewards_yet_to_count()); }

  std::vector<PeerId> stewards_yet_to_count();
  bool asks_for_records();

  std::map<PeerId, std::uint64_t> digests_;
  Set<PeerId> asked_for_records_;
  std::map<OwnerId, wire::ShareTotal> totals_;
  std::map<std::pair<JobId, PeerId>, wire::Usage> usages_;  // A node may answer twice.
};

class ListRefsCall final : public ListCall {
 public:
  ListRefsCall(Worker& worker, wire::Tag tag, const wire::ListRefs& list)
      : ListCall(worker, tag), job_(list.job), next_(list.from) {}

  void start() override;
  using Call::on_answer;
  void on_answer(PeerId from, const wire::In<wire::ShareTotals>& totals) override;
  void on_answer(PeerId from, const wire::In<wire::RefPage>& page) override;

 private:
  void ask(PeerId node) override;
  void review() override;
  void on_tick() override;
  void ask_for_page();

  JobId job_;
  ObjectId next_;
  bool is_paging_ = false;
  std::map<OwnerId, wire::Route> shares_;  // Those that are left.
  std::vector<Ref> refs_;
};

}  // namespace plasmid::jobs
