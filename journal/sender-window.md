# Equal turns did not give equal bytes

About one simulated backlog in 400 broke the promise of equal shares: with objects of 168 KB for one destination and 65 KB
for another, their gains were 28% apart over 6 MB (seed 10221). `plasmid bench queue` had shown no more than 1.1%.

The round robin was not at fault. Every window admitted at least twelve pieces, so the sender's could hold 2 MB of the large
ones, while the other destination never had more than 780 KB granted. It cannot fill half of a queue that long, so its grants
ran out and it missed turns. Pushing a 3 GB object beside small ones would have been far worse.

A sender's window now stops at one and a half times its measured size, whatever the pieces. That is still twelve blocks on
`wide`, and on `rack` once the rate is known. `rack` cold, alternating on a machine that was not idle: 1.24 and 1.47 before,
1.31 and 1.45 after.
