# A script's own tasks failed on Parsl, and its own classes on Ray

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** Parsl's `HighThroughputExecutor` raised `SerializationError` for any task that the script defined. On Ray, a task could neither return nor read an instance of the script's dataclass. Both worked on the bare runtime.

**Cause.** The wrapper had the script's `__module__` but the globals of `plasmid.tasks`, which dill then tried to send. Values name classes as pickle does, and the workers have another `__main__`.

**Fix.** The wrapper has no globals. Results and `Driver.put` send a class or function that a reader may not find with the runtime's own pickler. A reader whose script has a class of that name uses its own, except in a Dask task. All the arguments of one call share their classes.

**Test.** In `tests/cluster/runtimes/test_tasks.py`: `test_a_script_has_the_same_answers_as_on_the_bare_runtime`, on threads, processes, Parsl, Dask and Ray.

**Cost.** Such a value is larger by its class, and older versions cannot load it.

**What failed.** A second tester broke the first fix, 5b97eaee, in three ways. Dill made a new class for each argument, so equal instances were unequal. A Dask worker has the script's class twice, and the wrong one was chosen. And a script's function was sent with a copy of its globals, even to a thread; it now goes by name, as in pickle.
