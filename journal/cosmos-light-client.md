# A Cosmos adapter believes only what its chain proves

## The problem

An independent tester, a model, pointed the address that three adapters shared at a rehearsal's full node. That chain had the ledger's names,
with another chain ID and another validator. All three believed it. A settled call became `NOT_FOUND`, its index was given again, and
`ferry cosmos root` printed the rehearsal's root. An adapter compared two names and checked no signature, so three on one node were one witness.

## Options

Only the last was built. The others were weighed by argument.

| Option | Why, or why not |
|---|---|
| Compare the chain ID | Ends that one mistake, and no lie. |
| Have readers count full nodes | Two addresses can be one node, and each adapter would need a node of its own. |
| Check attestations only | They cover a block's statements. Events and look-ups would still be the node's word. |
| CometBFT's light client | It bisects over old headers, which nodes may prune, and wants a second node as a witness. The module already keeps the header that ended each root. |
| Have gateways run look-ups over proven reads | It would also catch an adapter that lies. But every read of the host would have to run in each reader, over a new request for proofs. An adapter is its member's own process and holds its decryption key, so it is counted instead. |
| The adapter checks each header, and proves each leaf with the SDK's own store query | Chosen. It needs no upgrade of the chain, and reuses the verifier that peers run. |

## Decisions within it

**The trusted thing is the module's own root.** Each proven state names the root for the next headers, and the module rotates before that could
fail. An adapter that was away follows the kept handovers. It stores the root beside its keys, so losing its data costs no trust.

**The root expires.** Otherwise unbonded keys and one full node could give an empty adapter a false history for ever. The price is one command
for a new adapter, or an upgraded one, once the network file's root has expired. `cosmos root` cannot refuse an expired root, since it exists for
that case. It still follows the signatures, then counts full nodes as before, and prints a hash to compare.

**A new chain ID** was at first refused until an operator named it. That would have stopped every adapter at an ordinary restart from an export,
which they had always ridden out. So it is followed if a quorum of the root signs it and its log extends the last head that the adapter saw.
A rehearsal from a later export, with the validators' real keys, passes that test, and nothing that the adapter sees tells it from a restart.
The fault model counts such keys as faulty.

**A block counts as executed only once it is proven,** which is one block later. The unproven tip decided which encryption secrets to delete,
and what relays and gateways were told of their transactions. The guess was that this would cost throughput. It did not.

**An earlier state** is proven by the hashes that lead back from the last header, so no former root is trusted again.

**The SDK panics** if it is asked to prove a key that the block under commit deletes, since its index and its tree then differ. The adapter reads one
block behind, so it asks again. This was read in the SDK's source, and the test imitates it.

## What it costs

Three runs of each, alternately, on 32 cores of an AMD EPYC that ran nothing else. Chains have one validator and 1 s blocks. CPU is that of all
processes, the full node's included.

| | Before | After |
|---|---|---|
| 20 transfers a second: median, and CPU each | 5.54 to 5.57 s, 11.6 to 13.8 ms | 5.55 to 5.59 s, 11.3 to 11.9 ms |
| 5,000 offered: completed a second | 4,650 to 4,996 | 4,878 to 5,013 |
| median, and CPU each | 5.0 to 5.6 s, 387 to 453 µs | 4.7 to 5.2 s, 339 to 358 µs |
| A worker serves 1,000 calls a second on 10,000 pairs, and is away for 12 s: CPU a call | 562 to 718 µs | **1,395 to 1,794 µs** |
| the time to catch up | 3.5 to 4.4 s | **4.4 to 9.1 s** |
| One key | 0.25 to 0.43 ms | 0.24 to 0.46 ms |
| 4,096 keys on as many pages | 9 to 12 ms | **201 to 244 ms** |

The run of 9.1 s waited for its host's CPU. A header of 100 equal validators takes 1.9 to 2.5 ms to check, and one of 400 takes 6.4 to 8.4 ms.
With one validator, all of an empty block's requests and checks take 5.3 to 6.4 ms. Why transfers became cheaper was not looked into, and no gain is claimed.

Calls that contracts serve pay nothing, since one proof covers a block's record. Workers on many pairs pay, since the SDK proves one leaf in a
request. In a profile, the node spent about as long making each request's context as answering it, and a fifth of the request on the tree's proof.
A query of the module's for many proofs would save most of that, but only after a chain has upgraded. It was not built.

The adapter, its link and the verifier grew from 1,771 lines to about 2,460. Nothing had checked anything before, so little could go.
The module's `Value` query stays for adapters of the last release.

## Checks

Each of twelve checks was taken out in turn, and a test failed or never ended. The last release's full node, gateways, relay and `verify` ran
with a new adapter. With roots of 30 s, that adapter refused the expired first root, took one from `cosmos trust`, renewed it, and went on after a kill.

At first a poll asked only the node's RPC while its height stood still. A restarted node that failed a read was then not counted as lost, so the adapter
answered again from the block that it had last shown, until that header was old. That failed the conformance test once in twelve runs.
It also seems to have kept an adapter on the open RPC connection of a node that had stopped, which failed `TestAChainWithARecordGainsAnAdapter` once in thirty.
Each poll now makes a query too, as it did before. `TestANodeThatFailedItsQueriesMustShowANewBlock` fails without that.
The figures above were taken without that query, which may be why transfers were cheaper.
