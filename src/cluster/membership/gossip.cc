#include "cluster/membership/gossip.h"

#include <algorithm>

namespace plasmid::membership {
namespace {

constexpr std::size_t kMostInMessage = 2048;  // Well inside one frame.

}  // namespace

void Gossip::take(const Record& record, Source source) {
  const View::News news = view_.merge(record);
  if (news == View::News::kNone) return;
  has_major_news_ = has_major_news_ || news == View::News::kMajor;
  if (record.has(Record::kGone)) return tombstones_.push_back({record, source});
  // Accusations add up, and the sum is news to each of their sources.
  const Member* member = view_.find(record.address);
  const bool is_sum = member != nullptr && member->record.accusers != record.accusers;
  changed_[record.address] = is_sum ? Source{} : source;
}

void Gossip::on_records(const ViewLink& from, std::span<const Record> records) {
  const auto open = open_.find(from);
  for (const Record& record : records) take(record, open == open_.end() ? Source{} : open->second);
}

void Gossip::compare(const ViewLink& link) {
  wire::append(links_.outbox(link), wire::Digests{}, view_.digests());
}

bool Gossip::on_digests(const ViewLink& from, std::span<const std::uint64_t> digests) {
  View::Digests theirs;
  if (digests.size() != theirs.size()) return false;
  std::ranges::copy(digests, theirs.begin());
  if (!open_.contains(from)) {
    if (open_.empty()) send_news();  // To nobody: the comparison covers it.
    open_.emplace(from, ++last_source_);
  }
  send(from, view_.records_unlike(theirs));
  if (!from.is_dialed) compare(from);
  return true;
}

void Gossip::send_news() {
  std::vector<Item> news = std::exchange(tombstones_, {});
  for (const auto& [address, source] : std::exchange(changed_, {})) {
    const Member* member = view_.find(address);
    if (member != nullptr && member->state() != State::kGone)
      news.push_back({member->record, source});
  }
  if (std::exchange(has_major_news_, false) && !open_.empty()) sent_at_ = now_;
  if (news.empty()) return;
  std::vector<Record> records;
  for (const auto& [link, number] : open_) {
    records.clear();
    for (const Item& item : news) {
      if (item.source != number) records.push_back(item.record);
    }
    send(link, records);
  }
}

void Gossip::send(const ViewLink& link, std::span<const Record> records) {
  for_each_part(records, kMostInMessage,
                [&](auto part) { wire::append(links_.outbox(link), wire::Gossip{}, part); });
}

}  // namespace plasmid::membership
