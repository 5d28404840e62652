# A paused ledger made Query blame the contract

An independent tester, a model, paused a ledger for 2.7 s during a `Query`. The answer was `CONTRACT`, never to be retried.

After 2.4 s the gateway asked for `Info`, and took an answer as proof that the handler hung. By then the ledger was back. Asking
sooner was the first idea, but silence would still prove nothing: a sound query may wait behind others on a node that answers `Info`.

A node refuses a handler that has run for 1 s by itself, so the gateway's guess is deleted, and silence is `UNAVAILABLE`. Only nodes of the
first two releases lack that limit. `ferry query` no longer points at the contract when nothing answers.

`TestAnUnansweredQueryIsRunOnceAndBlamedOnItsHandlerOnlyByTheNode` shows it. It replaces a test that asked for blame on silence alone.
