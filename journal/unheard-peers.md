# Peers that a cold start has not heard

A fenced ledger's bucket has every confirmed block, so its start gave the members 3 s and went on. If the bucket had gone back with the disks, a slow peer was the only witness, and the ledger denied that peer's calls and gave their indices again.
No start can tell that from a power cut with the peer down, and sixty members with five down must boot with no command.

| Option | Why, or why not |
|---|---|
| Wait for every member | One member that is down halts all the others. |
| Wait longer, or for those that take connections | A timer makes nothing safe, and a hung member takes connections. |
| Have blocks refuse calls to unheard peers | It would cover handlers' calls too. But one proposer could then refuse any peer's calls, and a `Callback` that must succeed would wait. |
| Hold only that peer's pairs, at the gateway. **Chosen.** | Only the peer that a call went to can know its index. |

A cold start now waits for one member. With none it could take no call anyway, and its blocks would only make a second history. It then doubts each registered peer that has yet to answer, and asks it every 5 s.
Gateways learn those from `Info`, and believe only the peers that all the agreeing nodes name, so no liar keeps calls from a peer. A gateway that ran through the boot need not ask, since it has seen the later blocks itself.

Two of four nodes make the search, and the others start warm. So a node in doubt says so in its reports, and a warm one that hears it asks for itself. A liar gains only that search. To take a sibling's list would let it name any peer.

Sixty members of one validator each ran on four cores, with one MinIO. All were killed and their memory cleared, and five stayed down. With no command, each of the other 55 had carried a call after 17.8 s, as long as the founding had taken. Calls to the five had ended 7.1 s after those started. That is one run.

## Keys

A look-up by key names no peer. The first design denied no key while any peer was unheard. But the PostgreSQL connector finds its place by keys that have no call, so one member that is down would have stopped every pair of that database.
Keys therefore wait for a minute, which covers a slow peer and not one that is away. That, and handlers' own calls, are a known issue, and nothing can mend the first without letting one member hold up the others.

## The second design

A tester then paused a gateway from the snapshot until after the boot. It had seen no later block, asked nothing, and gave an executed call's index again. Handlers never passed a gateway at all. So the choice above was wrong, and so was the claim about keys.

| Option | Why, or why not |
|---|---|
| A gateway asks whenever it finds its nodes again | It races with its own batches, and misses handlers. |
| A node refuses such a batch | A session's batches are in order, so one call would hold up all that gateway's others. |
| **The proposer names its unheard peers, and the block refuses** | Chosen, under rules 8. A faulty proposer can refuse calls in its own turns, as it could already by claiming a full disk. What is new is that a handler hears *not ready* too. |
| Validators vote only for a block that names all whom they doubt | Three that each doubt another peer would halt the ledger. So a faulty proposer can still give an index again, if there has been such a snapshot too. |
| The state keeps the list | One faulty proposer's name would then stay until others had cleared it. |

Keys now wait for as long as any peer is unheard. The connector's place is found by keys that never have a call, so those are exempt, and its database goes on. A key that is dated over a minute after the start is exempt too, since no lost block could have taken it. That rests on the clock, but it only opens what used to be open to every key.
Gateways keep their own refusals of calls, which are all that rules 7 have.

That bred a stall. A connector looks up its unsent rows until it has checked for a restore, and waited for those answers for as long as the peer stayed down. It now gives them up once the check is over, which `TestRowsLeaveAfterAPowerCutWhileAnotherMemberIsDown` shows. A real replay [waited for the peer](bugs/replay-needs-every-unsent-row-denied.md) too, and so did [a cancelled row's pair](bugs/withdrawal-waits-for-an-unrelated-peer.md).

`TestTheNodesRefuseACallToAnUnheardPeerFromAGatewayThatRanOn` and the tests in `broker/unheard_test.go` show it. The tester's script gave index 2 twice before, and is refused now.

## A whole network's boot

At full size, a power cut of all 300 members then had 500,000 calls refused, for up to a minute. 0.7.0 had refused none. Each of 1,236 nodes asked all the others, in the order of names, and that is 1.5 million handshakes. A hub's node got 60 answers a second, so to ask more at once would have gained nothing. A peer that was still booting at its turn was asked again only behind all the rest.

| Change | Why |
|---|---|
| Ask the busiest peers first, and their retries before any stranger | A member calls about an eighth of the others. |
| Ask the rest at 25 a second, and at once if a call waits for one | Members that had finished would otherwise keep the processors from the hubs. |
| A call waits unsaved at its gateway | It costs none of its timeout. After 20 s with no further answer, the rest are down. Ten were too few on a starved machine. |
| A proposer leaves out, for 3 s, a batch for a peer that it has not heard | A gateway goes by its quickest nodes, and a slower one's block refused the call. |

`scenarios/hubs-power-cut.toml` has 60 members. It ran once for each build, on 20 cores that other work and a busy disk shared, so only the refusals mean much. It was not run at full size.

| Build | Calls refused, of 7,946 | Seconds until it had caught up |
|---|---|---|
| Before | 2,900 | 10.0 |
| With those changes | 113 | 17.4 |
| And with the next two | 155 | 9.8 |

The rest are probably from proposers that were over 3 s behind their siblings, whose lists ended up to 3 s apart. That was not traced.

The first run showed a node whose list grew again. A warm start that called off its search began the doubt's search twice, which doubled its requests. Reading that showed a hole too: among many members, a node that restarted in doubt asked only its share of a peer's nodes, and counted the others as answers. `TestANodeInDoubtTakesNoUnaskedNodeForAnAnswer` has that.

A peer's own deliveries were not taken for its answer, since only a clock would tell that one was sealed after the boot. Nor were siblings' words, which would need each node's list in its reports.

Siblings' words [count since](bugs/one-proposer-ends-the-doubt.md), and validators check the proposer's list.

## The cost

- After a cold start, a call to a peer that is down is refused, where it used to be saved and wait. `ferry proceed` ends that.
- While any peer is unheard, an app cannot look up or withdraw an unknown key of its own, until `ferry proceed`. Under rules 7 no withdrawal or cancellation passes for the first minute, so a PostgreSQL connector starts that much later.
- A `Callback` that returns the error of a call to such a peer holds up its pair's outcomes. A node that alone cannot reach a peer refuses calls to it in its turns.
- Among 300 members, the last stranger is heard after about 45 s. Unknown keys, and handlers' first calls to a peer, wait that long.
- A ledger whose peers are all down waits for one.

Three tests booted a ledger while its only peer was down, and two then saved a call to that peer, which is exactly what must no longer happen. Each now has a third member. The ledger must still boot with no command while one is down, and must carry a call to the other meanwhile.
A fourth showed by such a boot that an upgrade had fenced its ledger, and now checks that the start waits for one member and not for all.
