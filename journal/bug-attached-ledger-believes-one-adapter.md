# A ledger with under four adapters believed any one of them

The protocol said so: readers counted adapters as validators, of which it takes four to withstand one. A lying adapter of three could thus give its
own gateways a false outcome, although no peer would take it.

Four are needed only for consensus, which adapters do not keep. A reader of three now wants two to agree, so one may lie or fail. The cost is that
two of the three must be up, where one was enough.

One or two adapters are still believed singly. Two that disagree are word against word, and wanting both would let either stop the ledger's reads,
which is what the second is there to prevent. The way out is a proof with every answer. A block's attestation covers its statements but not its
events, and the state has no proof that every engine can give, so that would be a new interface for all attached ledgers. `ferry init` makes four.

Wanting both of two was later tried. It ends the lie, and `TestNoAdapterThatIsBehindHidesTheLastBlock` then fails: one adapter that is down, or whose node lags, stops every read, so two are less available than one. A liar beside a
silent adapter and a sound one beside a dead adapter give a reader the same bytes, so no rule serves both. Nor would proofs be enough, since a query's answer and a refusal come from running code, and only a second node can check that.

`TestThreeAdaptersWithstandOne` shows the fix, and `TestOneOfTwoAdaptersIsNotBelieved` what is left.
