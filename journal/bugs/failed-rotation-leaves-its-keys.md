# A rotation that was never sent left its new keys

A tester, a model, noted unused keys in a token after `rotate` had failed. Each attempt added more.

**Cause.** The command makes keys before it checks the nodes, and nothing deleted them.

**Fix.** It deletes them if it fails before it has sent anything. The keys of a rotation that was sent stay, since that may yet take effect.

**Cost.** None.

**Test.** `TestARotationThatIsNeverSentLeavesNoKeys`.
