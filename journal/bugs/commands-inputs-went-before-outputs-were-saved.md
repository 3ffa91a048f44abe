# `plasmid run` let go of an input that its output linked to

Status: fixed.

**How it showed.** An independent tester of the operators' tools found it. A command linked a reference into its output directory, and wrote an index beside it. The node restarted meanwhile, or the input was freed. The command succeeded, but `plasmid run` exited with 125 and saved nothing.

**Cause.** The inputs were closed before the outputs were put, and a put follows links.

**Fix.** An input stays open until the outputs are saved, if any link under them leads into it. The others are closed first, as before, since the outputs may need their room.
If the outputs then get `StoreFull`, the linked files [are copied to disk](commands-linked-input-was-evicted.md), their inputs are closed too, and the saving begins again.

**Test.** `test_an_output_that_links_to_an_input_is_saved_though_that_was_freed`, `test_an_output_gets_the_room_of_an_input_that_another_links_to`, `test_the_look_for_links_ends_at_a_signal_and_follows_no_loop`.

**Cost.** One more walk through the outputs' directories. Outputs that need a linked input's room are saved one `--full-timeout` late. Beside a linked input, a true `StoreFull` takes two.

**Review.** An independent tester of the clients found two faults in the first fix. It held a linked input to the end, so outputs that needed its room were not saved. And its walk, which a link to `/` made very long, could not be interrupted. No release has either.
