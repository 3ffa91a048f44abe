// A dataset that was put. Its image is an object of the datasets' job, under one id on all nodes.
// Stewards, handovers, drains and frees act on that object as on any other, and the store's copy
// says whether it is a primary. This class only gives the object its files.
//
// A name gives the id alone. The Fetcher finds a holder as for any job's object, and that holder is
// polled for the size, the checksum and the shape.
#pragma once

#include "datasets/core/census.h"
#include "datasets/core/dataset.h"

namespace plasmid::datasets {

class NamedDataset final : public Dataset, private Leases::Waiter {
 public:
  using Dataset::Dataset;

  // The put whose image is whole, and that has yet to be sealed.
  Use* loaded_put() {
    return put() != nullptr && is_whole() && !is_damaged() && !is_freed() ? &waiters_.front()
                                                                          : nullptr;
  }
  // From here on it is a put into a job. REQUIRES: loaded_put()
  std::pair<Ref, Pin> seal();

  void add_order(ImageOrder& order);
  // After a reset, what has landed waits a while for the same offer.
  void linger(const ImageOrder& interrupted);
  void on_leads(const wire::In<wire::DatasetLeads>& leads) {
    if (census_) census_->on_leads(leads);
  }

  bool on_status(const Address& from, const wire::In<Status>& status) override;
  bool on_broken(const BrokenLinks& links) override;
  void on_beat() override;
  Beats next_beat() const override {
    return is_visible() && (is_whole() || !is_wanted()) ? kNoBeat : site_.beats() + 1;
  }
  void advance() override;
  void send_status(const Address& to) const override;
  bool is_wanted() const override { return !waiters_.empty() || !orders_.empty(); }

 private:
  std::optional<Need> need_as_primary() const override;
  OwnerId share() const { return named_.share.owner; }
  const Copy* only_on_disk() const override;
  std::uint64_t room_of_image() const override { return source_->shape.room(); }

  Transfer& transfer() const { return site_.core().transfer(); }
  Shares& shares() const { return transfer().roster().shares(); }
  const Use* put() const;
  bool is_freed() const;
  Failure failure_here(ErrorCode code, Cause cause) const { return {code, cause, site_.self()}; }

  void on_renewed() override { images_.note_change(key_); }

  void drop_if_unfit();
  void show();
  void load(Use& put);
  void obtain();
  void read_back();
  void prepare_image();
  void take_verdicts();
  Ref ref() const;
  void follow(ImageWaiter& waiter, Time since, const Address* pusher);
  void poll_holder();
  bool is_searching() const;

  // These are in orders.cc.
  void judge_orders();
  Failure why_no_room(const wire::Offer& offer) const;
  bool is_worth_waiting_for(const Need& need) const;
  bool has_waited_too_long(const ImageOrder& order) const;
  void meet_orders();
  static void refuse(ImageOrder& order, const Failure& why);
  void refuse_all(const Failure& why);

  const wire::Named named_ = wire::named_by(key_);
  std::optional<Source> source_;
  List<ImageOrder> orders_;
  Beats asked_for_room_at_ = 0;
  std::optional<Address> holder_;  // The one that the Fetcher relies on.
  Beats polled_at_ = 0;
  bool is_polling_ = false;
  Beats searched_for_ = 0;
  std::optional<Census> census_;
  ImageWaiter lingering_;
  Time lingers_until_ = Time::min();
};

}  // namespace plasmid::datasets
