// Workers' listings of jobs, and of one job's objects.
#pragma once

#include "cluster/detector/attendance.h"
#include "jobs/calls.h"

namespace plasmid::jobs {

// Both listings first ask the members which shares there are. The holders of a share name it too,
// so one whose steward has just died is waited for, and not left out.
class ListCall : public Call {
 public:
  using Call::Call;

  using Call::on_answer;
  void on_answer(PeerId from, const wire::JobsDigest& said) override;
  void on_refused(PeerId node) final;

 protected:
  // False while the members are worth waiting for. It asks those that are new.
  bool has_heard_members();
  void ask_the_unheard();
  std::vector<Address> unheard() const;
  bool is_out_of_time() const;

  Attendance attendance_{cluster_.roster};
};

class ListJobsCall final : public ListCall {
 public:
  using ListCall::ListCall;

  void start() override { canvass_members(); }
  using Call::on_answer;
  void on_answer(PeerId from, const wire::In<wire::ShareTotals>& totals) override;
  void on_answer(PeerId from, const wire::In<wire::Usages>& usages) override;
  void on_answer(PeerId from, const wire::JobsDigest& said) override;

 private:
  void ask(PeerId node) override;
  void review() override;
  void on_tick() override;

  std::vector<wire::Route> shares_yet_to_count();
  PeerId steward_of(const wire::Route& share);
  bool asks_for_records();

  std::map<PeerId, std::uint64_t> digests_;
  Set<PeerId> asked_for_records_;
  std::map<OwnerId, wire::ShareTotal> totals_;
  std::map<PeerId, std::vector<OwnerId>> counted_by_;       // Void once that node is asked again.
  std::map<std::pair<JobId, PeerId>, wire::Usage> usages_;  // A node may answer twice.
};

class ListRefsCall final : public ListCall {
 public:
  ListRefsCall(Worker& worker, wire::Tag tag, const wire::ListRefs& list)
      : ListCall(worker, tag), job_(list.job), next_(list.from), had_gap_(list.has_gap != 0) {}

  void start() override;
  using ListCall::on_answer;
  void on_answer(PeerId from, const wire::In<wire::ShareTotals>& totals) override;
  void on_answer(PeerId from, const wire::In<wire::RefPage>& page) override;

 private:
  void ask(PeerId node) override;
  void review() override;
  void on_tick() override;
  void ask_for_page();
  void note_the_missed();
  bool is_short() const { return had_gap_ || !missing_.empty(); }

  JobId job_;
  ObjectId next_;
  bool had_gap_;
  bool is_paging_ = false;
  Ticks give_up_at_ = 0;  // On the page that is awaited.
  membership::Subject subject_;
  std::vector<Address> missing_;
  std::uint64_t judged_at_ = 0;            // The version of the roster that `missing_` covers.
  std::map<OwnerId, wire::Route> shares_;  // Those that are left.
  std::vector<Ref> refs_;
};

}  // namespace plasmid::jobs
