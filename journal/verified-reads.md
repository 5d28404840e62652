# Reading a ledger that has a liar

## The problem

Gateways, admins and relays each used one node and checked nothing but deliveries. Two tests showed an app hearing
`ROLLED_BACK` for an executed call, and a worker committing a call that nobody made. The harness's liar then showed that most of the
harm needs no false fact: one refusal ended a gateway, a false plan held its calls, and a false speed had them refused.

The fix had to work beside nodes of the second release, so it could use nothing that they do not serve.

## State

| Option | Why not |
|---|---|
| Proofs against the state statement | It has a digest of the block's writes, and no tree to prove a key in. |
| *f* + 1 equal contents at any heights, reported at the lowest | A liar can then lower the height of a true answer. An app that passes it to another gateway sees time go back, and a worker's offer names a block from before its content. |
| Nodes prove their seats, and only seats count | Old nodes cannot, and the reader would need the present root before it could read the root. |
| 2*f* + 1 nodes always | Nothing could be read with two nodes of four down, which is when `doctor` is needed. |
| ***f* + 1 equal answers at one height, and one more for each spare** | Chosen. |

The spares' part stops at all but *f* of the validators, or spares that were never started would shut every reader out.
Answers of earlier rounds are kept, since nodes that are asked together may be a block apart each time.

My first version let a fresh client believe a liar and a sound node that was cut off, both at an old height. A first read now asks all
the nodes for their heights. It also counted a moving node, listed at two addresses, as two; a test of `node move` failed on that.

`Find` first took the union of two answers, as sound nodes may differ while they index. By reading, that let a liar have every block read, one
request at a time. It now wants equal answers, and takes the union only when none are.

## Blocks

A state statement needs all of a block's sections and the commitment before it. Blocks of the first rules and of attached ledgers
have none. So agreement had to exist for blocks too, and history uses nothing else: two copies of one section, and no root to find.
Only a gateway's newest blocks go by attestation, from one node, and anything that fails to prove itself goes to agreement. A
rotation, an unknown format and a lie are thus one case. Attestations differ between sound nodes, so they are checked and not compared.

## Time

`liars-small`, one run each on a busy machine, mean excess in the lying window with blocks of 250 ms:

| | ms | p99 |
|---|---|---|
| Gateways verify, and shun | 910 | 5,774 |
| Relays audit too | 52 | 331 |

With three relays, all could sit on a liar at one end or the other, and so could the sweep's surveys. I thought of sending the sweep to other nodes, and
did not build it: that finds a stuck route but not the culprit, and lets a liar's false head reach every relay.

`liars`, one run: no violation or refusal, and 175 ms while lying against 83 before it, with blocks of 500 and 1,000 ms. The worst
call lost 4 s; gateways restart in that window too. Relays shunned a node 12 times, all after the lying began, and once it was a sound one. So a liar
costs a reader a few blocks once, and not the one that was wanted. Getting there would take a second stream on every link.

A second run, on a busier machine, gave 265 ms against 155. In a lighter one, every move away from a liar came in the first 7 s of 38, yet a
quarter of the calls missed a block. I put that down to the liar's turns as proposer, and did not measure it.

The audit first knew only of ignored deliveries. A repeated test then left a lone relay stuck, twice in a few hundred runs: it had asked for the
cursor, and delivers nothing until that comes. An ignored watch now counts too.

## The cost

µs a call, on two ledgers of four validators at 5,000 calls/s, 30% to workers. The runs alternated, and the later build has other changes too.

| | Ledgers | Gateways | Relays |
|---|---|---|---|
| The second release | 198, 194 | 20.5, 20.6 | 5.7, 6.0 |
| Verified | 196, 197 | 20.7, 24.4 | 9.1, 9.0 |

The relays' part should be the audits at each sweep, which do not grow with the calls. Fleets of over 40 make none.
