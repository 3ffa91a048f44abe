// Workers' listings of jobs, and of one job's objects. journal/whole-lists.md has the argument.
#pragma once

#include <deque>
#include <vector>

#include "jobs/calls.h"
#include "jobs/publisher.h"

namespace plasmid::jobs {

// This node publishes its own news first, so that a program sees the counts of its own puts.
class ListJobsCall final : public Call {
 public:
  using Call::Call;

  void start() override;

 private:
  void review() override;

  Publisher::Waiter waiter_{.wake = [this] { review(); }};
  std::uint64_t ticket_ = 0;
};

// One part of a list. The catalog says which numbers are saved, and each share's steward gives
// their refs. Only the founder can speak for an open share.
class ListRefsCall final : public Call {
 public:
  ListRefsCall(Worker& worker, wire::Tag tag, const wire::ListRefs& list)
      : Call(worker, tag), list_(list) {}

  void start() override;
  using Call::on_answer;
  void on_answer(PeerId from, const wire::In<wire::RefPage>& page) override;

 private:
  struct Slice {
    wire::ShareSlice head;
    NumberSet live{};
    NumberSet freed{};
    std::uint64_t end = UINT64_MAX;  // The catalog has said nothing of later numbers.
  };

  void review() override {}
  void on_beat() override;
  void on_turn() override { ask_for_page(); }
  void renew_patience();
  void allow_for_round_trip();
  bool is_part_full();
  Ticks patience() const;
  void read_catalog();
  void on_slices(const catalog::Reply& reply);
  void ask_for_page();
  bool is_impatient() const { return list_.has_gap != 0 || beats_ >= impatient_at_; }
  std::uint64_t find_losses(const wire::In<wire::RefPage>& page, std::vector<Ref>& lost) const;
  void go_on_from(std::uint64_t number);
  void confirm_losses();
  void on_unfreed(const catalog::Reply& reply);
  void finish_part();

  const wire::ListRefs list_;
  ObjectId next_;
  ObjectId after_slices_;
  std::deque<Slice> slices_;
  bool has_slices_ = false;
  bool is_confirming_ = false;
  bool has_moved_ = false;      // In this beat.
  bool has_page_ = false;       // An answer for the next page, which it could not use.
  bool needs_verdict_ = false;  // For the next page.
  std::uint64_t attempt_ =
      0;  // It rises when the catalog may have more than an earlier verdict saw.
  Ticks beats_ = 0;
  Ticks share_began_ = 0;
  Ticks in_round_trips_ = 0;
  Time beat_at_ = context_.now;
  Ticks impatient_at_ = patience();
  Ticks moving_until_ = 0;  // A long share is worth its next page even then.
  std::vector<Ref> refs_;
  std::optional<wire::BacklogShare> collected_;
  std::vector<Ref> lost_;
  std::vector<Address> missing_;
  std::uint64_t judged_lives_ = 0;  // Roster::present_lives() at the first verdict.
  bool must_start_again_ = false;
  std::vector<Address> heard_;  // Members that may run, though no verdict has counted them.
  catalog::Pending hearing_;
};

}  // namespace plasmid::jobs
