# SIGTERM went on with the vouches of an earlier drain

Status: fixed.

**Who found it.** The simulator, with seed 20000501741 at 7a9034e6.

**How it showed.** A node logged `drained` while an object had two of its three primaries elsewhere.

**Cause.** A drain by hand was still open, and SIGTERM took it over. One of its witnesses had begun to drain since it had vouched.

**Fix.** SIGTERM starts the drain again.

**Test.** `Departures.DoNotRestOnTheVouchesOfAnEarlierDrain`.

**Cost.** Witnesses hash their copies again, and objects that were on their way start again.
