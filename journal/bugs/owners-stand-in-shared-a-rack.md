# Two primaries stayed in one rack after an outage

Status: fixed.

**How it showed.** The simulator's seed 2000091060 broke rule 6e.

**Cause.** Both holders were cut off, and a cached copy in the home's rack was promoted as the last one. The owner had never probed that node, so it
did not know its rack. When the holders returned, it kept the stand-in and demoted the holder in the other rack.

**Fix.** The owner learns the racks of an object's primaries before it decides which gives way.

**Test.** `Racked.ALastCopyInTheHomesRackGivesWayWhenTheHoldersReturn`.

**Cost.** One probe.

**Review.** By reading, and 3,000 seeds of the simulator. Nothing was found.
