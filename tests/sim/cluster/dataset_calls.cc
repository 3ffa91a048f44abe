#include "sim/cluster/dataset_calls.h"

#include "sim/cluster/client.h"
#include "wire/dataset_names.h"

namespace plasmid::sim {

void DatasetCalls::ask(DatasetRecord& dataset, bool can_load) {
  const wire::Tag tag = client_.next_tag_++;
  const std::uint64_t size = dataset.content.size();
  opens_.emplace(tag, Open{dataset, can_load && !dataset.key.is_path()});
  wire::append(
      client_.outbox(),
      wire::OpenDataset{tag, dataset.key, 0, static_cast<std::uint32_t>(world_.run.dice.below(2))},
      std::span(&size, can_load ? 1 : 0));
}

void DatasetCalls::put(DatasetRecord& dataset) {
  const wire::Tag tag = expect([this, &dataset](const wire::Message& reply) {
    const auto numbers = reply.as<wire::ShareNumbers>();
    if (!numbers) return;
    dataset.key = wire::name_of({numbers->share, numbers->first}, address_of(client_.node()));
    dataset.has_number = true;
    ask(dataset, true);
  });
  wire::append(client_.outbox(), wire::AskShare{tag, wire::kDatasetJob, dataset.key.copies, 1});
}

// For a message about the put's object.
template <class M, class... Fields>
void DatasetCalls::send_about(const Open& put, Fields... fields) {
  auto [share, number] = wire::named_by(put.dataset.key);
  share.node = address_of(client_.node());
  wire::append(client_.outbox(), M{share, fields...}, std::array{number});
}

void DatasetCalls::withdraw(const Open& put) {
  send_about<wire::Free>(put, expect([](auto&) {}));
}

wire::Tag DatasetCalls::expect(Handler handle) {
  others_.emplace(client_.next_tag_, std::move(handle));
  return client_.next_tag_++;
}

void DatasetCalls::free(const DatasetRecord& dataset) {
  wire::append(client_.outbox(), wire::FreeDataset{expect([](auto&) {}), dataset.key});
}

void DatasetCalls::list(std::function<void(const wire::DatasetCopy&)> on_copy) {
  const wire::Tag tag = expect([this, on_copy](const wire::Message& reply) {
    const auto part = reply.as<wire::DatasetList>();
    if (!part) return;
    for (Bytes rest = part->items; const auto message = wire::take_message(rest);) {
      if (const auto copy = message->as<wire::DatasetCopy>()) on_copy(*copy);
    }
    if (part->has_more != 0) world_.run.violate("script", "a listing has several parts");
  });
  wire::append(client_.outbox(), wire::ListDatasets{tag});
}

bool DatasetCalls::close_any() {
  if (opens_.empty()) return false;
  const auto closed =
      opens_.extract(std::next(opens_.begin(), world_.run.dice.below(opens_.size())));
  if (closed.mapped().is_open) check_bytes(closed.mapped(), "10e in use");
  if (closed.mapped().is_put) withdraw(closed.mapped());
  wire::append(client_.outbox(), wire::Cancel{closed.key()});
  return true;
}

void DatasetCalls::withdraw_puts() {
  for (const auto& [tag, open] : opens_) {
    if (open.is_put) withdraw(open);
  }
}

void DatasetCalls::check_bytes(const Open& open, std::string_view rule) {
  const Bytes image = files_.image_in(open.directory);
  if (image.size() == open.dataset.content.size() && open.dataset.content.is_at(image)) return;
  world_.run.violate(rule, "{} is gone or wrong, and open on n{}", open.dataset.name,
                     client_.node());
}

bool DatasetCalls::on_reply(const wire::Message& message) {
  if (!wire::ReplyKinds::include(message) && !wire::DatasetReplyKinds::include(message) &&
      message.kind != wire::ShareNumbers::kKind) {
    return false;
  }
  const auto tag = load<wire::Tag>(message.body);
  if (const auto open = opens_.find(tag); open != opens_.end()) {
    on_open_reply(tag, open->second, message);
    return true;
  }
  const auto other = others_.extract(tag);
  if (other) other.mapped()(message);
  return !other.empty();
}

void DatasetCalls::on_open_reply(wire::Tag tag, Open& open, const wire::Message& message) {
  Run& run = world_.run;
  open.next_report = kNever;
  if (const auto order = message.as<wire::LoadDataset>()) {
    open.directory.assign(order->items.begin(), order->items.end());
    open.loaded_at = run.now() + run.dice.spread(Duration(10'000), run.scenario.timeout * 3 / 2);
    open.next_report = run.now();
    return;
  }
  const auto opened = message.as<wire::DatasetOpened>();
  if (opened) {
    open.directory.assign(opened->items.begin(), opened->items.end());
    open.is_open = true;
    return check_bytes(open, "1a right bytes");
  }
  const auto done = message.as<wire::Done>();
  const bool is_saved = done && !done->items.front().failure;
  const std::uint32_t copies = open.dataset.key.copies;
  if (is_saved && copies > 1 && !std::exchange(open.is_sealed, true)) {
    return send_about<wire::Replicate>(open, tag, copies);
  }
  if (is_saved) open.dataset.is_named = true;
  if (!is_saved && open.is_put) withdraw(open);
  wire::append(client_.outbox(), wire::Cancel{tag});
  opens_.erase(tag);
}

Time DatasetCalls::on_time() {
  const Time now = world_.run.now();
  if (drain_ && drain_->next_poll <= now) poll_drain();
  Time deadline = drain_ ? drain_->next_poll : kNever;
  for (auto& [tag, open] : opens_) {
    if (open.next_report <= now) {
      const bool is_over = open.loaded_at <= now;
      const MutableBytes image = files_.image_in(open.directory);
      if (is_over && !image.empty()) copy_bytes(open.dataset.content.data(), image);
      wire::append(client_.outbox(), wire::DatasetProgress{tag, 1, is_over ? 1U : 0U});
      open.next_report =
          is_over ? kNever : std::min(open.loaded_at, now + world_.run.scenario.tick() / 2);
    }
    deadline = std::min(deadline, open.next_report);
  }
  return deadline;
}

void DatasetCalls::send_drain(wire::Drain::Step step,
                              std::function<void(const wire::Undrained&)> then) {
  const wire::Tag tag = expect([then](const wire::Message& reply) {
    if (const auto undrained = reply.as<wire::Undrained>()) then(*undrained);
  });
  wire::append(client_.outbox(), wire::Drain{tag, step});
}

void DatasetCalls::drain(std::uint64_t ticks) {
  if (drain_) return;
  const Time now = world_.run.now();
  drain_ = {now, now + world_.run.scenario.tick() * ticks, 0};
  send_drain(wire::Drain::kStart, [this](const wire::Undrained& started) {
    drain_->stops = started.stops;
    poll_drain();
  });
}

void DatasetCalls::poll_drain() {
  drain_->next_poll = kNever;
  const auto end = [this] { drain_.reset(); };
  const auto go_on = [this, end] {
    if (world_.run.now() >= drain_->gives_up) return end();
    drain_->next_poll = world_.run.now() + world_.run.scenario.tick() / 2;
  };
  const auto on_finish = [=, this](const wire::Undrained& last) {
    if (last.objects != 0 || last.stops != drain_->stops) return go_on();
    world_.datasets.judge_drained(client_.node(), drain_->began);
    end();
  };
  send_drain(wire::Drain::kPoll, [=, this](const wire::Undrained& rest) {
    if (rest.stops != drain_->stops) return end();
    rest.objects > 0 ? go_on() : send_drain(wire::Drain::kFinish, on_finish);
  });
}

}  // namespace plasmid::sim
