// Workers' listings of the whole cluster. One can be far larger than a node's heap, so it comes in
// parts. Each part has a page from every member that has more, and is fetched only when the worker
// asks for it. A silent member is passed over: the worker checks the result against the catalog.
#pragma once

#include <map>
#include <optional>

#include "datasets/core/dataset.h"
#include "wire/backlog.h"

namespace plasmid::datasets {

class Listings {
 public:
  Listings(Site& site, const ByKey& datasets) : site_(site), datasets_(datasets) {}

  // Begins a listing, or its next part. False if a part is under way.
  bool on_request(const RequestId& id, bool is_hasty);
  void end(const RequestId& id);
  void end_all_of(OwnerId worker);

  // As a member.
  void send_page(const Address& to, const wire::ListDatasets& request);

  void on_copy(const Address& from, const wire::In<wire::DatasetCopy>& copy);
  void on_end_of_page(const Address& from, const wire::DatasetList& end);
  void on_reset(const Address& peer, bool is_refused);

  // Answers for the parts that are complete.
  void flush();
  bool is_waiting() const { return !parts_.empty(); }

 private:
  // The members that have more, and the last key that each has given.
  using Cursors = std::map<Address, std::optional<Key>>;

  struct Part {
    Part(RequestId request, Cursors from, std::uint64_t& promised, std::uint64_t heap)
        : id(std::move(request)), cursors(std::move(from)), for_copies(promised, heap) {}

    RequestId id;
    Cursors cursors;
    wire::BacklogShare for_copies;
    std::uint32_t page_bytes = 0;
    std::map<Address, Beats> awaited;  // Each with the time of its last news.
    Buffer copies;
    bool is_hasty = false;
  };

  std::uint64_t take_heap(std::uint64_t wanted) const;
  const Roster& roster() const { return site_.core().transfer().roster(); }
  bool is_complete(const Part& part) const;
  void ask(wire::Tag number, const Part& part, const Address& member) const;

  Site& site_;
  const ByKey& datasets_;
  std::map<wire::Tag, Part> parts_;  // By number, which is the order in which members answer them.
  std::map<RequestId, Cursors> between_parts_;
  wire::Tag next_number_ = 1;
};

}  // namespace plasmid::datasets
