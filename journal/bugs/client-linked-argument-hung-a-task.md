# A small graph as an argument hung a task

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** A variation graph of 40 sites, made of plain lists and dicts, kept a task and `Driver.submit` busy for ever.

**Cause.** The search for refs followed every path, which is 2 to the 40. It also left the refs behind a cycle unread.

**Fix.** `python/plasmid/nesting.py` visits each container once, without recursion, and keeps sharing and cycles in its copy.

**Test.** `test_a_deep_graph_with_many_paths_is_read_at_once`, and `test_a_graph_is_the_same_as_if_it_had_been_made_of_the_values` with 100 seeds.

**Cost.** None known.
