#include "transfer/pull/questions.h"

namespace plasmid {
namespace {

// A longer batch, or its answer, would hold up the pings.
constexpr std::size_t kMostOnProbeLink = 64;

}  // namespace

void Questions::ask(const Party& party, Question& question) {
  if (question.is_open()) return;
  Line& line = lines_.try_emplace({party.node, party.owner}, party).first->second;
  line.waiting.push_back(question);
  if (line.batch.objects.empty()) enlist(ready_, line);
}

std::optional<Questions::Batch> Questions::take_answered(const Party& party, std::uint64_t tag,
                                                         std::size_t answers) {
  const auto found = lines_.find({party.node, party.owner});
  if (found == lines_.end()) return std::nullopt;
  Line& line = found->second;
  if (answers == 0 || line.batch.tag != tag || line.batch.objects.size() != answers) {
    return std::nullopt;
  }
  line.sent.clear();
  line.answered = context_.now;
  enlist(ready_, line);
  return std::exchange(line.batch, {});
}

Inquiry::Inquiry(Questions& questions, const ObjectId& about)
    : Question(about), counted(questions.inquiry_count_, 1) {}

void Questions::inquire(const Party& party, Inquiry& inquiry) {
  if (!inquiry.set_base_hook::is_linked()) unanswered_.insert(inquiry);
  inquiry.is_for_owner = party.owner.has_value();
  inquiry.named.clear();
  inquiry.Question::unlink();
  ask(party, inquiry);
}

// An inquiry that is still open was not in the batch, so the answer may be older than it.
template <class Keep>
void Questions::settle(const ObjectId& id, bool is_from_owner, Keep keep) {
  for (auto [next, end] = unanswered_.equal_range(id); next != end;) {
    Inquiry& inquiry = *next++;
    if (inquiry.is_open() || inquiry.is_for_owner != is_from_owner) continue;
    inquiry.set_base_hook::unlink();
    keep(inquiry);
    inquiry.on_answered();
  }
}

void Questions::tell(const ObjectId& id, wire::Holds holds) {
  settle(id, false, [&](Inquiry& inquiry) { inquiry.holds = holds; });
}

void Questions::tell(const ObjectId& id, PeerId named) {
  for (auto [next, end] = unanswered_.equal_range(id); next != end; ++next)
    next->named.insert(named);
}

void Questions::tell(const ObjectId& id, const wire::Listing& listing) {
  settle(id, true, [&](Inquiry& inquiry) { inquiry.listing = listing; });
}

void Questions::ask_again(PeerId node) {
  for (auto next = lines_.lower_bound({node, std::nullopt});
       next != lines_.end() && next->first.first == node; ++next) {
    start_over(next->second);
  }
}

void Questions::remind(const Party& steward) {
  const auto found = lines_.find({steward.node, steward.owner});
  if (found == lines_.end()) return;
  Line& line = found->second;
  const Time lately = context_.now - context_.length_of(1);
  if (std::max(line.batch.asked, line.reminded) > lately) return;
  if (detector_.is_suspect(steward.node) || detector_.is_backed_up(steward.node)) return;
  line.reminded = context_.now;
  send(line, line.only_link.value_or(steward.node));
}

Time Questions::last_answer(const Party& party) const {
  const auto found = lines_.find({party.node, party.owner});
  return found == lines_.end() ? Time::min() : found->second.answered;
}

void Questions::start_over(Line& line) {
  line.waiting.splice(line.waiting.begin(), line.sent);
  line.batch = {};
  enlist(ready_, line);
}

bool Questions::is_behind_payload(PeerId node) const {
  return peers_.is_exchanging(node) && detector_.was_overtaken(node);
}

// A pong renews a search's wait, so the answer must be able to come wherever pongs do. The usual
// link may be behind payload, or slow to resume after a cut. The repeat has the same tag, so
// whichever answer comes first counts.
void Questions::on_pong(PeerId link, std::optional<OwnerId> owner, Time asked) {
  const PeerId node = peer_at(link);
  if (is_probe_link(link) && !detector_.was_overtaken(node)) return;
  const auto repeat_if_overtaken = [&](const Key& key) {
    const auto found = lines_.find(key);
    if (found == lines_.end()) return;
    Line& line = found->second;
    if (line.batch.asked > asked || line.only_link.value_or(link) == link) return;
    line.only_link.reset();
    line.batch.objects.size() > kMostOnProbeLink ? start_over(line) : send(line, link);
  };
  repeat_if_overtaken({node, std::nullopt});
  if (owner) repeat_if_overtaken({node, owner});
}

void Questions::on_probe_link_reset(PeerId link) {
  for (auto next = lines_.lower_bound({peer_at(link), std::nullopt});
       next != lines_.end() && next->first.first == peer_at(link); ++next) {
    if (next->second.only_link == link) start_over(next->second);
  }
}

void Questions::on_ended(const Party& owner) { lines_.erase({owner.node, owner.owner}); }

void Questions::flush() {
  while (!ready_.empty()) {
    Line& line = take_front(ready_);
    if (line.waiting.empty()) {
      lines_.erase(Key{line.party.node, line.party.owner});
    } else {
      send_batch(line);
    }
  }
}

void Questions::send_batch(Line& line) {
  Batch& batch = line.batch = {context_.now, next_tag_++};
  const PeerId node = line.party.node;
  const bool overtakes = is_behind_payload(node);
  const std::size_t most = overtakes ? kMostOnProbeLink : wire::kMostQuestions;
  line.sought.clear();
  while (!line.waiting.empty() && batch.objects.size() < most) {
    Question& question = take_front(line.waiting);
    line.sent.push_back(question);
    batch.objects.push_back(question.object);
    if (line.party.owner) line.sought.push_back({question.object.number, question.most_holders});
  }
  line.only_link = overtakes ? probe_link_to(node) : node;
  send(line, *line.only_link);
}

void Questions::send(const Line& line, PeerId link) {
  const std::optional<OwnerId>& owner = line.party.owner;
  if (owner) return peers_.send(link, wire::Lookup{{*owner}, line.batch.tag}, line.sought);
  peers_.send(link, wire::Query{line.batch.tag}, line.batch.objects);
}

}  // namespace plasmid
