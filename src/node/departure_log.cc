#include "node/departure_log.h"

#include <fmt/core.h>

#include "node/log.h"

namespace plasmid {
namespace {

constexpr Duration kFirstReportOfStay = std::chrono::seconds(3);
constexpr Duration kBetweenReportsOfStay = std::chrono::seconds(10);

std::string why_last_copies_stay(Transfer& transfer) {
  const LastCopies& last = transfer.drain().last_copies();
  const Roster& roster = transfer.roster();
  if (roster.nodes().size() == roster.closed()) return "no other member is up and in service";
  if (const Failure& refusal = transfer.handovers().last_refusal(); refusal && last.refused > 0) {
    return fmt::format("no member has taken them; of {}: {}", refusal.node.to_string(),
                       explain(refusal.cause));
  }
  return "they are being moved";
}

void log_outcome(const Departure& departure, Transfer& transfer) {
  if (departure.owners_here() > 0) {
    log::warn("undrained", "workers here own objects or do not answer, and their objects end too",
              {{"workers", std::to_string(departure.owners_here())}});
  }
  if (departure.outcome() == Departure::Outcome::kDrained) {
    return log::info("drained", "all that could outlive this node is saved on others");
  }
  const Drain& drain = transfer.drain();
  const bool loses = departure.may_lose_objects();
  const bool is_late = departure.outcome() == Departure::Outcome::kOutOfTime;
  log::warn("undrained",
            fmt::format("{}, and objects here {}",
                        is_late ? "the time for the drain is over" : "too few other nodes stay",
                        loses ? "may be lost" : "are saved on others, but with too few copies"),
            {{"objects", std::to_string(departure.left())},
             {"of_silent_owners", std::to_string(drain.of_silent_owners())},
             {"last_copies", std::to_string(drain.last_copies().count)},
             {"reason", drain.last_copies().count > 0 ? why_last_copies_stay(transfer) : ""}});
}

}  // namespace

Result<> outcome_of(const Departure& departure, Transfer& transfer) {
  const std::uint64_t last_copies = transfer.drain().last_copies().count;
  if (departure.outcome() && !departure.may_lose_objects()) return {};
  std::string why = "its drain was not confirmed";
  if (!departure.outcome()) {
    why = "it was interrupted before its drain was over";
  } else if (last_copies > 0) {
    why = fmt::format("it had the last copies of {} objects ({})", last_copies,
                      why_last_copies_stay(transfer));
  } else if (departure.owners_here() > 0) {
    why = fmt::format("{} of its workers owned objects or did not answer", departure.owners_here());
  }
  return fail(ErrorCode::kObjectLost, "the node has stopped, and objects may be lost: " + why);
}

void DepartureLog::note(const Departure& departure, Core& core) {
  if (departure.outcome()) return log_outcome(departure, core.transfer());
  const Time now = core.context().now;
  if (next_at_ == kNever) next_at_ = now + kFirstReportOfStay;
  const LastCopies& last = core.transfer().drain().last_copies();
  if (now < next_at_ || last.count == last.expired) return;
  next_at_ = now + kBetweenReportsOfStay;
  log::warn("staying",
            "the node has copies that no other is known to have; start a node to take them, or "
            "discard them with `plasmid stop --all` or SIGINT",
            {{"last_copies", std::to_string(last.count)},
             {"reason", why_last_copies_stay(core.transfer())}});
}

}  // namespace plasmid
