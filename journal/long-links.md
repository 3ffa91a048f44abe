# Fast links with delay

One set of defaults has to fill a link of any rate, also with 2 ms added each way. `plasmid bench links --cases far` puts a
relay in front of the sender, and lets the reader fetch from a near peer first, as a node in a real cluster will have done.
All figures are Gbit/s, from one or two runs on a busy 32-core Xeon virtual machine.

| | 100 Mbit/s | 1 Gbit/s | 10 Gbit/s | Loopback |
|---|---|---|---|---|
| Object | 20 or 40 MB | 200 MB | 1.5 GB | 1 GB |
| At first | | 0.84 | 3.8 | 2.1 |
| A distance for each peer | | 0.85 | 7.4 | 7.8 |
| More slack for far peers, and wider sockets | 0.09 | 0.81 | | |
| Showings that double | 0.10 | 0.96 | 9.0 | 10.6 |

**The window was sized for the nearest peer ever heard from.** It took the least latency of all time, plus 3 ms, so with a
round trip of 4 ms it never grew. A least latency over a recent period would not do: under a standing queue it is that queue,
and the window would feed on itself. Each peer now has a `Distance`, its own least latency, which counts once one of its pieces
has travelled alone. The window holds three times what those distances hold at the rates delivered. Below about 100 Mbit/s that
is less than the smallest window, so slow links are as they were.

**The seeder's `More` was stop and wait.** It showed a 64th of the object, and the reader asked for more when it had granted
all of that. The answer queued behind the payload, so the link then stood idle for a round trip. A lone reader is now shown as
much again as it has seen so far. Swarms are unchanged, since their seeder has several seats that take turns.

An idle EPYC machine also gave 9.0 at 10 Gbit/s.

**Wrong guesses.** We blamed the last 15% on the window, the naps, the socket's buffer and the relay in turn, and changed two of
them for no gain here. The clue was that 600 MB ran at 0.93 and 200 MB at 0.81.

**Left.** No window exceeds an eighth of `--inflight`, so the default carries at most 16 Gbit/s over 4 ms; more needs a larger
budget. The relay ends TCP, so this tests our windows and not the kernel's slow start on a long path.
