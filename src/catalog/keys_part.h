// The catalog's record of keys, and the calls that wait for them. journal/keys.md has the reasons,
// and tests/models/keys.py the model.
//
// A key exists if and only if it has a record whose object is not freed. So a free or a job's end
// removes any number of keys at once, and their records are swept away afterwards, in steps.
#pragma once

#include <boost/multi_index/key.hpp>
#include <boost/multi_index/ordered_index.hpp>
#include <boost/multi_index/ranked_index.hpp>
#include <boost/multi_index_container.hpp>
#include <deque>
#include <map>
#include <set>
#include <string>

#include "catalog/part.h"
#include "wire/key_messages.h"

namespace plasmid::catalog {

class KeysPart final : public Part {
 public:
  explicit KeysPart(Host& host) : host_(host) {}

  bool load(Table table, FieldReader& key, FieldReader& value) override;
  void on_loaded() override { index_some(); }
  bool on_request(const Call& call, const wire::Message& request) override;
  void on_cancel(const Call& call) override;
  void on_closed(const Call& last) override;
  void flush() override;
  Time deadline() const override {
    return unswept_.empty() && unindexed_.empty() ? kNever : host_.now();
  }

  // Some of the share's objects in that run's words, or all of them, are freed.
  void on_freed(OwnerId share, const NumberSet::Run& run);
  void on_job_ended(JobId job);
  std::size_t record_count() const { return records_.size(); }
  std::size_t group_count() const { return groups_.size(); }
  std::size_t waiting_count() const { return waiting_.size(); }

 private:
  using Name = std::pair<JobId, std::string_view>;
  using CallId = std::pair<SessionId, wire::Tag>;

  struct Record {
    Name name() const { return {job, key}; }
    ObjectId object() const { return ref.id; }

    JobId job;
    Ref ref;
    KeyTag tag;
    std::string key;
  };
  using Records = boost::multi_index_container<
      Record, boost::multi_index::indexed_by<
                  boost::multi_index::ranked_unique<boost::multi_index::key<&Record::name>>,
                  boost::multi_index::ordered_unique<boost::multi_index::key<&Record::object>>>>;

  // All who ask the same wait together.
  struct Question {
    JobId job;
    std::string text;
    std::uint64_t count;  // Of the keys that begin with the text. Zero: it is for that very key.

    auto operator<=>(const Question&) const = default;
  };
  using Questions = std::map<Question, std::set<CallId>>;

  using Written = std::span<const wire::In<wire::KeyRecord>>;
  struct Conflict {
    wire::Clashes::Outcome outcome;
    wire::Clash clash;
  };
  // The pages of a group whose last has yet to come.
  struct Pages {
    JobId job;
    std::map<std::uint32_t, Buffer> by_number;
  };

  void index_some();
  auto& by_object() { return records_.get<1>(); }
  bool exists(const Record& record) const;
  const Record* find(const Name& name) const;
  Records::iterator end_of_prefix(const Name& prefix) const;

  bool write(const Call& call, const wire::In<wire::WriteKeys>& request);
  bool refuses_to_name(const Call& call, JobId job, Written records);
  void write_group(const Call& call, const wire::In<wire::WriteKeys>& last_page);
  std::optional<Conflict> conflict_of(JobId job, Written records) const;
  std::vector<wire::Clash> write_each(JobId job, Written records, bool are_given);
  bool free_unnamed(const Call& call, std::span<const wire::ShareRun> runs);
  void write_rows();
  void write_row(const ObjectId& row);

  bool ask(const Call& call, const wire::In<wire::AskKeys>& request);
  bool find_each(const Call& call, Name names);
  Buffer page_from(const Name& first, std::size_t prefix_size) const;
  // Nothing while it must wait.
  std::optional<Buffer> answer_to(const Question& question) const;
  void find_questions_about(Name name, std::set<Question>& found) const;
  Questions::iterator answer(Questions::iterator question, Bytes reply);

  Host& host_;
  Records records_;
  // After a start, the other parts serve while these are indexed, and only calls on keys wait.
  std::deque<Record> unindexed_;
  std::map<CallId, std::pair<Call, Buffer>> put_off_;
  std::set<ObjectId> changed_rows_;
  // These are not stored.
  std::deque<std::pair<ObjectId, ObjectId>> unswept_;  // From and up to.
  std::map<ObjectId, Pages> groups_;
  Questions questions_;
  std::map<CallId, Questions::iterator> waiting_;
};

}  // namespace plasmid::catalog
