# A load dropped an object's further copies

Status: fixed.

**Who found it.** An independent tester (a model), at 831657b4.

**How it showed.** Results that were put with `copies=2` in a job with one copy had one after a load, and one crash lost them.

**Cause.** The manifest had only the job's number.

**Fix.** It has each object's too, in bits of a field that release 3.0 ignores. At first a load then failed if a node had just died, as a second tester (a model) showed. It now counts the nodes again, and repeats that put.

**Test.** `test_a_load_gives_an_object_its_further_copies`, `test_a_load_makes_do_with_fewer_copies_if_a_node_has_just_died`.

**Cost.** None. Saves by 3.0 lack the number. A cluster with fewer nodes gives one copy to each, rather than refuse the data.
