#pragma once

#include <map>
#include <set>
#include <vector>

#include "forge.h"
#include "ownership/directory/directory.h"
#include "wire/job_calls.h"

namespace plasmid::fuzz {

// What a worker's library does by itself: it seals the drafts that it is given room for, and
// serves a real Directory. All else that it says is put in its mouth.
class FakeWorker {
 public:
  // The ref of each object that it seals is added to `refs`.
  FakeWorker(const wire::Route& self, Duration timeout, MutableBytes memory, std::vector<Ref>& refs)
      : self_(self), memory_(memory), refs_(refs), directory_(self, timeout, outbox_) {}

  OwnerId id() const { return self_.owner; }
  Buffer& inbox() { return inbox_; }
  Buffer& outbox() { return outbox_; }

  // The refs have their sizes and homes. One that has a number or an owner too is sealed under
  // that, even if other nodes know another object by it.
  void put(std::vector<Ref> refs);
  void put_into(JobId job, std::uint64_t copies, const Ref& ref);
  void put_small(std::uint64_t size);
  void release_views();
  void check_last_view(wire::Tag verify);
  void mend_from_last_view(JobId job, const Ref& ref, const Ref& twin);
  void cancel_recent(std::size_t age);
  void say_forged(Bytes message);

  template <class M>
  void request(M message, std::span<const typename M::Item> items) {
    message.tag = next_tag_++;
    wire::append(outbox_, message, items);
  }

  template <class M>
  void request(M message) {
    message.tag = next_tag_++;
    wire::append(outbox_, message);
  }

  void read_inbox(Time now);

 private:
  void on_done(const wire::In<wire::Done>& done);
  std::uint64_t write(std::uint64_t offset, std::uint64_t size);

  wire::Route self_;
  MutableBytes memory_;
  std::vector<Ref>& refs_;
  Buffer inbox_;
  Buffer outbox_;
  Directory directory_;
  bool closed_ = false;
  wire::Tag next_tag_ = 4;  // Near enough to the numbers that are forged to be hit at times.
  std::map<wire::Tag, std::vector<Ref>> drafts_;
  std::map<wire::Tag, Ref> unnumbered_;
  std::set<wire::Tag> forged_tags_;  // A reply to one of these may not be room to write in.
  std::vector<std::uint64_t> views_;
};

}  // namespace plasmid::fuzz
