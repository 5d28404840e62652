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

## The cost

- After a cold start, a call to a peer that is down is refused, where it used to be saved and wait. `ferry proceed` ends that.
- While any peer is down, look-ups of unknown keys, withdrawals and cancellations fail for the first minute. A PostgreSQL connector starts that much later.
- A ledger whose peers are all down waits for one.

Three tests booted a ledger while its only peer was down, and two then saved a call to that peer, which is exactly what must no longer happen. Each now has a third member. The ledger must still boot with no command while one is down, and must carry a call to the other meanwhile.
A fourth showed by such a boot that an upgrade had fenced its ledger, and now checks that the start waits for one member and not for all.
