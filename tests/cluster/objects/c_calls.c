// Makes every call of plasmid.h, as C99. Its arguments are two nodes' sockets and the text of a ref
// to "GATTACA". It leaves a detached job, and prints that job's id and one of its refs.
#include <math.h>
#include <plasmid.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define EXPECT(condition) \
  if (!(condition)) exit(fprintf(stderr, "line %d: %s\n", __LINE__, plasmid_last_error()) > 0)
#define OK(call) EXPECT((call) == PLASMID_OK)
#define REFUSED(call, words) \
  EXPECT((call) == PLASMID_INVALID_ARGUMENT && strstr(plasmid_last_error(), words))

static const double ever = PLASMID_NO_TIMEOUT;
static plasmid_client *here, *there;

typedef struct {
  int count;
  char texts[8][PLASMID_TEXT_SIZE];
  plasmid_ref refs[8];
} List;

static void note(void* context, const char* text, const plasmid_ref* ref) {
  List* list = context;
  if (text) strcpy(list->texts[list->count], text);
  if (ref) list->refs[list->count] = *ref;
  ++list->count;
}

static plasmid_bytes bytes(const char* text) { return (plasmid_bytes){text, strlen(text)}; }

static int shows(plasmid_view* view, const char* text) {
  const plasmid_bytes got = plasmid_view_bytes(view);
  const int same = got.data && got.size == strlen(text) && !memcmp(got.data, text, got.size);
  plasmid_view_release(view);
  return same;
}

static int has(const plasmid_ref* ref, const char* text) {
  plasmid_view* view;
  return plasmid_get(there, ref, ever, &view) == PLASMID_OK && shows(view, text);
}

static void objects(const char* text) {
  plasmid_ref ref, refs[3];
  plasmid_view *view, *views[3];
  plasmid_status statuses[3];
  uint64_t size;
  OK(plasmid_ref_parse(text, &ref));
  OK(plasmid_ref_size(&ref, &size));
  EXPECT(size == 7 && has(&ref, "GATTACA"));
  OK(plasmid_get_range(there, &ref, 2, 3, INFINITY, &view));
  EXPECT(shows(view, "TTA"));

  const plasmid_bytes buffers[] = {bytes("A"), bytes("CC"), {NULL, 0}};
  OK(plasmid_put_many(here, NULL, NULL, NULL, buffers, 3, 60, refs, statuses));
  OK(plasmid_free(here, &refs[1], 1, ever));
  EXPECT(plasmid_get_many(there, refs, 3, ever, views, statuses) == PLASMID_OBJECT_FREED);
  EXPECT(statuses[0] == PLASMID_OK && statuses[1] == PLASMID_OBJECT_FREED && !statuses[2]);
  EXPECT(shows(views[0], "A") && !views[1] && shows(views[2], ""));
  OK(plasmid_get_many(there, NULL, 0, ever, NULL, NULL));

  plasmid_draft* draft;
  void* data;
  OK(plasmid_create(here, NULL, NULL, 4, ever, &draft, &data));
  memcpy(data, "ACGT", 4);
  OK(plasmid_seal(draft, ever, &ref));
  plasmid_draft_release(draft);
  EXPECT(has(&ref, "ACGT"));
  EXPECT(plasmid_create(here, NULL, NULL, 1ULL << 40, ever, &draft, &data) == PLASMID_STORE_FULL);
}

static void jobs(void) {
  plasmid_job *job, *found;
  plasmid_ref ref, refs[2];
  plasmid_status statuses[2];
  List nodes = {0}, keys = {0}, saved = {0};
  char id[PLASMID_TEXT_SIZE], text[PLASMID_TEXT_SIZE];
  OK(plasmid_job_make(here, "twice", 1, 0, 0, ever, &job));
  OK(plasmid_job_make(here, "twice", 1, 0, 0, ever, &found));
  REFUSED(plasmid_job_find(there, "twice", ever, &found), "2 jobs");
  OK(plasmid_job_end(there, job, ever));
  EXPECT(plasmid_put(here, job, NULL, bytes("late"), ever, &ref) == PLASMID_JOB_ENDED);
  plasmid_job_release(job);
  plasmid_job_release(found);

  OK(plasmid_job_make(here, "cohort", 0, 0, 1, ever, &job));
  OK(plasmid_job_id(job, id));
  OK(plasmid_job_find(there, id, ever, &found));
  EXPECT(plasmid_lookup(there, found, "s7/a", 0, &ref) == PLASMID_TIMEOUT);
  OK(plasmid_nodes(here, note, &nodes));
  EXPECT(nodes.count == 2);
  const char *names[] = {"s7/b", "s7/a"}, *homes[] = {nodes.texts[0], nodes.texts[1]};
  const plasmid_bytes buffers[] = {bytes("B"), bytes("A")};
  OK(plasmid_put_many(here, job, names, homes, buffers, 2, ever, refs, statuses));
  OK(plasmid_put(there, found, "s8", bytes("C"), ever, &ref));
  EXPECT(plasmid_put(there, found, "s8", bytes("D"), ever, &ref) == PLASMID_KEY_EXISTS);
  OK(plasmid_lookup(there, found, "s7/a", ever, &ref));
  EXPECT(has(&ref, "A"));
  OK(plasmid_keys(there, found, "s7/", ever, note, &keys));
  EXPECT(keys.count == 2 && !strcmp(keys.texts[1], "s7/b") && has(&keys.refs[1], "B"));
  OK(plasmid_free(here, &refs[1], 1, ever));
  OK(plasmid_job_make(here, "listed", 0, 0, 0, ever, &job));
  OK(plasmid_put(here, job, NULL, bytes("G"), ever, &ref));
  OK(plasmid_refs(there, job, ever, note, &saved));
  EXPECT(saved.count == 1 && has(&saved.refs[0], "G"));
  OK(plasmid_ref_format(&refs[0], text));
  printf("%s %s\n", id, text);
}

static void mistakes(void) {
  plasmid_ref ref, zeros = {{0}}, ones;
  plasmid_view* view = (plasmid_view*)&ref;
  plasmid_status status;
  memset(&ones, 255, sizeof ones);
  REFUSED(plasmid_get(here, &ones, ever, &view), "ref");
  REFUSED(plasmid_get_many(here, &zeros, 1, ever, &view, &status), "ref");
  EXPECT(status == PLASMID_INVALID_ARGUMENT && !view);
  REFUSED(plasmid_ref_parse("GATTACA", &ref), "ref");
  REFUSED(plasmid_put(NULL, NULL, NULL, bytes("A"), ever, &ref), "`client` is NULL");
  REFUSED(plasmid_put(here, NULL, NULL, bytes("A"), ever, NULL), "`ref` is NULL");
  REFUSED(plasmid_put(here, NULL, NULL, (plasmid_bytes){NULL, 1}, ever, &ref), "`data` is NULL");
  REFUSED(plasmid_put(here, NULL, "key", bytes("A"), ever, &ref), "job");
  REFUSED(plasmid_put(here, NULL, NULL, bytes("A"), NAN, &ref), "timeout");
  REFUSED(plasmid_connect(NULL, ever, &here), "PLASMID_SOCKET");
  plasmid_close(NULL);
}

int main(int count, char** arguments) {
  EXPECT(count == 4);
  OK(plasmid_connect(arguments[1], ever, &here));
  OK(plasmid_connect(arguments[2], ever, &there));
  objects(arguments[3]);
  jobs();
  mistakes();

  plasmid_ref ref;
  plasmid_view* view;
  OK(plasmid_put(here, NULL, NULL, bytes("outlasts"), ever, &ref));
  OK(plasmid_get(here, &ref, ever, &view));
  plasmid_close(here);
  plasmid_close(there);
  EXPECT(shows(view, "outlasts"));
  return 0;
}
