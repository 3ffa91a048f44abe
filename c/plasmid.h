// The C interface to Plasmid: objects, jobs and keys. Its ABI only grows, so a program that was
// built against one release runs with the libplasmid.so.1 of any later one.
//
// A call gives PLASMID_OK or an error, and writes its results only if it succeeds. The exceptions
// are those that take `statuses`. All calls are safe from any thread, but a handle must not be in
// use when it is released. A forked child must connect anew.
#ifndef PLASMID_H
#define PLASMID_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

// The errors are those of the other interfaces. A later release may add more.
typedef int32_t plasmid_status;
enum {
  PLASMID_OK = 0,
  PLASMID_OBJECT_LOST = 1,
  PLASMID_OWNER_DIED = 2,
  PLASMID_OBJECT_FREED = 3,
  PLASMID_OBJECT_CORRUPT = 4,
  PLASMID_STORE_FULL = 5,
  PLASMID_NODE_UNREACHABLE = 6,
  PLASMID_TIMEOUT = 7,
  PLASMID_CANCELLED = 8,
  PLASMID_INVALID_ARGUMENT = 9,
  PLASMID_SYSTEM = 10,
  PLASMID_JOB_ENDED = 11,
  PLASMID_KEY_EXISTS = 12
};

// A `timeout` is in seconds. Even with none, a failure in the cluster ends a call.
#define PLASMID_NO_TIMEOUT (-1.0)
// Room for the text of any ref or job's id, and its NUL.
#define PLASMID_TEXT_SIZE 256

typedef struct plasmid_client plasmid_client;
typedef struct plasmid_job plasmid_job;
typedef struct plasmid_view plasmid_view;
typedef struct plasmid_draft plasmid_draft;

// A plain value, which may be copied, stored, and sent to any worker.
typedef struct {
  uint8_t opaque[128];
} plasmid_ref;

typedef struct {
  const void* data;
  size_t size;
} plasmid_bytes;

// Is given each item of a list. Its arguments last until it returns, and either may be NULL.
typedef void (*plasmid_visitor)(void* context, const char* text, const plasmid_ref* ref);

// The message of this thread's latest error. It lasts until the next.
const char* plasmid_last_error(void);

// `socket` is a node's --socket, or NULL for $PLASMID_SOCKET.
plasmid_status plasmid_connect(const char* socket, double timeout, plasmid_client** client);
// Ends the objects and jobs that this client owns. Its views stay valid. Like the other calls that
// release a handle, it accepts NULL.
void plasmid_close(plasmid_client* client);
// Lists the names of the members that are up.
plasmid_status plasmid_nodes(plasmid_client* client, plasmid_visitor visit, void* context);

// Copies the bytes into the store. With no `job` the client owns the object. `key` may be NULL.
plasmid_status plasmid_put(plasmid_client* client, const plasmid_job* job, const char* key,
                           plasmid_bytes bytes, double timeout, plasmid_ref* ref);
// Far faster than a call for each. With `nodes`, it scatters. `keys` and `nodes` are NULL, or have
// `count` items. It gives the first error, and each object's own in `statuses`.
plasmid_status plasmid_put_many(plasmid_client* client, const plasmid_job* job,
                                const char* const* keys, const char* const* nodes,
                                const plasmid_bytes* buffers, size_t count, double timeout,
                                plasmid_ref* refs, plasmid_status* statuses);

// Reserves an object that the caller writes in place, at `data`. It begins as zeros.
plasmid_status plasmid_create(plasmid_client* client, const plasmid_job* job, const char* key,
                              size_t size, double timeout, plasmid_draft** draft, void** data);
plasmid_status plasmid_seal(plasmid_draft* draft, double timeout, plasmid_ref* ref);
// Drops the object too, unless it was sealed.
void plasmid_draft_release(plasmid_draft* draft);

// A view is read-only shared memory, whose bytes have been checked. It pins them until its release.
plasmid_status plasmid_get(plasmid_client* client, const plasmid_ref* ref, double timeout,
                           plasmid_view** view);
plasmid_status plasmid_get_range(plasmid_client* client, const plasmid_ref* ref, uint64_t offset,
                                 uint64_t length, double timeout, plasmid_view** view);
// It gives the first error, and each object's own in `statuses`. The views of those are NULL, and
// the caller must release the others.
plasmid_status plasmid_get_many(plasmid_client* client, const plasmid_ref* refs, size_t count,
                                double timeout, plasmid_view** views, plasmid_status* statuses);
plasmid_bytes plasmid_view_bytes(const plasmid_view* view);
void plasmid_view_release(plasmid_view* view);

plasmid_status plasmid_free(plasmid_client* client, const plasmid_ref* refs, size_t count,
                            double timeout);

// The text is that of Python's str(ref).
plasmid_status plasmid_ref_format(const plasmid_ref* ref, char text[PLASMID_TEXT_SIZE]);
plasmid_status plasmid_ref_parse(const char* text, plasmid_ref* ref);
plasmid_status plasmid_ref_size(const plasmid_ref* ref, uint64_t* size);

// Zero `copies` or `quota` means the default. Unless it is `detached`, it ends with the client.
plasmid_status plasmid_job_make(plasmid_client* client, const char* label, uint32_t copies,
                                uint64_t quota, int detached, double timeout, plasmid_job** job);
// `name` is a job's id, or a label that only one job has.
plasmid_status plasmid_job_find(plasmid_client* client, const char* name, double timeout,
                                plasmid_job** job);
plasmid_status plasmid_job_id(const plasmid_job* job, char text[PLASMID_TEXT_SIZE]);
// Frees all its objects.
plasmid_status plasmid_job_end(plasmid_client* client, const plasmid_job* job, double timeout);
// Releases only the handle.
void plasmid_job_release(plasmid_job* job);
// Lists all that the job has saved, or nothing if it fails.
plasmid_status plasmid_refs(plasmid_client* client, const plasmid_job* job, double timeout,
                            plasmid_visitor visit, void* context);

// Waits until the key exists. With a timeout of zero it only looks.
plasmid_status plasmid_lookup(plasmid_client* client, const plasmid_job* job, const char* key,
                              double timeout, plasmid_ref* ref);
// Lists the keys that begin with `prefix`, in order, with their refs.
plasmid_status plasmid_keys(plasmid_client* client, const plasmid_job* job, const char* prefix,
                            double timeout, plasmid_visitor visit, void* context);

#ifdef __cplusplus
}
#endif
#endif
