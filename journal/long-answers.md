# Long answers take turns, at the node that asks, at the steward and at the catalog

January 2027. It stands.

## The problem
A page of refs is 2,000 times as long as its question, and a page of keys 10,000 times. Nothing made room for them. So workers that listed a job together had [their own nodes killed, and its steward](bugs/jobs-listings-had-no-budget.md), and made [the catalog hang up on healthy nodes](bugs/catalog-hung-up-on-nodes-when-busy.md).

## The options
Only the last of each group was built.

| Where | Option | Why, or why not |
|---|---|---|
| The asker | Admit a few whole calls, each with heap for its largest reply | A list that waits for a dead steward keeps its place for `T`, so 64 lists would fail one after another, and hold up those of sound jobs |
| | A window of questions for each node | An heir ignores questions about a share that it has not taken on, and those would block its other shares |
| | **A window of four for each share, owner or catalog** (`QuestionLines`) | Calls in one line share their fate. A line that moves costs them no patience, and in one that stands still they all fail together |
| Its lists' parts | A fixed, smaller part | Each part reads the catalog again |
| | **Parts end early once all lists together have 16 MiB** | A lone list keeps its parts of 32,768 refs |
| The steward | No repeats unless the link was reset | Stewards drop questions on purpose, and a verdict needs the repeats |
| | Stop reading a peer whose answers wait | Its grants and acknowledgements are on the same link |
| | **Hold the questions, and let a repeat replace its original** (`AnswerQueue`) | It serves 64 peers at a time, or two in a heap that is half full. It also protects a steward from nodes of 3.0 |
| The catalog | Stop reading all nodes at the bound | Pings would wait too, and nodes would take the catalog for dead |
| | **Hold each node's requests in order, and take the nodes in turn** | Pings pass. A connection is left unread only once 1 MiB of its requests is held |

A question also waits while its worker has 256 KiB of replies unread, so an event loop that makes thousands of calls and then stalls costs its node little.

## The figures
On five cores of a busy machine:

| Load | 3.0 | Now |
|---|---|---|
| 64 workers on each of three nodes of 256 MiB list 100,000 objects | Nodes are killed | All succeed |
| 1,920 workers on 60 nodes list 4,000 objects of a steward at 1 Gbit/s. The link needs 5 s | It grows to 4.9 GB, and 1,888 calls fail | All succeed in 5 s |
| 3,200 workers on 100 nodes list 500 KB of keys for 20 s | Thousands fail. Some nodes get 20 times the answers of others | None of 24,436 fails. A node gets 224 to 285 answers |

In the last, the catalog peaked at 314 MB while it allowed a round 64 MiB, and at 86 MB with 16 MiB.

## What it costs
A node has four listings open with the catalog at a time, so it makes at most four in a round trip. A question that its steward has dropped is repeated after four ticks instead of one while others wait.

## Wrong guesses
Calls for locations that waited in line still asked all members after a fifth of `--timeout`. An independent tester (a model) showed that those answers then filled a slow link, so that a steward's short pause failed the lists beside them. They now do so only after three fifths.

A call's patience was first renewed by any line that it stood in. A list reads the catalog again at each beat, so beside other listings it would never have given up on a silent steward. Only the line that the call depends on counts now, and only until its question has had a turn.
