# `ferry calls --until` passed an unfinished day off as whole

An independent tester, a model, listed a day a second after its end, on a ledger with 3 s of finality. The last 20 calls were in
neither that day's listing nor the next.

The command never looked at the page's time. It now waits for a final block from `--until` or later. If none comes within `--wait`, it prints
what there is and exits 1. So an `--until` in the future fails, and so does one after the last block of an idle ledger without `empty_blocks`.

`TestCallsUntilATimeWaitsForTheLedgerToPassItOrFails` shows it.
