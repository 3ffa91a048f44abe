#include "sim/checks/job_news.h"

namespace plasmid::sim {
namespace {

constexpr std::uint64_t kPromisedRecorders = 4;

// A repeated free counts only if the first may have been lost.
void renew(const News*& known, const News& news) {
  if (known == nullptr || known->recorders == 0) known = &news;
}

}  // namespace

// A view lags, so a node that has been back for under a timeout may have been passed over.
std::uint64_t JobNews::recorders_in_reach(NodeId from, Time since) const {
  since -= run_.scenario.timeout;
  std::uint64_t count = 0;
  for (NodeId node = 0; node < run_.scenario.nodes && count < kPromisedRecorders; ++node) {
    const bool was_in_reach = outages_.last_broken({from, node}, run_.now()) < since;
    count += was_in_reach && !primaries_.was_draining(node, since) ? 1 : 0;
  }
  return count;
}

News& JobNews::record(NodeId from, Time start) {
  const std::uint64_t recorders = std::max<std::uint64_t>(1, recorders_in_reach(from, start));
  return all_.emplace_back(News{from, start, run_.now(), recorders, true});
}

News& JobNews::record_alone(NodeId node, Duration delay) {
  return all_.emplace_back(News{node, run_.now(), run_.now() + delay, 1});
}

void JobNews::on_freed(const Call& call) {
  const News& news = record(call.node, call.start);
  for (const Call::Item& item : call.items) renew(item.object.free_news, news);
}

void JobNews::on_failed_put(Object& object, NodeId node) {
  renew(object.free_news, record_alone(node, run_.scenario.timeout));
}

void JobNews::on_end_asked(JobRecord& job) {
  job.may_have_ended = true;
  for (Object* object : job.objects) object->is_free_asked = true;
}

void JobNews::end(JobRecord& job, News& news) {
  news.is_an_end = true;
  renew(job.ended, news);
  for (Object* object : job.objects) renew(object->free_news, news);
}

void JobNews::on_worker_ended(const Owner& worker, bool with_its_node) {
  for (JobRecord& job : catalog_.jobs()) {
    if (job.creator != &worker || with_its_node) continue;
    on_end_asked(job);
    end(job, record_alone(worker.node, {}));
  }
}

void JobNews::on_removed(NodeId node) {
  for (JobRecord& job : catalog_.jobs()) {
    if (job.creator != nullptr && job.creator->node == node) on_end_asked(job);
  }
}

// Whoever has a record tells it to each new recorder.
void JobNews::restore_after_calm() {
  const Time long_ago = run_.now() - (3 * run_.scenario.timeout);
  if (outages_.calm_since() > long_ago) return;
  for (News& news : all_) {
    if (news.recorders == 0 || news.returned > long_ago) continue;
    for (NodeId node = 0; node < std::min<NodeId>(run_.scenario.nodes, 8); ++node)
      news.recorders = std::max(news.recorders, recorders_in_reach(node, long_ago));
  }
}

void JobNews::on_crashed() {
  restore_after_calm();
  for (News& news : all_) news.recorders -= news.recorders > 0 ? 1 : 0;
}

void JobNews::on_left(NodeId node, Time since) {
  const std::uint64_t heirs = recorders_in_reach(node, since);
  for (News& news : all_) news.recorders -= news.recorders > heirs ? 1 : 0;
}

bool JobNews::has_spread(const News* news, Time when,
                         const std::function<bool(NodeId)>& matters) const {
  const Duration timeout = run_.scenario.timeout;
  if (news == nullptr || news->recorders == 0 || when <= news->returned + timeout) return false;
  if (std::max(outages_.calm_since(), news->returned) < when - (3 * timeout)) {
    return true;
  }
  const Time due = news->returned + timeout;
  if (outages_.last_broken({news->from, news->from}, due) >= news->start) return false;
  for (NodeId node = 0; node < run_.scenario.nodes; ++node) {
    const bool must_hear = node == news->from || matters(node);
    if (must_hear && outages_.was_hindered(node, news->start - timeout, due)) return false;
  }
  return true;
}

}  // namespace plasmid::sim
