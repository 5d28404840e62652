# A young ledger started again from nothing

An independent tester, a model, found it. A ledger lost every disk in its first hour while its peer was paused, and gave index 1 again. With no `genesis_unix_ms` in the file, that hour never ended (`ledger-without-a-genesis-time-is-always-new`).

Empty data passed for new by the clock alone.

The commands that make a ledger now leave a ticket in the machine's memory, which the first block uses up. Any other empty start is cold. So founders on other machines wait for each other, or name the absent.

`TestWhomALedgerWaitsFor` has a row for it. `TestAFoundersWordLastsUntilTheFirstBlock` covers the ticket.
