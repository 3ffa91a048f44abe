# A ref that a task uses as a value raises, and nobody scans code for refs

2027-01-10. **Stands.**

## The problem
A task reads the refs in its arguments. One that it does not find stays a `Ref`, and `ref == "A"` is then false with no error. Version 2.1 searched the arguments' data, and then the code and globals of their iterators.
Each of three rounds of testing found [another place to hide one](bugs/client-tasks-miss-some-hidden-refs.md). A search that runs once, before the function, cannot see what is made later or kept by native code.

## The options
A probe hid a ref in 5 places, and used it in 14 ways. The first four rows are its Python models, run by an independent tester (a model).

| Option | Silent wrong answers, of 70 |
|---|--:|
| Version 2.1: search data, code and globals | 36 |
| Ray's rule: read top-level refs, and search nothing | 60 |
| That, and `==` and `bool` raise | 50 |
| Search data only, and a ref that the task does not know raises | 8 |
| **The same, on the threads that the task starts too** | **4** |
| Refuse every argument that cannot be searched | 0, by reasoning. It refuses documented uses |

## The decision
The search of data and the proxy of top-level iterators stay, since they raise before any work is done. The scan of code is deleted.
Each `Ref` records when and on which thread it was made, if a task was running. While any task runs, its comparison, hash, truth, text, bytes, size, `isinstance` and missing attributes ask `ref_guard.check`.
A ref is known to a task that made it or has it under `unread`. Plasmid's own calls may use any ref, so a task can still get, free or return one from a global.

Python does not record which thread started which. `threading.Thread.start` is therefore wrapped, from a process's first task on. An audit hook would need no wrapping, but runs for every `id()` in the process, and cannot be removed.

## What it costs
- A `Ref` grows by 8 bytes. With no task running, a use costs one more test of a counter. With one running, it costs a Python call.
- A task that prints or hashes a ref from a global now raises, and must take it under `unread`.
- The four silent cases are all `ref is None`. Version 2.1 refused one of them. Threads that existed before any task, and native threads, are not guarded either.

## Wrong guesses
- **That a ref made on the task's thread is the task's own.** `[map(other_task, samples)]` makes its refs just there, and `all()` of them was true. An old test caught it. Beside an iterator that computes its items and has no proxy, no new ref is now known.
- **That a ref made after the task began is the task's own.** A driver can feed a queue meanwhile. So the maker's thread counts too.
- **That the refs under `unread` can be listed.** A queue or a generator brings more. If no other argument could hide a ref, such a task is not guarded.
- **That unpickling is making.** An independent tester (a model) fed a task through a `multiprocessing` queue, and `bool(queue.get())` was true for 0. A ref that is unpickled outside a value's load is now unknown. Its other proposal, to doubt all new refs beside any argument that is not plain data, needs a list of plain classes, which is another guess.
- **That both sides of `==` must be known.** The same tester's `functools.cache`, keyed by an `unread` ref, raised in a process's second task.
- **That a task's threads cannot be followed.** The design had that among the cases with no fix. An independent tester (a model) refuted it.
