# The last release signed settlements from rules 6, and split deals

An independent tester, a model, found it. A ledger was lost under rules 6, and the machine with its record key still had the fifth release. Its `settlement sign` found 1 of 30 committed deals, and the survivor rolled back 20 that the lost ledger had committed.

**Cause.** Rules 6 keep unsealed words in an outbox for each source, and that release reads only the shared one. No reader of a copy asked for the copy's rules.

**Fix.** Under rules 6 a route's record ends in a byte on which the fifth release fails. Whatever changes a route's outboxes writes that record. From this release on, `comet.EndOf` refuses newer rules, and `restore`, `settlement sign` and `--from` all begin there.

Refusing the signed file would not do, since the survivor may have only the fifth release.

**Cost.** That release calls the state unreadable, and its signer then suggests `--no-archive`. Its simulated node says so too, in place of naming the rules that it lacks. The changelog explains the message.

**Test.** `TestTheLastRelease/signs_nothing_from_newer_rules` in `harness/released`, and `TestAMemberUpgradesAloneUnderLoad/comet`.
