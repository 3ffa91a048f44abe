# A script's own tasks failed on Parsl, and its own classes on Ray

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** Parsl's `HighThroughputExecutor` raised `SerializationError` for any task that the script defined. On Ray, a task could neither return nor read an instance of the script's dataclass. Both worked on the bare runtime.

**Cause.** The wrapper had the script's `__module__` but the globals of `plasmid.tasks`, which dill then tried to send. Values name classes as pickle does, and the workers have another `__main__`.

**Fix.** The wrapper has no globals. Results and `Driver.put` send a class or function that a reader may not find with the runtime's own pickler. A reader whose script has a class of that name uses its own.

**Test.** In `tests/cluster/runtimes/test_tasks.py`: `test_a_script_has_the_same_answers_as_on_the_bare_runtime`, on threads, processes, Parsl, Dask and Ray.

**Cost.** Such a value is larger by its class, and older versions cannot load it.
