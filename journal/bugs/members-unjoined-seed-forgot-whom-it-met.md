# A seed that had never joined forgot whom it had met

Status: fixed.

**Who found it.** The simulator, in seeds 20000008597 and 17000002967.

**How it showed.** A seed was cut off just after a cold start, and so never joined. It restarted behind the cut and founded a cluster alone. Puts there raised `JobEnded` for a living job, and a get raised `ObjectLost` for an object that the other side had.

**Cause.** A node wrote its acquaintances to its file of lives only once it had joined.

**Fix.** One that has recalled none writes those that it has met, whether it has joined or not.

**The simulator had hidden this** among failures of its own making, such as seed 17000001710: it handed no acquaintances to a next life. It now does.

**Test.** `ALoneSeed.RemembersWhomItMetThoughItNeverJoined`.

**Cost.** None.
