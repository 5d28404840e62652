# A liar's legs made deals between honest ledgers expire

An independent tester, a model, found it. A liar gave one ledger 50,000 legs that named a slower one. For the next 30 s, all of the slower ledger's own deals there expired.

Each leg asked the other ledger about its deal. All of a route's words shared one outbox, so honest votes waited behind the questions. Enough of them also filled the window of results, which holds up calls.

Under rules 6 the words of each source's deals have their own outbox. Questions stop at half of the window, or once those of one source that wait to be sealed fill a sixteenth. So a leg in doubt may ask later on a very busy route.
See the stories "stray legs on a slow route" and "stray legs in a small window" in `broker/golden`.
