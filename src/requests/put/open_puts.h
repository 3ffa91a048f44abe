// The numbers that one worker has been given for jobs' objects, and whose puts are not over. Nobody
// has been given their refs, so if the worker ends, they are freed. Otherwise its job would list
// objects that are short of copies, or have none.
#pragma once

#include <cstdint>
#include <map>
#include <span>

#include "base/containers.h"
#include "requests/put/unlisted.h"
#include "wire/job_calls.h"

namespace plasmid {

// Each call passes over workers' own objects.
class OpenPuts {
 public:
  // It keeps a share open for as long as some of its numbers are here.
  class Founder {
   public:
    virtual void on_reserved(const ObjectId& first, std::uint64_t count) = 0;
    virtual void on_saved(const ObjectId& id) = 0;
    virtual void on_failed(OwnerId share, std::span<const std::uint64_t> numbers) = 0;
    virtual void on_settled(const ObjectId& id) = 0;

   protected:
    ~Founder() = default;
  };

  explicit OpenPuts(Founder& founder) : founder_(founder) {}

  void reserve(wire::Tag request, const ObjectId& first, std::uint64_t count);
  // The worker has not waited for its numbers.
  void cancel(wire::Tag request);
  bool empty() const { return numbers_.empty(); }
  bool has_all(std::span<const Ref> refs) const;
  // Its home has the first primary.
  void on_stored(const ObjectId& id);
  // Its put is over. False if that is no news.
  bool end(const ObjectId& id);

  // Null if there are none.
  const Set<std::uint64_t>* of(OwnerId share) const {
    const auto found = numbers_.find(share);
    return found == numbers_.end() ? nullptr : &found->second;
  }

  // Frees those of them that are open.
  void abandon(OwnerId share, std::span<const std::uint64_t> numbers);
  void abandon_all();

  Unlisted& unlisted() { return unlisted_; }

 private:
  struct Reserved {
    ObjectId first;
    std::uint64_t count;
  };

  bool has(const ObjectId& id) const { return of(id.owner) && of(id.owner)->contains(id.number); }

  Founder& founder_;
  Unlisted unlisted_;
  std::map<OwnerId, Set<std::uint64_t>> numbers_;
  std::map<wire::Tag, Reserved> reserved_;
  std::size_t reserved_after_sweep_ = 0;
};

}  // namespace plasmid
