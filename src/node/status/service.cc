#include "node/status/service.h"

#include <fmt/core.h>

#include <algorithm>

#include "node/status/http_server.h"

namespace plasmid::status {
namespace {

constexpr Duration kReportsGoodFor = std::chrono::milliseconds(100);
constexpr Duration kOverviewGoodFor = std::chrono::seconds(1);
constexpr std::size_t kMostWaiting = 1024;
// Anyone can ask there, and must not be able to keep `plasmid top` from its answer.
constexpr std::size_t kMostWaitingForHttp = kMostWaiting / 2;

constexpr std::string_view kJson = "application/json";
constexpr std::string_view kMetricsType = "text/plain; version=0.0.4; charset=utf-8";
constexpr std::string_view kOfNode = "/cluster/";
constexpr std::string_view kBusy = "too many are asking at once";
constexpr std::string_view kNoSuchNode = "that name is not among the members' names";

Result<std::string_view> part_of(const Overview* overview, std::string_view node) {
  if (overview == nullptr) return fail(ErrorCode::kTimeout, std::string(kBusy));
  if (!overview->failure.empty()) return fail(ErrorCode::kSystem, overview->failure);
  if (node.empty()) return overview->cluster;
  // The survey may have been made with other members.
  const auto part = overview->nodes.find(node);
  if (part != overview->nodes.end()) return part->second;
  return fail(ErrorCode::kInvalidArgument, std::string(kNoSuchNode));
}

HttpReply refusal(unsigned status, std::string_view why) {
  const auto text = std::make_shared<const std::string>(fmt::format("{}\n", why));
  return {status, "text/plain", *text, text};
}

}  // namespace

Service::Service(Member self, std::string rack, wire::Keyring keyring, os::Fd http,
                 os::Poller& poller, const Core& core)
    : self_(std::move(self)),
      rack_(std::move(rack)),
      keyring_(std::move(keyring)),
      core_(core),
      reports_(kReportsGoodFor, [this] { surveyor_.hand_back([this] { make_reports(); }); }),
      overview_(kOverviewGoodFor, [this] { order_overview(); }),
      surveyor_(poller) {
  set_members({});
  if (!http) return;
  http_ = std::make_unique<HttpServer>(std::move(http), std::bind_front(&Service::route, this));
}

void Service::set_keys(std::vector<wire::Key> keys) {
  const std::lock_guard lock(mutex_);
  keyring_.keys = std::move(keys);
}

void Service::set_cluster(std::uint64_t cluster) {
  const std::lock_guard lock(mutex_);
  keyring_.cluster = cluster;
}

void Service::set_members(std::vector<Member> members) {
  std::erase_if(members,
                [](const Member& member) { return member.standing == wire::Standing::kGone; });
  if (std::ranges::count(members, self_.address, &Member::address) == 0) members.push_back(self_);
  const std::lock_guard lock(mutex_);
  members_ = std::move(members);
}

Result<> Service::probe(const Address& node, std::function<void(bool answers)> reply) {
  return surveyor_.submit([this, node, keyring = keyring_, reply = std::move(reply)] {
    const Member member{.address = node};
    const Answer answer = survey({&member, 1}, keyring, stop_.get_token()).front();
    surveyor_.hand_back(std::bind_front(reply, answer.failure.empty() || answer.is_mismatch));
  });
}

void Service::make_reports() {
  ++work_done_;
  const Snapshot snapshot = take_snapshot(core_);
  const Time now = os::now();
  reports_.put(std::make_shared<Reports>(Reports{as_json(snapshot, identity(), now),
                                                 as_metrics(snapshot, identity(), now),
                                                 core_.context().draining}));
}

void Service::order_overview() {
  const Result<> taken = surveyor_.submit([this] { make_overview(); });
  if (taken) return;
  const auto failed = std::make_shared<Overview>();
  failed->failure = taken.error().message;
  surveyor_.hand_back([this, failed] { overview_.put(failed); });
}

void Service::make_overview() {
  std::unique_lock lock(mutex_);
  const std::vector<Member> members = members_;
  const wire::Keyring keyring = keyring_;
  lock.unlock();
  const std::vector<Answer> answers = survey(members, keyring, stop_.get_token());
  previous_ = std::make_shared<Overview>(status::make_overview(members, answers, previous_.get()));
  surveyor_.hand_back([this, made = previous_] {
    ++work_done_;
    overview_.put(made);
  });
}

void Service::on_visitor(int socket, Connection& connection) {
  ++work_done_;
  if (const Time now = os::now(); now >= for_visitors_until_) {
    for_visitors_ = as_json(take_snapshot(core_), identity(), now);
    for_visitors_until_ = os::now() + kReportsGoodFor;
  }
  answer_visitor(socket, connection, for_visitors_);
}

// Asked before the wait for a survey, during which the name is kept. It may be of any length.
bool Service::can_show(std::string_view node) const {
  const std::lock_guard lock(mutex_);
  return node.empty() || std::ranges::find(members_, node, &Member::name) != members_.end();
}

void Service::ask(std::string_view node, std::function<void(Result<std::string_view>)> reply) {
  if (!can_show(node)) return reply(fail(ErrorCode::kInvalidArgument, std::string(kNoSuchNode)));
  overview_.get(kMostWaiting, [name = std::string(node), reply = std::move(reply)](
                                  const auto& overview) { reply(part_of(overview.get(), name)); });
}

// On the HTTP server's thread.
void Service::route(std::string_view path, const HttpServer::Respond& respond) {
  const auto from_reports = [&](std::string_view type, std::string_view (*body)(const Reports&)) {
    reports_.get(kMostWaitingForHttp, [=](const auto& reports) {
      respond(reports ? HttpReply{200, type, body(*reports), reports} : refusal(503, kBusy));
    });
  };
  if (path == "/metrics") {
    from_reports(kMetricsType, [](const Reports& of) -> std::string_view { return of.metrics; });
  } else if (path == "/status") {
    from_reports(kJson, [](const Reports& of) -> std::string_view { return of.json; });
  } else if (path == "/health" && !is_ready_) {
    respond({503, kJson, R"({"status":"joining"})"});
  } else if (path == "/health") {
    from_reports(kJson, [](const Reports& of) -> std::string_view {
      return of.is_draining ? R"({"status":"draining"})" : R"({"status":"ok"})";
    });
  } else if (path == "/cluster" || path.starts_with(kOfNode)) {
    route_to_overview(path.substr(std::min(path.size(), kOfNode.size())), respond);
  } else if (const PageFile* file = find_page_file(path)) {
    respond({200, file->type, file->text});
  } else {
    respond(refusal(404, "there are /, /metrics, /health, /status, /cluster and /cluster/NODE"));
  }
}

void Service::route_to_overview(std::string_view node, const HttpServer::Respond& respond) {
  if (!can_show(node)) return respond(refusal(404, kNoSuchNode));
  overview_.get(kMostWaitingForHttp, [name = std::string(node), respond](const auto& overview) {
    const Result<std::string_view> part = part_of(overview.get(), name);
    respond(part ? HttpReply{200, kJson, *part, overview} : refusal(503, part.error().message));
  });
}

}  // namespace plasmid::status
