# `plasmid run` let go of an input that its output linked to

Status: fixed.

**How it showed.** An independent tester of the operators' tools found it. A command linked a reference into its output directory, and wrote an index beside it. The node restarted meanwhile, or the input was freed. The command succeeded, but `plasmid run` exited with 125 and saved nothing.

**Cause.** The inputs were closed before the outputs were put, and a put follows links.

**Fix.** An input stays open until the outputs are saved, if any link under them leads into it. The others are closed first, as before, since the outputs may need their room.

**Test.** `test_an_output_that_links_to_an_input_is_saved_though_that_was_freed`.

**Cost.** One more walk through the outputs' directories.
