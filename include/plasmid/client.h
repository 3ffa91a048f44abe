// The C++ interface to Plasmid. Start with Client, at the end of this file, which is a worker's
// connection to the node on its machine. The types before it are its options, and the handles that
// its calls return.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "plasmid/address.h"
#include "plasmid/error.h"
#include "plasmid/job.h"
#include "plasmid/keys.h"
#include "plasmid/listing.h"
#include "plasmid/options.h"
#include "plasmid/ref.h"

namespace plasmid {

using Bytes = std::span<const std::byte>;

// The objects of one owner, wherever they are held.
struct Owned {
  OwnerId owner{};
  bool detached = false;  // Never set, since detached objects outlive their node.
  bool silent = false;    // It did not answer, so it may own anything.
  std::uint64_t objects = 0;
  std::uint64_t bytes = 0;
  std::vector<Ref> refs{};  // A thousand at most. Their homes may differ from the originals'.
};

// One of several calls, on any nodes and in any order, that share a save or a load.
struct SavePart {
  static constexpr std::uint32_t kMost = 10'000;

  std::uint32_t number = 0;  // From zero.
  std::uint32_t count = 1;
};

struct GetOptions {
  Wait wait{};
  // Hash the node's copy before it is given, and get another if it is damaged. Without this, only
  // what comes from another node or from the disk is checked, as it arrives.
  bool verify = true;
};

struct ByteRange {
  std::uint64_t offset = 0;
  std::optional<std::uint64_t> length{};  // The default is the rest of the object.
};

struct RefRange {
  Ref ref;
  ByteRange range;
};

// A sealed object, read in place. It stays valid for as long as the View lives, even after the
// object is freed, the Client is closed or the node dies. So does a forked child's copy of the
// View.
class View {
 public:
  struct State;
  explicit View(std::unique_ptr<State> state);
  View(View&&) noexcept;
  View& operator=(View&&) noexcept;
  ~View();

  Bytes bytes() const;

  // Another View of the same object, which shares nothing that copy_on_write() has given.
  View clone() const;
  View slice(std::uint64_t offset, std::uint64_t length) const;  // The same, of a part of it.

  // The same bytes, writable, for as long as the View lives. Pages are shared until they are
  // written, and nobody else sees what is written. A second call gives the same memory: clone() the
  // View for more. Not for two threads at once.
  [[nodiscard]] Result<std::span<std::byte>> copy_on_write();
  // If not, as after the connection's end or with few mappings left, that copies all the bytes.
  bool can_share_pages() const;

 private:
  std::unique_ptr<State> state_;
};

// A get_many that is in progress. Only one thread may use it at a time. Destroying it cancels the
// get.
class PendingGet {
 public:
  struct State;
  explicit PendingGet(std::unique_ptr<State> state);
  PendingGet(PendingGet&&) noexcept;
  PendingGet& operator=(PendingGet&&) noexcept;
  ~PendingGet();

  // Gives the views, once. An outer error, such as kTimeout, concerns only this wait, which may
  // then be repeated.
  [[nodiscard]] Result<std::vector<Result<View>>> wait(const Wait& wait = {});

 private:
  std::unique_ptr<State> state_;
};

// A free that is in progress. Only one thread may use it at a time. If it is destroyed unfinished,
// the free goes on for as long as the connection lasts.
class PendingFree {
 public:
  struct State;
  explicit PendingFree(std::unique_ptr<State> state);
  PendingFree(PendingFree&&) noexcept;
  PendingFree& operator=(PendingFree&&) noexcept;
  ~PendingFree();

  // After kTimeout, the wait may be repeated.
  [[nodiscard]] Result<> wait(const Wait& wait = {});

 private:
  std::unique_ptr<State> state_;
};

// A call of locations() that is in progress. Only one thread may use it at a time.
class PendingLocations {
 public:
  struct State;
  explicit PendingLocations(std::unique_ptr<State> state);
  PendingLocations(PendingLocations&&) noexcept;
  PendingLocations& operator=(PendingLocations&&) noexcept;
  ~PendingLocations();

  // After kTimeout, the wait may be repeated.
  [[nodiscard]] Result<std::vector<Address>> wait(const Wait& wait = {});

 private:
  std::unique_ptr<State> state_;
};

// A put or a scatter that can pause, so that it takes a thread only while it has work to do. Only
// one thread may use it at a time, and its buffers must outlive it. To give it up, advance it with
// an `interrupted` that gives true, and free what it has made. Destroying it frees only the rest,
// and whatever is detached.
class PendingPut {
 public:
  struct State;
  explicit PendingPut(std::unique_ptr<State> state);
  PendingPut(PendingPut&&) noexcept;
  PendingPut& operator=(PendingPut&&) noexcept;
  ~PendingPut();

  // Copies and waits, and gives the results, once. If a wait for the node lasts for the timeout, it
  // pauses and gives nothing. `ready` is then called, at least once, when it can go on.
  [[nodiscard]] std::optional<std::vector<Result<Ref>>> advance(const Wait& wait = {});

 private:
  std::unique_ptr<State> state_;
};

// A dataset on this node: read-only files, which take the place of pages of the store. They last
// for as long as the Dataset lives, even after a free or the node's death. Other programs read them
// in a Snapshot (plasmid/snapshot.h).
class Dataset {
 public:
  struct State;
  explicit Dataset(std::unique_ptr<State> state);
  Dataset(Dataset&&) noexcept;
  Dataset& operator=(Dataset&&) noexcept;
  ~Dataset();

  // The sorted names of the files, from the dataset's top. A lone file's is empty.
  [[nodiscard]] Result<std::vector<std::string>> files() const;
  // Opens one of them in the node's memory, for reading. As open(2), it gives a descriptor that the
  // caller closes, or -1 with errno. That is ESTALE if a cleaner of /dev/shm has taken the file.
  [[nodiscard]] int open(const std::string& name = {}) const;

  // A name that works in any program, but does not lead to the node's memory. It is the master
  // copy's own. A put is first copied to $TMPDIR, or else to /var/tmp, until the Dataset ends.
  [[nodiscard]] Result<std::string> make_path(const Wait& wait = {}) const;
  // The same. If the copy fails, this is a name that nothing can have, with the reason in it.
  std::string path() const;
  // Makes an ordinary, writable copy of a put, at a path where there is nothing yet, or at s3://.
  [[nodiscard]] Result<> copy_to(const std::string& path, const Wait& wait = {}) const;

  const State& state() const { return *state_; }

 private:
  std::unique_ptr<State> state_;
};

// Is it a word that Client::put_dataset gives?
bool is_dataset_name(std::string_view text);

// An object that is being written in place, in the store's own memory. If it is destroyed before it
// is sealed, the object is dropped.
class Draft {
 public:
  struct State;
  explicit Draft(std::unique_ptr<State> state);
  Draft(Draft&&) noexcept;
  Draft& operator=(Draft&&) noexcept;
  ~Draft();

  // Addressable for as long as the Draft lives. After seal() or discard() it is scratch memory
  // that no longer has anything to do with the object.
  std::span<std::byte> buffer() const;

  // Makes the object immutable, and returns its ref once it is saved. It moves the bytes to new
  // pages, which no device holds, and so takes time in proportion to their size.
  [[nodiscard]] Result<Ref> seal(const Wait& wait = {});
  // Gives the room back, unless the object is sealed.
  void discard();

 private:
  std::unique_ptr<State> state_;
};

// Hands over objects as they arrive, and reads only a bounded number of bytes ahead of its caller.
// Only one thread may use it at a time. Destroying it gives up the remaining objects.
class Stream {
 public:
  struct Item {
    Ref ref;
    Result<View> view;
  };

  struct State;
  explicit Stream(std::unique_ptr<State> state);
  Stream(Stream&&) noexcept;
  Stream& operator=(Stream&&) noexcept;
  ~Stream();

  // Gives no item after the last object. If one object fails, its item has the error and the stream
  // goes on. An outer error, such as kTimeout, concerns only this call, which may then be repeated.
  [[nodiscard]] Result<std::optional<Item>> next(const Wait& wait = {});

 private:
  std::unique_ptr<State> state_;
};

// A push in progress. It goes on if the handle is destroyed.
class Push {
 public:
  struct State;
  explicit Push(std::shared_ptr<State> state);
  Push(const Push& other) : Push(other.state_) {}
  Push(Push&&) noexcept = default;
  Push& operator=(const Push& other) { return *this = Push(other); }
  Push& operator=(Push&&) noexcept = default;
  ~Push() = default;

  // Succeeds once every object is visible at the destination, and otherwise gives the first
  // error. May be called again, also after kTimeout.
  [[nodiscard]] Result<> wait(const Wait& wait = {}) const;

  // Stops what has not arrived yet; wait() then gives kCancelled unless everything had.
  void cancel() const;

 private:
  std::shared_ptr<State> state_;
  std::uint64_t copy_;  // Which of the push's handles this is.
};

// See plasmid/shuffle.h.
struct Shuffle;
struct ShuffleOptions;
struct ShufflePiece;
class ShuffleReader;
class ShuffleWriter;

// A worker's connection to its node. The connection is the owner of every object that it creates,
// unless the object is detached or a job's. Those objects end when it is closed or destroyed, or
// when the process exits, or when the node does.
//
// Once a node is back at the same socket, the next call connects again, as a new owner. Calls that
// were under way fail and are not repeated. Views stay valid, and its jobs await end_job().
//
// All calls are safe from any thread. In a forked child they fail, and the child must connect anew.
// A call that takes many inputs returns one result for each, in order.
class Client {
 public:
  struct State;
  // Connects to the node on this machine, by the path of its --socket. A silent node gives
  // kNodeUnreachable within its --timeout, but not before 10 s. See above for `reconnects`.
  [[nodiscard]] static Result<Client> connect(const std::string& socket_path, const Wait& wait = {},
                                              bool reconnects = true);
  Client(Client&&) noexcept;
  Client& operator=(Client&&) noexcept;
  ~Client();

  // Ends the owner, and fails calls that other threads are waiting in. A detached put that has
  // not returned leaves no object. Idempotent.
  void close();
  // Lets go of the connection, but keeps its objects. It is closed once it owns nothing, and all
  // its views and other handles have gone.
  void release() &&;
  // Whether it is closed, in a forked child, or still without its node. A silent one has not gone.
  bool has_ended() const;

  // This node's name, as "HOST:PORT".
  const std::string& node() const;
  // The members that are up, in order of address. With `all`, also those that are down or draining.
  // Fails if this node is away, or if it is silent and the timeout is not zero.
  Result<std::vector<std::string>> members(bool all = false, const Wait& wait = {}) const;
  // The same, but empty where that fails.
  std::vector<std::string> nodes(bool all = false, const Wait& wait = {}) const;
  // Declares a member gone for good: what waits for it fails, and its workers' objects are freed.
  // Unless forced, it is refused if that node answers.
  [[nodiscard]] Result<> remove_node(std::string_view node, bool force = false,
                                     const Wait& wait = {});
  // Has this node drain and then stop, as SIGTERM does, and returns once that has begun. With
  // `all`, it discards all the cluster's data instead, and every node stops at once.
  [[nodiscard]] Result<> stop_node(bool all = false, const Wait& wait = {});
  // Returns just before the node exits, with ObjectLost if objects may have ended with it. A node
  // of release 3.0 answers at once.
  [[nodiscard]] Result<> stop_node_and_wait(const Wait& wait = {});

  // The address that "HOST:PORT" stands for. A member's own name has that member's address. Any
  // other is looked up.
  [[nodiscard]] Result<Address> address_of(std::string_view name, const Wait& wait = {}) const;
  // The reverse of address_of(). An address that is no member's is given in digits.
  std::string name_of(const Address& address, const Wait& wait = {}) const;

  // Copies the buffer into the store, and returns its ref once it is saved.
  [[nodiscard]] Result<Ref> put(Bytes buffer, const PutOptions& options = {});
  // Puts each buffer, far faster than a call for each.
  [[nodiscard]] std::vector<Result<Ref>> put_many(std::span<const Bytes> buffers,
                                                  const PutOptions& options = {});
  // One object, of all the parts one after another.
  [[nodiscard]] Result<Ref> put_joined(std::span<const Bytes> parts,
                                       const PutOptions& options = {});
  // put_many(), where each object is given as for put_joined().
  [[nodiscard]] std::vector<Result<Ref>> put_many_joined(
      std::span<const std::span<const Bytes>> objects, const PutOptions& options = {});
  // Puts the bytes of each file into a job, and writes all their keys or none. A directory whose
  // key ends with a slash is an empty object. It gives kKeyExists unless each of `roots`, with all
  // that is under ROOT/, has no keys, or exactly this call's with the same bytes.
  [[nodiscard]] std::vector<Result<Ref>> put_files(std::span<const std::string> paths,
                                                   const PutOptions& options,
                                                   std::span<const std::string> roots = {});
  // Places buffers[i] on nodes[i]. The whole may be larger than this node's store.
  [[nodiscard]] std::vector<Result<Ref>> scatter(std::span<const Bytes> buffers,
                                                 std::span<const Address> nodes,
                                                 const PutOptions& options = {});
  [[nodiscard]] std::vector<Result<Ref>> scatter_joined(
      std::span<const std::span<const Bytes>> objects, std::span<const Address> nodes,
      const PutOptions& options = {});
  // scatter() and put_joined() in steps. Nothing happens before the first, and `options.wait` is
  // not used. The wait for their keys does not pause.
  [[nodiscard]] Result<PendingPut> start_scatter(std::span<const Bytes> buffers,
                                                 std::vector<Address> nodes,
                                                 const PutOptions& options = {});
  [[nodiscard]] PendingPut start_put_joined(std::span<const Bytes> parts,
                                            const PutOptions& options = {});
  // Reserves room for an object that the caller writes in place, so that it is never in memory
  // twice. It begins as zeros.
  [[nodiscard]] Result<Draft> create(std::uint64_t size, const PutOptions& options = {});

  // Fetches the object to this node unless it is here, and pins it for as long as the View lives.
  [[nodiscard]] Result<View> get(const Ref& ref, const GetOptions& options = {});
  // These move only the ranges, which last until the call's last View of their object ends.
  [[nodiscard]] Result<View> get_range(const Ref& ref, const ByteRange& range,
                                       const GetOptions& options = {});
  [[nodiscard]] std::vector<Result<View>> get_ranges(std::span<const RefRange> ranges,
                                                     const GetOptions& options = {});
  // Gets all the objects at once, so they must fit in the store together.
  [[nodiscard]] std::vector<Result<View>> get_many(std::span<const Ref> refs,
                                                   const GetOptions& options = {});
  // get_many() without blocking, so that one thread can have many under way.
  [[nodiscard]] Result<PendingGet> start_get(std::span<const Ref> refs, bool verify = true);
  // For more than fits in the store at once. Each ref comes once for each time that it is named.
  [[nodiscard]] Result<Stream> stream(std::span<const Ref> refs, bool verify = true,
                                      const Wait& to_reconnect = {});

  // A new object, owned by this client, that shares the bytes of `ref` on this node. It is fetched
  // if it is not here. Either object can be freed, or lose its owner, without harm to the other.
  [[nodiscard]] Result<Ref> adopt(const Ref& ref, const Wait& wait = {});
  // The same, but the new object is the job's.
  [[nodiscard]] Result<Ref> adopt_into(const Job& job, const Ref& ref, const Wait& wait = {});

  // Makes a job, which any worker can then name in PutOptions. Labels need not be unique.
  [[nodiscard]] Result<Job> job(std::string_view label, const JobOptions& options = {});
  // The cluster's jobs, by label. It needs only the catalog.
  [[nodiscard]] Result<std::vector<Job>> jobs(const Wait& wait = {});
  // The job with that id in hexadecimal, or else the only one with that label.
  [[nodiscard]] Result<Job> find_job(std::string_view name, const Wait& wait = {});
  // All that the job has saved. This and datasets() give kObjectLost if some of that is or may be
  // lost, and kNodeUnreachable if they cannot tell. The error's `results` has what they found.
  [[nodiscard]] Result<std::vector<Ref>> refs(const Job& job, const Wait& wait = {});
  // Frees all its objects, and later puts into it give kJobEnded. Ending twice is not an error.
  [[nodiscard]] Result<> end_job(const Job& job, const Wait& wait = {});

  // Waits until the key exists. With a timeout of zero it only looks.
  [[nodiscard]] Result<Ref> lookup(const Job& job, std::string_view key, const Wait& wait = {});
  [[nodiscard]] Result<std::optional<Keyed>> find_key(const Job& job, std::string_view key,
                                                      const Wait& wait = {});
  // Sorted by key. Like the calls around it, it needs only the catalog.
  [[nodiscard]] Result<std::vector<Keyed>> keys(const Job& job, std::string_view prefix = {},
                                                const Wait& wait = {});
  [[nodiscard]] Result<> wait_for_keys(const Job& job, std::string_view prefix, std::uint64_t count,
                                       const Wait& wait = {});
  // Names objects that this node has put into the job, and gives what each key names then. Those
  // whose keys name others are freed. A call that fails frees none, and can be repeated.
  [[nodiscard]] Result<std::vector<Keyed>> write_keys(const Job& job,
                                                      std::span<const KeyWrite> writes,
                                                      const Wait& wait = {});

  // Finds the job's shuffle of that name, or makes it. These calls need plasmid/shuffle.h.
  [[nodiscard]] Result<Shuffle> shuffle(const Job& job, std::string_view name,
                                        const ShuffleOptions& options);
  // Saves all the pieces, or none. False if another attempt came first. If that one's are lost, the
  // same pieces take their place, and others give kKeyExists.
  [[nodiscard]] Result<bool> write_shuffle(const Shuffle& shuffle, std::uint32_t producer,
                                           std::span<const ShufflePiece> pieces,
                                           const Wait& wait = {});
  [[nodiscard]] Result<ShuffleWriter> start_write_shuffle(const Shuffle& shuffle,
                                                          std::uint32_t producer);
  [[nodiscard]] Result<ShuffleReader> read_shuffle(const Shuffle& shuffle, std::uint32_t partition);
  // Frees what every attempt has saved. Later calls on it give kJobEnded.
  [[nodiscard]] Result<> free_shuffle(const Shuffle& shuffle, const Wait& wait = {});

  // Writes the job's objects, keys and shuffles to a directory or to s3://, in place of any earlier
  // save there. False if that waits for other parts.
  [[nodiscard]] Result<bool> save(const Job& job, const std::string& url, const Wait& wait = {},
                                  SavePart part = {});
  // Makes a detached job of a save. An object that had no key gets its old id for one. The job gets
  // its label once every part has succeeded.
  [[nodiscard]] Result<Job> load(const std::string& url, const Wait& wait = {}, SavePart part = {});

  // Starts to copy the objects to `node`.
  // Returns as soon as this node is sure to get the request, which then outlives the worker.
  // Objects become visible at `node` in the order in which this node was asked to push them. They
  // need not be on this node. It waits first if this client has some 200,000 pushes unfinished.
  [[nodiscard]] Result<Push> push(std::span<const Ref> refs, const Address& node,
                                  const Wait& wait = {});

  // Is the object whole on this node now? Fetches nothing.
  [[nodiscard]] Result<bool> contains(const Ref& ref, const Wait& wait = {});
  // How many of the object's bytes are on this node, to within a block. This shows a fetch's
  // progress.
  [[nodiscard]] Result<std::uint64_t> arrived_bytes(const Ref& ref, const Wait& wait = {});

  // Ends the objects, whoever owns them. Views that were already handed out stay valid.
  // Freeing twice, or after the owner has ended, is not an error. A silent owner is.
  [[nodiscard]] Result<> free(std::span<const Ref> refs, const Wait& wait = {});
  // free() without blocking, but to connect again.
  [[nodiscard]] PendingFree start_free(std::span<const Ref> refs, const Wait& wait = {});

  // The nodes that the owner has recorded as holders.
  [[nodiscard]] Result<std::vector<Address>> locations(const Ref& ref, const Wait& wait = {});
  // The same for each ref, far faster than a call for each.
  [[nodiscard]] std::vector<Result<std::vector<Address>>> locations_many(std::span<const Ref> refs,
                                                                         const Wait& wait = {});
  // locations() without blocking.
  [[nodiscard]] PendingLocations start_locations(const Ref& ref);

  // Brings a dataset to this node. `source` is a name from put_dataset(). Or else it is a path, or
  // a URL of s3:// or plasmid://, which one process in the cluster reads unless some node has it.
  [[nodiscard]] Result<Dataset> open_dataset(const std::string& source, const Wait& wait = {},
                                             bool verify = true);
  // Saves a file, a directory or s3:// as a dataset with no master copy, and gives its name. The
  // name works on any node until it is freed, for as long as one copy exists.
  [[nodiscard]] Result<std::string> put_dataset(const std::string& path,
                                                const DatasetOptions& options = {});
  // Saves all of them, each as a dataset of its own, or none.
  [[nodiscard]] Result<std::vector<std::string>> put_datasets(std::span<const std::string> paths,
                                                              const DatasetOptions& options = {});
  // Removes a dataset that was put from every node. Freeing twice is not an error.
  [[nodiscard]] Result<> free_dataset(std::string_view name, const Wait& wait = {});
  // The cluster's datasets.
  [[nodiscard]] Result<std::vector<DatasetInfo>> datasets(const Wait& wait = {});

  // This node's counters, by name.
  [[nodiscard]] Result<std::map<std::string, std::uint64_t>> stats(const Wait& wait = {});
  // What `plasmid top` shows, in JSON: of all the members, or of the one that is named.
  [[nodiscard]] Result<std::string> overview(std::string_view node = {}, const Wait& wait = {});

  // What would end if this node stopped, because its owners are here.
  [[nodiscard]] Result<std::vector<Owned>> owned_here(const Wait& wait = {});

  // Returns once the primaries that this node keeps for other nodes' owners are saved elsewhere.
  // Gives kInvalidArgument if owned_here() finds anything, unless forced. Otherwise, even if the
  // call fails, the node takes no new primaries and no puts until it restarts or resume().
  [[nodiscard]] Result<> drain(const DrainOptions& options = {});
  // Puts a drained node back in service.
  [[nodiscard]] Result<> resume(const Wait& wait = {});

 private:
  friend class Snapshot;

  explicit Client(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace plasmid
