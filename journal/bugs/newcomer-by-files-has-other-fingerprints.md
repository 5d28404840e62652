# A newcomer that joined by files showed another fingerprint

An independent tester, a model, tried the [last fix](newcomer-has-other-fingerprints.md) with `member add`, `export` and `assemble`. The newcomer's own fingerprint was one thing at the newcomer and another at
the founders, who also differed among themselves if one had rotated.

`member add` notes in the ledger's entry at which edition of the founder's file it came, and then approved the record that this entry stands for. It now approves the record that the newcomer's own file stands for,
unless the newcomer is administered here and so starts from this file. A `first_record` would have done too, but the third release, to which a founder may go back, refuses that field.

It costs nothing. A member that was added by an earlier release keeps its other fingerprints until it runs `member publish`.

`TestANewcomerByFilesHasTheFoundersFingerprint` failed without the fix.
