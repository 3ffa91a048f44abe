# A dial that does not open

After a cut heals, a fetch must get through within what is left of its timeout, but TCP sends its second SYN only after a
second.

1. **Give up after 4 ticks, rest for one, dial again.** The simulator showed errors after cuts shorter than half the timeout.
2. **Give up at every tick.** That passed the simulator, whose round trips are short. But a dial then has at most one tick,
   100 ms with `--timeout 2s`, and on a full 100 Mbit/s link a round trip takes 40 to 80 ms. On a longer path it would never
   connect. Found by reading.
3. **Keep the first socket, and open a fresh one beside it at each tick.** Whichever opens first is used. This is what we do.
   It costs one more descriptor for each peer that does not answer.
