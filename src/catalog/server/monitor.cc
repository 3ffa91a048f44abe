#include "catalog/server/monitor.h"

#include <fmt/core.h>

namespace plasmid::catalog {
namespace {

Duration waiting_for_commit(const Machine& machine, const Commits& commits) {
  return machine.now() - std::min(commits.began, machine.now());
}

std::string_view health_of(const Machine& machine, const Commits& commits) {
  if (!machine.is_loaded() && commits.is_failing) return "cannot reach etcd";
  if (!machine.is_loaded()) return commits.has_taken_over ? "loading" : "standby";
  if (machine.disputer()) return "old";
  const bool is_slow = waiting_for_commit(machine, commits) > machine.options().timeout / 2;
  return commits.is_failing || is_slow ? "cannot write" : "ok";
}

std::string metrics_of(const Machine& machine, const Commits& commits) {
  std::string text;
  const auto head = [&](std::string_view name, std::string_view help) {
    text += fmt::format("# HELP plasmid_catalog_{0} {1}\n# TYPE plasmid_catalog_{0} {2}\n", name,
                        help, name.ends_with("_total") ? "counter" : "gauge");
  };
  const auto add = [&](std::string_view name, auto value, std::string_view help) {
    head(name, help);
    text += fmt::format("plasmid_catalog_{} {}\n", name, value);
  };
  add("serving", health_of(machine, commits) == "ok" ? 1 : 0, "1 while it answers nodes.");
  add("nodes", machine.connected(), "Nodes that are connected.");
  add("revision", machine.history().revision, "Rises with each commit.");
  add("rows", commits.rows, "Rows in the storage.");
  add("commits_total", commits.done, "Batches of changes that were stored.");
  add("commit_seconds_total", in_seconds(commits.time), "The time that those took.");
  add("commit_failures_total", commits.failed, "Tries to store a batch that failed.");
  add("commit_wait_seconds", in_seconds(waiting_for_commit(machine, commits)),
      "The age of the commit that is under way.");
  add("bad_requests_total", machine.counts().refusals, "Malformed or oversized requests.");
  head("requests_total", "Requests, by the number of their kind.");
  for (const auto& [kind, count] : machine.counts().requests)
    text += fmt::format("plasmid_catalog_requests_total{{kind=\"{}\"}} {}\n", kind, count);
  return text;
}

status::HttpReply reply_with(unsigned code, std::string_view type, std::string body) {
  const auto kept = std::make_shared<const std::string>(std::move(body));
  return {code, type, *kept, kept};
}

}  // namespace

status::HttpReply http_reply(std::string_view path, const Machine& machine,
                             const Commits& commits) {
  if (path == "/metrics")
    return reply_with(200, "text/plain; version=0.0.4; charset=utf-8",
                      metrics_of(machine, commits));
  if (path != "/health") return {404, "text/plain", "there are /metrics and /health\n"};
  const std::string_view health = health_of(machine, commits);
  return reply_with(health == "ok" || health == "standby" ? 200 : 503, "application/json",
                    fmt::format(R"({{"status":"{}"}})", health));
}

}  // namespace plasmid::catalog
