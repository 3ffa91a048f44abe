// The options that most calls of a Client take.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "plasmid/job.h"

namespace plasmid {

// How long a caller is willing to block. Even with no limit, a failure in the cluster ends a call.
struct Wait {
  std::optional<std::chrono::nanoseconds> timeout{};  // Gives kTimeout.
  // Polled on the calling thread 4 to 20 times a second, with no lock held. True gives kCancelled.
  std::function<bool()> interrupted{};
  // For event loops. If a wait on a PendingGet, a Stream or a Push has given kTimeout, this is
  // called once when the node has answered, or has been silent for too long. It may be called on
  // any thread, so it must not block or use the Client. It replaces that of an earlier wait. Any
  // number of callers may wait for a Push, which keeps one for each copy of its handle and each
  // thread.
  std::function<void()> ready{};
  // Called on the calling thread, at most once and with no lock held, before the call waits for the
  // node for more than a moment. An interpreter can release its lock here, so that a quick call
  // does not have to.
  std::function<void()> before_waiting{};
  // With this, `ready` is not called for the silence of the worker's own node, so a wait that was
  // abandoned leaves no verdict for a later one (no gain was measured). Off because the caller must
  // then notice that silence with a blocking call. Turn it on if it does, as plasmid.aio does. See
  // journal/bugs/client-event-loop-missed-a-silent-node.md.
  bool caller_watches_node = false;
  // With this, the timeout also ends the verifying of an object, as it does with `ready`, and the
  // next wait goes on from there. Off because a get with a short timeout could then never succeed.
  // Turn it on to poll a Stream from an event loop, which 2 GiB would otherwise hold for 0.7 s. See
  // journal/bugs/client-asyncio-timeout-hashed-on-the-loop.md.
  bool timeout_ends_verifying = false;
};

struct PutOptions {
  Wait wait{};
  // The object is saved on this many nodes before the call returns, and its owner replaces any of
  // those copies that is lost. The other nodes are chosen from the cluster's members.
  //
  // Further copies let an object survive its holder. They are off because each takes the object's
  // room again, and a put of 1 KB took 166 to 218 µs with two, against 39 to 50. Ask for them if
  // the object is costly to make again. See journal/durability.md.
  std::uint32_t copies = 1;
  // The object belongs to kStandingJob instead of this Client, and lasts until it is freed.
  //
  // Off because nothing then frees the object if its program dies; a put takes about as long either
  // way (38 to 55 µs for 1 KB). Turn it on for a result that must outlive its maker. See
  // journal/durability.md.
  bool detached = false;
  // The object belongs to this job instead of this Client, and has at least the job's copies.
  std::optional<Job> job{};
  // Its name in that job, or one for each object of the call. If the key exists, the same bytes
  // give its ref and make up its copies, and other bytes give kKeyExists.
  std::optional<std::string> key{};
  std::vector<std::string> keys{};
};

struct JobOptions {
  Wait wait{};
  std::optional<std::uint32_t> copies{};  // The default is 2, or 1 until there is a second node.
  std::uint64_t quota = 0;                // As in Job.
  // The job lasts until it is ended, and not only as long as this Client.
  //
  // That costs nothing, but is off because nothing then ends the job if its program dies. Turn it
  // on for work that must survive its driver. See journal/jobs.md.
  bool detached = false;
};

struct DatasetOptions {
  Wait wait{};
  // It is kept on this many nodes, and a lost copy is made again. Nothing means a job's default.
  std::optional<std::uint32_t> copies{};
  std::string label{};                // For listings. The default is the path,
  std::vector<std::string> labels{};  // or for the first paths of put_datasets(), these.
};

struct DrainOptions {
  Wait wait{};
  // Drains even if objects will die with their owners on this node, so that a worker cannot hold up
  // maintenance (no gain was measured). Off because stopping the node then loses those objects.
  // Turn it on once they are known to be dispensable. See journal/durability.md.
  bool force = false;
  std::chrono::nanoseconds patience = std::chrono::minutes(1);  // Gives kTimeout if nothing moves.
};

}  // namespace plasmid
