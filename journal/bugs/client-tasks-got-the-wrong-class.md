# A task's arguments were rebuilt with another class

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** On Ray, Dask and Parsl, two results of `namedtuple("Row", header)` with different headers both got the first one's fields. Under Parsl, equal instances of a local class were unequal. Under Dask, a script's `Enum` was another class once Ray had been imported. And a `defaultdict` of a script's function could not be read on Ray or Parsl.

**Cause.** [An earlier fix](client-scripts-tasks-failed-on-parsl-and-ray.md) took a name in `__main__` for a class's identity, and the first runtime that was imported for the one in use.

**Fix.** A name counts only if the writer's script has that very class or function under it, and the reader runs that script. Otherwise two classes are one only if their fields and members agree too. Ray's and Dask's picklers keep identities themselves, and Dill's classes get a token. Each imported runtime gives a pickle, and the reader chooses.

**Test.** `test_a_script_has_the_same_answers_as_on_the_bare_runtime`.

**Cost.** A value with a script's function now has its pickle too.

**What failed.** The first fix, 85ccdd6e, kept each token's class for later tasks, and compared the values of a named class's attributes. A second tester (a model) showed that Parsl's tasks then got old values, or two classes, if the script changed one.
