#include "transfer/push/monitors.h"

namespace plasmid {

void Monitors::Object::on_fetched(const Failure& failure) {
  stop_waiting();
  Detector::Wait::unlink();
  if (!failure) return;  // Another's fetch has brought it.
  has_failed = true;
  peers.send(sender, wire::MonitorFailed{request.number, failure});
}

void Monitors::on_monitor(PeerId sender, const wire::Monitor& request) {
  auto& objects = find_or_make(senders_, sender, detector_, sender).objects;
  if (request.is_over != 0) {
    objects_ -= objects.erase(request.number);
  } else {
    const Time since = context_.now - std::chrono::milliseconds(request.age_ms);
    const auto [entry, is_new] =
        objects.try_emplace(request.number, peers_, sender, request, since);
    Object& object = entry->second;
    if (is_new) ++objects_;
    object.has_failed = false;
    if (objects_ <= kMost) {
      start(object);
    } else if (wait_for_owner(object, object.request.ref, object.since, detector_, peers_)) {
      object.on_fetched({ErrorCode::kCancelled});
    }
    if (object.has_failed) objects_ -= objects.erase(request.number);
  }
  if (objects.empty()) senders_.erase(sender);
}

void Monitors::on_reset(PeerId sender) {
  const FromPeer* from = find_stable(senders_, sender);
  if (from == nullptr) return;
  objects_ -= from->objects.size();
  senders_.erase(sender);
}

// Copies may have been evicted, and heap given back.
void Monitors::tick() {
  for (auto& [peer, from] : senders_) {
    for (auto& [number, object] : from->objects) start(object);
  }
}

bool wait_for_owner(Detector::Wait& wait, const Ref& ref, Time since, Detector& detector,
                    Peers& peers) {
  if (ref.is_of_job()) return true;
  const Failure failure = detector.wait(wait, {peers.id_of(ref.owner_node), ref.id.owner}, since);
  if (failure) wait.on_party_failed(failure);
  return !failure;
}

void Monitors::start(Object& object) {
  if (object.has_failed || object.Fetcher::Waiter::is_linked()) return;
  const Ref& ref = object.request.ref;
  if (Layout(ref.size).footprint() > store_.capacity()) {
    return object.on_fetched({ErrorCode::kStoreFull, Cause::kNeverFits, context_.settings.self});
  }
  const Copy* here = store_.find(ref.id);
  if (here != nullptr && here->is_whole()) return;
  if (!wait_for_owner(object, ref, object.since, detector_, peers_)) return;
  if (!store_.take_heap_to_monitor(fetcher_.fetches())) return;
  const Address holder = object.request.held != 0 ? peers_.address(object.sender) : ref.home;
  fetcher_.monitor_push(ref, holder, object, object.since);
  fetcher_.poll_now(ref.id);  // The call has already had some of its time.
}

}  // namespace plasmid
