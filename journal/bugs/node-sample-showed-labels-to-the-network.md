# The sample configuration showed the labels of jobs to the network

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** With `deploy/node.toml` as it was, a request to the machine's network address gave a job's label, which named a patient.

**Cause.** The sample had `http = "0.0.0.0:7001"`, against the advice in `SECURITY.md`. The documents did not list labels among what the page shows.

**Fix.** The sample serves the page on loopback. The tutorial also no longer puts a socket directly in `/tmp`.

**Test.** `test_the_sample_file_keeps_the_page_off_the_network`.

**Cost.** Prometheus on another machine needs `http` set to an address that it reaches.
