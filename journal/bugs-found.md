# Bugs found in the system

Each entry gives the symptom, the cause, what found it and the fix.

## A scatter raised `ObjectLost` about its own, living node
`crumbs` failed with 45 of 4,000 arguments "lost", and the fault test saw the same after a cut of a quarter of the
timeout. A destination that came to suspect the pusher dropped it as a source and asked the owner, who knows only the
destination itself: a staged copy is never recorded. The search now asks the pusher too, and a pusher that is told it was
taken for dead resets the link and offers again.

## `OwnerDied` came up to 0.4 timeouts late
Found by the fault test (2.08 s and 2.39 s with a timeout of 2 s). A reader whose fetch finished under a stale lease began
a new wait for the owner, with a new clock. The wait for a renewal now counts from the gather's admission.

## A push across a one-way cut failed late
Found by the fault test (2.36 s with a timeout of 2 s). Any byte from a peer counted as a sign of life, and a peer that
hears nothing goes on sending pings until its own TCP gives up. Only answers count now.
