// The catalog's record of shares: which are open, which numbers are saved and which are freed.
// journal/whole-lists.md has the argument, and tests/models/shares.py the model.
#pragma once

#include <map>
#include <set>
#include <span>
#include <vector>

#include "base/containers.h"
#include "catalog/part.h"
#include "catalog/share_numbers.h"
#include "wire/share_messages.h"

namespace plasmid::catalog {

class SharesPart final : public Part {
 public:
  explicit SharesPart(Host& host) : host_(host) {}

  bool load(Table table, FieldReader& key, FieldReader& value) override;
  bool on_request(const Call& call, const wire::Message& request) override;
  void on_loaded() override;
  void on_closed(const Call& last) override;
  void flush() override;

  void on_job_ended(JobId job);
  // On proof that the incarnation will never run again.
  void on_life_ended(std::uint64_t incarnation);
  void on_first_heard(std::uint64_t incarnation);
  // Zero if the object is freed.
  JobId job_of_unfreed(const ObjectId& object) const;
  // REQUIRES: the runs are valid, and the saved ones below wire::kFirstDoubt.
  void change(std::span<const wire::ShareRun> saved, std::span<const wire::ShareRun> freed);
  bool refuses_as_ended(const Call& call, JobId job);
  std::size_t share_count() const { return shares_.size(); }

 private:
  using Lives = std::vector<std::uint64_t>;  // In order.

  struct Share {
    JobId job{};
    Address node{};
    std::uint64_t founder = 0;
    bool is_open = false;  // By its founder's word. Its Writer says whether a closer has closed it.
    std::uint64_t accepted = 0;  // The latest doubt that was freed.
    std::uint64_t steward = 0;   // The incarnation whose counts these are.
    wire::ShareCounts counts{};
    ShareNumbers numbers{};
    std::vector<SessionId> followers{};
  };
  // An incarnation with open shares.
  struct Writer {
    Address node{};
    std::uint64_t term = 0;
    std::uint64_t company = 0;    // Zero once a closer has closed it.
    std::uint64_t closed_at = 0;  // The revision at which a closer first closed this term, if any.
    Lives missing{};              // Those of its company that have answered no closer since.
    bool has_ended = false;
    Lives excused{};  // They have answered in advance, for this term.
    std::uint64_t company_size = 0;
    std::set<OwnerId> shares{};
    Time hung_up_at = Time::min();  // Not stored.
  };
  // Writers mostly agree, so each list is kept once.
  struct Company {
    Lives lives;
    std::size_t writers = 0;
  };
  // The messages inside a request.
  struct Contents {
    std::optional<std::span<const std::uint64_t>> company;
    std::span<const wire::ShareReport> reports;
    std::span<const wire::ShareRun> saved;
    std::span<const wire::Writer> writers;
    std::span<const wire::JobUsage> usages;
  };

  static std::optional<Contents> unpack(Bytes messages);

  // Changes, in shares_part.cc.
  bool publish(const Call& call, const wire::In<wire::Publish>& publish);
  wire::ShareStatus::Fate open(const Call& call, const wire::ShareReport& report);
  void report(const Call& call, const wire::ShareReport& report);
  void renew(const Call& call, const wire::Publish& publish, const Contents& contents);
  bool close(const Call& call, const wire::In<wire::CloseShares>& close);
  bool farewell(const Call& call, const wire::In<wire::Farewell>& farewell);
  void strike_from_missing(Writer& writer, std::span<const std::uint64_t> answered);
  void save(std::span<const wire::ShareRun> runs);
  // Returns the shares that are not this cluster's.
  std::vector<OwnerId> free(std::span<const wire::ShareRun> runs);
  void set_open(OwnerId id, Share& share, bool is_open);
  void set_steward(OwnerId id, Share& share, std::uint64_t steward);
  void leave_company(std::uint64_t company);
  void settle();
  void forget(OwnerId id);
  void write(OwnerId id, const Share& share);
  void write(std::uint64_t incarnation, const Writer& writer);

  // Questions, in shares_questions.cc.
  bool on_question(const Call& call, const wire::Message& request);
  void answer(const Call& call, const wire::In<wire::AskFrees>& ask);
  void answer(const Call& call, const wire::ReadShares& read);
  void unfollow(const Call& call, std::span<const OwnerId> shares);
  bool answer(const Call& call, const wire::In<wire::AskUnfreed>& ask);
  void ask_for_recount(OwnerId id);
  std::vector<wire::UnkeptShare> unkept() const;
  void tell_abandoned(const Call& call);
  void tell_companions(const Call& call, std::uint64_t life);
  void tell_totals(const Call& call);
  std::uint64_t process_of(std::uint64_t incarnation) const;
  bool hears(std::uint64_t incarnation) const;
  bool is_out_of_date(const Share& share) const;
  bool may_hear(std::uint64_t incarnation) const;
  const Writer* closed_writer_of(const Share& share) const;
  bool may_lack_puts(OwnerId id, const Writer& writer) const;
  std::uint64_t doubt_of(OwnerId id, const Share& share) const;
  static std::uint64_t lost_of(const Share& share);

  Host& host_;
  Map<OwnerId, Share> shares_;
  Map<JobId, std::set<OwnerId>> by_job_;
  std::map<std::uint64_t, std::set<OwnerId>> by_steward_;
  std::map<std::uint64_t, Writer> writers_;
  Map<std::uint64_t, Company> companies_;
  // What the request in hand has changed.
  std::set<OwnerId> changed_;
  std::set<std::uint64_t> changed_writers_;
  // These are not stored.
  Time loaded_at_{};
  Map<std::uint64_t, std::set<OwnerId>> spared_;  // Empty shares, by their unheard founder.
  Map<SessionId, Set<OwnerId>> followed_;
  std::map<SessionId, std::vector<wire::ShareRun>> news_;
  std::map<SessionId, std::vector<OwnerId>> recounts_;
  Map<JobId, Map<SessionId, wire::Usage>> usages_;
};

}  // namespace plasmid::catalog
