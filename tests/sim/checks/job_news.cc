#include "sim/checks/job_news.h"

namespace plasmid::sim {
namespace {

// A repeated free counts only if the first may have been lost.
void renew(const News*& known, const News& news) {
  if (known == nullptr || known->is_lost) known = &news;
}

}  // namespace

bool JobNews::was_with_catalog(NodeId node, Time since, Time until) const {
  since -= run_.scenario.timeout / 2;
  return until <= run_.now() && outages_.last_backlog(node) < since &&
         outages_.last_broken({node, run_.scenario.catalog()}, until) < since;
}

News& JobNews::record(NodeId from, Time start) {
  return all_.emplace_back(News{from, start, run_.now(), true});
}

News& JobNews::record_alone(NodeId node, Duration delay) {
  return all_.emplace_back(News{node, run_.now(), run_.now() + delay});
}

void JobNews::on_freed(const Call& call) {
  const News& news = record(call.node, call.start);
  for (const Call::Item& item : call.items) renew(item.object.free_news, news);
}

void JobNews::on_failed_put(Object& object, NodeId node) {
  renew(object.free_news, record_alone(node, run_.scenario.timeout));
}

const News& JobNews::on_released(NodeId node, Time start) {
  return all_.emplace_back(News{node, start, run_.now() + run_.scenario.timeout});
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

// A drain waits for a catalog that is there.
void JobNews::on_stopped(NodeId node, bool has_drained) {
  const Duration enough = run_.scenario.timeout / 2;
  const Time before = run_.now() - Duration(1);
  for (News& news : all_) {
    if (news.is_of_a_call || news.from != node || news.start < started_[node]) continue;
    const Time told = news.returned + enough;
    news.is_lost =
        !was_with_catalog(node, news.start, has_drained ? std::min(told, before) : told) &&
        (told > before || !was_with_catalog(node, before - enough, before));
  }
  started_[node] = run_.now();
}

bool JobNews::has_spread(const News* news, Time when,
                         const std::function<bool(NodeId)>& matters) const {
  const Duration timeout = run_.scenario.timeout;
  if (news == nullptr || news->is_lost || when <= news->returned + timeout) return false;
  if (std::max(outages_.calm_since(), news->returned) < when - (3 * timeout)) {
    return true;
  }
  const Time due = news->returned + timeout;
  if (outages_.last_broken({news->from, news->from}, due) >= news->start) return false;
  for (NodeId node = 0; node <= run_.scenario.catalog(); ++node) {
    const bool must_hear = node == news->from || node == run_.scenario.catalog() || matters(node);
    if (must_hear && outages_.was_hindered(node, news->start - timeout, due)) return false;
  }
  return true;
}

}  // namespace plasmid::sim
