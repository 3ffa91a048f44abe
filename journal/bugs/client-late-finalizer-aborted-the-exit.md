# A finalizer that used a store during the exit could abort the process

Status: fixed.

**How it showed.** In [a stress of exits](client-collector-in-a-daemon-thread-crashed-the-exit.md), a `__del__` whose call failed, or that entered a scope, ended in `Fatal Python error: PyImport_GetModuleDict`. One that ran a little earlier got `ImportError` in place of a `plasmid.Error` (A1).

**Cause.** The bindings looked up `plasmid.errors` and `asyncio` in the table of modules, which the interpreter empties and then drops before its last collections.

**Fix.** The module keeps the types of its errors from its import on, and allows for the table's absence when it looks for `asyncio`.

**Test.** `test_a_finalizer_can_use_a_store_while_the_interpreter_exits`.

**Cost.** None.
