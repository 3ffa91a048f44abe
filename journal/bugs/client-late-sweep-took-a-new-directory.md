# A sweep could remove a temporary directory that was in use

**Who found it.** A test, `TemporaryDirectory.ManyMadeAtOnceOutlastEachOthersSweeps`, which failed once on a busy machine.

**How it showed.** A directory that had just been made and locked was gone. For a user, that is where a process keeps its large temporary files.

**Cause.** A sweep opens a directory, locks it, and then removes it by name. If another sweep removed it between the open and the lock, its maker made it again under the same name. The first sweep then got its lock on the old directory, and removed the new one.

**Fix.** `lock_directory` gives a lock only if the directory still has its name afterwards. That also covers datasets' directories and homes. It replaces a worker's weaker check, that some directory had the name.

**Test.** `TemporaryDirectory.ASweepThatLocksLateSparesANewDirectoryOfTheSameName` acts between the open and the lock, and always fails without the fix. The first test passed 30 of 30 runs on an idle machine, so repeating it showed nothing, and the cause was found by reading.

**Cost.** Two more system calls for each lock.
