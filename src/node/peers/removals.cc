#include "node/peers/removals.h"

#include "catalog/enrolment.h"
#include "node/log.h"

namespace plasmid {

void Removals::begin(const Address& node, bool is_forced, Reply reply) {
  if (!core_.membership().has_joined()) return reply(fail(not_sent(core_.catalog().failure())));
  const bool is_known = core_.membership().view().find(node) != nullptr;
  if (!is_known || node == core_.context().settings.self) {
    return reply(
        fail(ErrorCode::kInvalidArgument,
             node.to_string() + (is_known ? " is this node; stop it, and it leaves by itself"
                                          : " is not a member; `plasmid status` lists them")));
  }
  Removal& removal = removals_.emplace_back(
      Removal{{core_.enrolment().version(), node, is_forced, false}, std::move(reply)});
  if (is_forced) return ask_catalog(removal);
  const Result<> begun = status_.probe(node, [this, &removal](bool answers) {
    removal.request.only_displaced = answers;
    answers ? ask_catalog(removal)
            : void(removal.until = core_.context().now + core_.context().settings.timeout);
  });
  removal.is_over = !begun;
  if (!begun) removal.reply(begun);
}

void Removals::flush(Time now) {
  removals_.remove_if(std::mem_fn(&Removal::is_over));
  for (Removal& removal : removals_) {
    const bool is_absent = core_.transfer().roster().is_absent(removal.request.address);
    if (removal.until == kNever || (!is_absent && now < removal.until)) continue;
    removal.until = kNever;
    removal.request.only_displaced = !is_absent;
    ask_catalog(removal);
  }
}

void Removals::ask_catalog(Removal& removal) {
  const Address node = removal.request.address;
  const auto on_reply = [&removal, node](const catalog::Reply& reply) {
    removal.is_over = true;
    if (reply.failure.code == ErrorCode::kInvalidArgument)
      return removal.reply(fail(reply.error.code, node.to_string() + " " + reply.error.message));
    const auto removed = reply.as<wire::Removed>();
    if (!removed) return removal.reply(fail(reply.error));
    const std::string jobs(removed->items.begin(), removed->items.end());
    log::info("member_removed", "it is gone for good",
              {{"peer", node.to_string()}, {"ended", jobs}});
    removal.reply({});
  };
  removal.pending = core_.catalog().ask(removal.request, catalog::Patience::kTimeout, on_reply);
}

Time Removals::deadline() const {
  const auto first = std::ranges::min_element(removals_, {}, &Removal::until);
  return first == removals_.end() ? kNever : first->until;
}

}  // namespace plasmid
