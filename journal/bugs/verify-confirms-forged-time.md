# `verify` printed a time that retired validators had forged

An independent tester, a model, had retired keys sign a true block's statements under a header that was 400 days older. The ledger confirmed
the statement, and `verify` printed the false time, which came from the file.

Once the ledger is asked, the time is now the ledger's too. Comparing the two was the first idea, but a CometBFT block from rules 1 is attested
by the next header, whose time is later, so true proofs would have failed.

`TestRetiredValidatorsCannotChangeAProofsTime` shows it.
