#include "transfer/questions.h"

namespace plasmid {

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
  enlist(ready_, line);
  return std::exchange(line.batch, {});
}

void Questions::ask_again(PeerId node) {
  for (auto next = lines_.lower_bound({node, std::nullopt});
       next != lines_.end() && next->first.first == node; ++next) {
    Line& line = next->second;
    line.waiting.splice(line.waiting.begin(), line.sent);
    line.batch = {};
    enlist(ready_, line);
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
  std::vector<wire::Sought> sought;
  while (!line.waiting.empty() && batch.objects.size() < wire::kMostQuestions) {
    Question& question = take_front(line.waiting);
    line.sent.push_back(question);
    batch.objects.push_back(question.object);
    if (line.party.owner) sought.push_back({question.object.number, question.most_holders});
  }
  const auto& [node, owner] = line.party;
  if (owner) return peers_.send(node, wire::Lookup{{*owner}, batch.tag}, sought);
  peers_.send(node, wire::Query{batch.tag}, batch.objects);
}

}  // namespace plasmid
