# With half the ledgers paused, a healthy route waited for a relay's turn

An independent tester, a model, followed another's lead. With two of four ledgers paused and most of 300 relays dead, a call between the
other two took 47 s after its carrier died. A relay sweeps when most of the ledgers that it reaches [prompt it](../sweep-prompts.md), and a paused
ledger's stream stays open for up to a minute.

When a ledger prompts again and there is still no majority, the relay now sweeps among those that have prompted. A liar thus sets it only
on ledgers that asked. Such a round does not clear the prompts, or ledgers out of step might never be swept together. The call took 4 s, as
with none paused. `TestTwoLedgersPromptASweepOfThemselves` and `TestLedgersThatPromptAgainGetARoundOfTheirOwn` show it.
