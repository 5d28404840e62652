# A ledger with under four adapters believed any one of them

The protocol said so: readers counted adapters as validators, of which it takes four to withstand one. A lying adapter of three could thus give its
own gateways a false outcome, although no peer would take it.

Four are needed only for consensus, which adapters do not keep. A reader of three now wants two to agree, so one may lie or fail. The cost is that
two of the three must be up, where one was enough.

A reader of two now wants both. That was once tried and dropped, since one adapter that is down, or whose node lags, then stops every read. But a liar beside a silent adapter and a sound one beside a dead adapter give a reader the
same bytes, so it is that or a wrong answer. The cost is that two adapters are less available than one: the ledger's gateways and admin wait for both. Relays need only one, so calls that are saved or incoming go on. To do without an adapter
that is gone for good, [remove it](second-adapter-locks-its-ledger.md). `ferry init` makes four.

A ledger's only adapter is still believed. The chain's own proofs were thought not to serve its reader:

| The reader is told | The chain proves |
|---|---|
| a block's statements | them, and peers check that |
| its events: saved calls, offers, outcomes | nothing, since no attested statement covers them |
| a look-up or an inbox | at most single keys of the state, by a proof that each engine would have to add to the interface |
| a query's answer, or a refusal | nothing: they come from running code |
| which block is the last | nothing: an old attestation is as good as a new one |

A state statement on the chain would cover the second row, with a chain upgrade. The last two need a second node whatever is built, and an adapter that hides blocks can still deny a saved call.

`TestThreeAdaptersWithstandOne` and `TestOneOfTwoAdaptersIsNotBelieved` show the fix. The second was an expected failure before it.

That table was partly wrong: a block's whole record is in the module's store, so a header proves its events with no upgrade. The adapter now
[proves all that it reads](../cosmos-light-client.md) from its node. Its readers do not, so the fault model names a lone adapter as trusted.
[That is now only on loopback](lone-adapter-off-loopback.md). The admin's commands still believe one anywhere. `TestALedgersOnlyAdapterIsNotBelieved` shows what is left, as an expected failure.
