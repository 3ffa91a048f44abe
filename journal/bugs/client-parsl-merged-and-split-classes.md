# Under Parsl, two classes became one, and one became two

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** After a class was defined anew, a task that was given an old and a new instance ran the old methods for both. Two classes from one factory both had the first one's attributes. And `isinstance` was false against a class that was itself an argument, or a base.
Another tester showed that equal results of two tasks were unequal if their class counted its instances, or had a constant tuple of functions.

**Cause.** [The earlier fix](client-tasks-got-the-wrong-class.md) could not tell which class Parsl's own pickle had, so it matched classes by an outline that had no code and few values. Each class's pickle also had its own copy of the bases.

**Fix.** The token is an attribute of the class, `__plasmid_token__`, so Parsl sends it too. `Driver.submit` marks the classes of its arguments. A task takes two classes for one only if their tokens agree, or their bases, attributes and code. Bases are stored as classes of their own. Outlines no longer decide among a task's arguments.

**Test.** `test_a_script_has_the_same_answers_as_on_the_bare_runtime`.

**Cost.** With Parsl imported, a script's class gets that attribute, and `submit` walks its arguments once more. Earlier versions cannot load such a value. Theirs still load: `test_an_old_result_with_a_scripts_classes_loads`.

**What failed.** A worker first reused any class that it had marked itself. That class had an earlier task's copy of its base. And equal classes compared as different, since in a spawned worker Dill copies each method's globals, in any order.
An independent tester (a model) then split a class that named a second one. The comparison failed on that one's cycles, or saw its token. Each class and function that it meets is now described once, by what it holds.
