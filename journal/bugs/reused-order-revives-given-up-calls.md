# An order that is used again revives calls that a vouch gave up

A developer, a model, found it on running programs. A ledger was reseated, saved a call, and lost that data. Its operator vouched for older data and used the same order again. After `peer trust`, the peer executed a call of that index, and froze the route as an attested fork. It shows in some runs only, and did not show with the relays restarted.

A relay holds pushed segments that wait behind one which fails verification, and `SourceConnected` keeps them. Both histories have the same validators, so the peer's new root verifies either.

It is open. A relay could drop what it holds when its stream to the source changes. That touches every change of node on every route, and was not tried under load. It would not stop a faulty relay, which takes a root that names the generation.

`TestARelayDeliversNothingOfAHistoryThatTheSourceHasGivenUp` shows it in the relay's core, as an expected failure. A test on whole programs froze the route in only five of eight runs.
