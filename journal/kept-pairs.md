# A slow call keeps its pair, and the rest move on

## The problem

A shared copy with one hand and a slow call served no other pair until that call ended, for up to 30 s. Its lots could not move, since the call would have moved with them and begun again.
[An earlier attempt](renewals.md#kept-lots) kept the call's whole lot, and was undone.

## Options

| Option | Judgement |
|---|---|
| The gateway lends the other pairs to its other streams | It needs no rule, but does nothing for copies at different gateways. The first copy's late votes could reach the ledger through any other. |
| The ledger passes each waiting pair to another copy | Every call behind the slow one would wait a block more, and take a step. |
| Keep the call's lot | One pair in 64 still waits. |
| **Keep the call's pair** | Chosen. It is one operation under rules 7, and `Join` and `Leave` move the rest as before. |

A kept pair is one more lot, of one pair. Nodes list it after the 64, so summonses, `Disband` and the roll needed no change in the gateway.
Only the shift that has a pair can keep it, and a lot's shift only rises. So a shift that has lost a pair never gets it back, which is all that W3 needs.

## What went wrong before

| Then | Now |
|---|---|
| Kept lots outlived their crew, and a vote halted the ledger. | The pairs are part of the baton, and go with their copy. The simulation keeps pairs at random, among crashes, and must see one outlast its lot. |
| A copy that came back took lots whatever their copies had in hand, so slow calls moved until they stalled. | No `Join` moves a kept pair. |
| A crew of two gained little, since the first copy sat out until the slow call ended. | It comes back as soon as it reads that the heir has kept that call. |

## When a copy keeps

All of its hands must have been on their runs for a second, and for three times what the service's runs usually take. Without the second test, a service whose every call takes 5 s would yield and join again for each one.
The usual time falls at once and rises by steps, so one slow call does not excuse the next.

A copy that owes a vote on a call of its own is still first taken for hung, and that call moves once. The other pairs therefore wait for about two seconds, and a few blocks.

## What it gains

Eight copies with one hand each served quick calls on 64 lanes, beside one call of 20 s, with blocks of 500 ms. These are single runs of a tester's script, on four cores of a busy machine.

| | Other lanes that waited over 8 s | Their longest wait | The slow call |
|---|---|---|---|
| Before | 9 | 22.9 s | 23.3 s, begun twice |
| After, twice | 0 and 0 | 3.9 and 3.9 s | 22.7 and 22.9 s, begun twice |
