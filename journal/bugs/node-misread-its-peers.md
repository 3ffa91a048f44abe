# A list of peers with commas, `tcp://` or a repeated line was misread

Status: fixed.

**How it showed.** By an independent review. The node started, and took `a:1,b:1` for one host that DNS had yet to find. A repeated line appeared twice in `store.nodes()`.

**Cause.** Whatever came before a line's last colon counted as a host, and a host that is not found is looked up for ever.

**Fix.** Names may be separated by commas, semicolons, spaces or any kind of line end, and a byte order mark is skipped, in the secret file too. Of several lines for one node the first stays.
A host must be a name, or an address in its one standard form: the resolver reads `010.0.0.1` as 8.0.0.1. Anything else stops the start or the reload with its line's number.

An independent attempt with 22 further lines found that `[::0]` passed, and that a no-break space was refused. Both are fixed.

**Test.** `test_a_list_of_peers_is_read_however_it_was_saved` and `test_a_line_that_names_no_node_is_pointed_out`.

**Cost.** An IPv6 address in `--peers` needs its brackets.
